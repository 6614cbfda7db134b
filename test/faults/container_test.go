package faults

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

// mountListVariable names the file to which the test in the container writes its mount points.
const mountListVariable = "LEASEFS_TEST_MOUNT_LIST"

// The nodes and the recorders run in a container, and their history must pass the same checks as on a host.
// This process stays outside as a hidden caller, none of whose calls may succeed.
func TestHiddenCallersUnderRandomFaults(t *testing.T) {
	if listPath := os.Getenv(mountListVariable); listPath != "" {
		runRandomFaults(t, clusterOptions{afterStart: func(c *cluster) { writeMountList(c, listPath) }}, *seedFlag)
		return
	}
	testfs.SkipUnlessRoot(t)
	testfs.SkipWithoutPrograms(t, "nsenter")
	if runInOwnProcess(t) {
		return
	}
	container, listPath := fmt.Sprint("/proc/", testfs.StartInNamespaces(t, "echo; cat")), filepath.Join(t.TempDir(), "mounts")
	workingDirectory, err := os.Getwd()
	require.NoError(t, err)
	command := exec.Command("nsenter", append([]string{
		"--pid=" + container + "/ns/pid_for_children", "--mount=" + container + "/ns/mnt", "--wd=" + container + "/root" + workingDirectory,
	}, os.Args...)...)
	var output bytes.Buffer
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), mountListVariable+"="+listPath), &output, &output
	refusalCount := 0
	testfs.RepeatDuring(t, func() error {
		time.Sleep(50 * time.Millisecond)
		mountList, _ := os.ReadFile(listPath) // It exists once the cluster serves.
		for _, mount := range strings.Fields(string(mountList)) {
			refusalCount += callAsHiddenCaller(t, container+"/root"+mount+"/protected")
		}
		return nil
	}, func() error {
		err := command.Run()
		t.Log(output.String())
		return err
	})
	require.Contains(t, output.String(), "--- PASS: "+t.Name()+" ")
	require.Positive(t, refusalCount, "calls that a node has refused")
}

func writeMountList(c *cluster, listPath string) {
	testfs.WriteFile(c.t, testfs.MakeDirectory(c.t, c.nodes[0].getPath("protected"))+"/file", "")
	var mounts []string
	for _, n := range c.nodes {
		mounts = append(mounts, n.mount)
	}
	testfs.WriteFile(c.t, listPath+".new", strings.Join(mounts, "\n"))
	require.NoError(c.t, os.Rename(listPath+".new", listPath))
}

// callAsHiddenCaller returns the number of calls that got EACCES. The others can fail on a node that is down.
func callAsHiddenCaller(t *testing.T, directory string) (refusalCount int) {
	file := directory + "/file"
	for name, err := range map[string]error{
		"open": testfs.TryOpen(file, unix.O_RDONLY), "create": testfs.TryOpen(directory+"/new", unix.O_CREAT|unix.O_WRONLY),
		"truncate": unix.Truncate(file, 1), "link": unix.Link(file, directory+"/link"), "rename": unix.Rename(file, directory+"/renamed"),
		"unlink": unix.Unlink(file), "mkdir": unix.Mkdir(directory+"/directory", 0o755), "rename of a directory": unix.Rename(directory, directory+"2"),
	} {
		if assert.Error(t, err, "%s of a hidden caller", name); errors.Is(err, unix.EACCES) {
			refusalCount++
		}
	}
	return refusalCount
}
