package promises

import (
	"os"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func isPageResident(t *testing.T, mapping []byte) bool {
	var flags byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), 1, uintptr(unsafe.Pointer(&flags)))
	require.Zero(t, errno)
	return flags&1 != 0
}

// P2: a page that has outlasted another node's link is gone when that node has closed new content.
func TestPageOutlastsALinkButNoWrite(t *testing.T) {
	t.Parallel()
	for name, affectNode := range map[string]func(*harness.Process){
		"running": func(*harness.Process) {}, "pause": (*harness.Process).Pause, "crash": (*harness.Process).Kill, "stop": (*harness.Process).Terminate,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, _, mapping := mapOldContent(t)
			require.NoError(t, os.Link(cluster.GetMount(0, "f"), cluster.GetMount(0, "link")))
			require.NoError(t, os.Remove(cluster.GetMount(0, "link")))
			require.True(t, isPageResident(t, mapping), "after the link and its removal")
			if affectNode(cluster.GetNode(1)); name == "pause" {
				defer cluster.GetNode(1).Resume()
			}
			testfs.WriteFile(t, cluster.GetMount(0, "f"), "new")
			require.False(t, isPageResident(t, mapping), "after another node's close")
		})
	}
}
