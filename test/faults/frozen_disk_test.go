package faults

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestFrozenDiskFileKeepsTheLease(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	testfs.SkipWithoutPrograms(t, "/sbin/mkfs.ext4", "/sbin/fsfreeze")
	store := harness.StartCluster(t, harness.Options{Replicas: 1, StoreOnly: true})
	directory, mount := harness.CreateDirectory(t), harness.CreateDirectory(t)
	testfs.RunScript(t, directory, "truncate -s 128M image && /sbin/mkfs.ext4 -q image && mkdir ext4")
	fileSystem := directory + "/ext4"
	harness.MountImage(t, directory+"/image", fileSystem)
	t.Cleanup(func() { harness.RunProgram(t, nil, "umount", "--lazy", fileSystem).RequireSuccess(t) })
	testfs.RunScript(t, fileSystem, "truncate -s 64M disk")
	flags := []string{"--endpoints", store.GetState().Endpoints[0], "--disk", fileSystem + "/disk"}
	harness.Run(t, append([]string{"format"}, flags...)...).RequireSuccess(t)
	node := harness.StartProcess(t, nil, append([]string{"mount", mount}, flags...)...)
	harness.WaitUntil(t, "the mount serves", func() bool { return strings.Contains(node.ReadLog(), "msg=serving") })

	// The node writes a generation stamp each second. The freeze outlasts its lease.
	harness.RunProgram(t, nil, "/sbin/fsfreeze", "--freeze", fileSystem).RequireSuccess(t)
	result := make(chan harness.Result, 1)
	go func() {
		result <- harness.RunProgram(t, nil, "sh", "-c", `echo saved | dd of="$0" conv=fsync`, mount+"/file")
	}()
	time.Sleep(9 * time.Second)
	harness.RunProgram(t, nil, "/sbin/fsfreeze", "--unfreeze", fileSystem).RequireSuccess(t)
	(<-result).RequireSuccess(t)
	testfs.RequireContent(t, mount+"/file", "saved\n")
	require.NotContains(t, node.ReadLog(), "lease is gone")
}
