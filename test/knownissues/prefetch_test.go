package knownissues

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// A prefetch of holes needs space, because the file is open for writing. The drop of refused pages makes the kernel request them again.
func TestPrefetchesOnAFullVolumeBlockNoReader(t *testing.T) {
	if violation := readBesidePrefetches(t); violation != nil { // It shows only on busy cores.
		knownbug.ExpectViolation(t, "E312", "blocked", violation)
	}
}

func readBesidePrefetches(t *testing.T) error {
	const fileBytes, prefetchBytes = 2 << 30, 128 * testfs.KiB
	c := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1, DiskSize: 256 * testfs.MiB})
	file := testfs.OpenFile(t, c.GetMount(0, "file"), os.O_CREATE|os.O_RDWR)
	testfs.WriteAt(t, file, 0, "0")
	require.NoError(t, file.Truncate(fileBytes))
	mapping, remote := testfs.MapFile(t, file, 1, unix.MAP_SHARED), testfs.OpenFile(t, c.GetMount(1, "file"), os.O_RDONLY)
	descriptor, remoteDescriptor, results := int(file.Fd()), int(remote.Fd()), make(chan string, 1)
	for _, stored := range []string{"1", "2", "3"} {
		require.NoError(t, testfs.CopyInKernel(mapping, []byte(stored)))
		prefetched := make(chan struct{})
		go func() {
			defer close(prefetched)
			for offset := int64(fileBytes / 2); offset < fileBytes/2+4000*prefetchBytes; offset += prefetchBytes {
				_ = unix.Fadvise(descriptor, offset, prefetchBytes, unix.FADV_WILLNEED) // It is only a hint.
			}
		}()
		select { // The prefetches wait for the kernel's request slots.
		case <-prefetched:
		case <-time.After(5 * time.Second):
		}
		go func() {
			content := make([]byte, 1)
			_, _ = unix.Pread(remoteDescriptor, content, 0) // The content shows a failure.
			results <- string(content)
		}()
		select {
		case content := <-results:
			require.Equal(t, stored, content)
		case <-time.After(20 * time.Second):
			c.GetNode(0).Kill()
			return errors.New("the read is blocked")
		}
	}
	return nil
}
