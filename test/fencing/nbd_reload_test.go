package fencing

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// Both processes have one name at the fence device.
func TestReloadOfAnNBDNodeFencesNobody(t *testing.T) {
	t.Parallel()
	v := createNBDSite(t).createVolume("volume", 2)
	a, b := v.startNode("a"), v.startNode("b")
	writer := testfs.OpenInProcess(t, a.mount+"/output", unix.O_CREAT|unix.O_WRONLY)
	writer.Require(testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_EX})
	for range 2 {
		writer.Require(testfs.Call{Operation: testfs.Write, Data: []byte("before,")})
		a.Process = a.Reload(a.mount)
	}
	writer.Require(testfs.Call{Operation: testfs.Write, Data: []byte("after")})
	writer.Require(testfs.Call{Operation: testfs.Close})
	require.NoError(t, unix.Rename(b.mount+"/output", b.mount+"/published"))
	testfs.RequireContent(t, b.mount+"/published", "before,before,after")
	require.NotContains(t, a.ReadLog()+b.ReadLog(), "fenced")
}

// The new process can connect only after the old one has disconnected.
func TestNBDNodeConnectsAgainAfterAFailedReload(t *testing.T) {
	t.Parallel()
	v := createNBDSite(t).createVolume("volume", 2)
	mount, program := harness.CreateDirectory(t), t.TempDir()+"/leasefs"
	require.NoError(t, os.Symlink(harness.GetBinary(t), program))
	node := harness.StartProgram(t, nil, program, append([]string{"mount", mount}, v.listNodeFlags("a")...)...)
	harness.WaitUntil(t, "the mount", func() bool { return strings.Contains(node.ReadLog(), "msg=serving") })
	writer := testfs.OpenInProcess(t, mount+"/output", unix.O_CREAT|unix.O_WRONLY)
	writer.Require(testfs.Call{Operation: testfs.Write, Data: []byte("before,")})
	require.NoError(t, os.Remove(program))
	writeScript(t, program, fmt.Sprintf(`exec %q "$@" --node-name b`, harness.GetBinary(t)))
	require.Contains(t, harness.Run(t, "reload", mount).Stderr, `is an export of node "a"`)
	writer.Require(testfs.Call{Operation: testfs.Write, Data: []byte("after")})
	writer.Require(testfs.Call{Operation: testfs.Close})
	require.NoError(t, unix.Rename(mount+"/output", mount+"/published"))
	testfs.RequireContent(t, mount+"/published", "before,after")
}
