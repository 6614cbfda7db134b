package cli

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// test/guest/smoke-test runs this where the machine's own /dev/fuse is private to root.
func TestKnownBugUnprivilegedRestartExposesTheUnderlyingDirectory(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	programs := harness.CreateDirectory(t)
	asNobody := []string{"--reuid=65534", "--regid=65534", "--clear-groups"}
	runAsNobody := func(arguments ...string) harness.Result {
		return harness.RunProgram(t, []string{"PATH=" + programs + ":" + os.Getenv("PATH")}, "setpriv", append(asNobody, arguments...)...)
	}
	if runAsNobody("test", "-w", "/dev/fuse").ExitCode != 0 {
		t.Skip("only root can open /dev/fuse on this machine")
	}
	binary, cluster := filepath.Join(programs, "leasefs"), harness.NewCluster(t)
	harness.RunProgram(t, nil, "install", harness.GetBinary(t), binary).RequireSuccess(t)
	require.NoError(t, os.Chown(cluster.Directory, 65534, 65534))
	runAsNobody(binary, "up", "--detach", "--dir", cluster.Directory, "--nodes", "1", "--replicas", "1").RequireSuccess(t)

	// Without --keep-mount, a node detaches its mount through fusermount3.
	plainMount := testfs.MakeDirectory(t, filepath.Join(cluster.Directory, "plain"))
	require.NoError(t, os.Chown(plainMount, 65534, 65534))
	plain := harness.StartProgram(t, nil, "setpriv", append(asNobody, binary, "mount", plainMount, "--dir", cluster.Directory)...)
	waitForLogText(t, plain, "msg=serving")
	plain.Terminate()
	requireCleanExit(t, plain)
	requireNoMounts(t, plainMount)

	cluster.GetNode(0).Terminate()
	path := cluster.GetMount(0, "result")
	runAsNobody("touch", path).RequireFailure(t, "not connected")
	// This wrapper stands for a program that writes just before each call of fusermount3.
	helper, err := exec.LookPath("fusermount3")
	require.NoError(t, err)
	wrapper := fmt.Sprintf("#!/bin/sh\ntouch %q 2>/dev/null && touch %q\nexec %q \"$@\"\n", path, cluster.Directory+"/confirmed", helper)
	require.NoError(t, os.WriteFile(filepath.Join(programs, "fusermount3"), []byte(wrapper), 0o755))
	runAsNobody(binary, "up", "--detach", "--dir", cluster.Directory).RequireSuccess(t)
	var violation error
	if _, err := os.Stat(cluster.Directory + "/confirmed"); err == nil && !strings.Contains(runAsNobody("ls", cluster.GetMount(0)).RequireSuccess(t), "result") {
		violation = errors.New("a file that was created during the restart is not on the volume")
	}
	knownbug.ExpectFailure(t, violation)
}
