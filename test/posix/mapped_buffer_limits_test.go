package posix

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// The node gets no request for a transfer from another file system, and invalidate_inode_pages2_range removes pinned pages.
// A paused node of a second mount keeps the pages pinned.
func TestReadFromAnotherMountIntoAMapping(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	if suite.Cluster == nil {
		t.Skip("it pauses a node")
	}
	suite.RunWithTimeout("beside a second mapping", func(t *testing.T, a, b string) {
		expected := testfs.GenerateBytes(1, pageBytes)
		testfs.WriteFile(t, b+"/input", expected)
		testfs.WriteFile(t, a+"/output", make([]byte, len(expected)))
		input, output := testfs.OpenFile(t, b+"/input", unix.O_RDONLY), testfs.OpenFile(t, a+"/output", unix.O_RDWR)
		mapping := testfs.MapFile(t, output, len(expected), unix.MAP_SHARED)
		require.NoError(t, testfs.CopyInKernel(mapping, []byte{0}))
		suite.Cluster.GetNode(1).Pause()
		testfs.RunConcurrently(t, 2, func(index int) error {
			if index == 0 {
				return ignoreLength(input.ReadAt(mapping, 0))
			}
			defer suite.Cluster.GetNode(1).Resume()
			time.Sleep(300 * time.Millisecond) // The read should have pinned the page.
			return useMapping(output, 1, func([]byte) error { return nil })
		})
		actual, err := testfs.ReadDescriptor(output)
		require.NoError(t, err)
		if !bytes.Equal(expected, actual) {
			err = errors.New("the mapped file lacks the data of a successful read")
		}
		knownbug.ExpectIntermittentFailure(t, err)
	})
}
