package posix

import (
	"bytes"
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

// readDuringCall reads from a second mount into a mapping, and returns an error if the mapped file then lacks the data.
// That mount's node is paused during call, which keeps the page pinned.
func readDuringCall(t *testing.T, call func(output *os.File) error) error {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	a, b := cluster.GetMount(0), cluster.GetMount(1)
	expected := testfs.GenerateBytes(1, pageBytes)
	testfs.WriteFile(t, b+"/input", expected)
	testfs.WriteFile(t, a+"/output", make([]byte, len(expected)))
	input, output := testfs.OpenFile(t, b+"/input", unix.O_RDONLY), testfs.OpenFile(t, a+"/output", unix.O_RDWR)
	mapping := testfs.MapFile(t, output, len(expected), unix.MAP_SHARED)
	require.NoError(t, testfs.CopyInKernel(mapping, []byte{0}))
	cluster.GetNode(1).Pause()
	testfs.RunConcurrently(t, 2, func(index int) error {
		if index == 0 {
			return ignoreLength(input.ReadAt(mapping, 0))
		}
		defer cluster.GetNode(1).Resume()
		time.Sleep(300 * time.Millisecond) // The read should have pinned the page.
		return call(output)
	})
	actual, err := testfs.ReadDescriptor(output)
	require.NoError(t, err)
	if !bytes.HasPrefix(actual, expected) {
		return errors.New("the mapped file lacks the data of a successful read")
	}
	return nil
}

// The node gets no request for a transfer from another file system, and invalidate_inode_pages2_range removes pinned pages.
func TestReadFromAnotherMountIntoAMapping(t *testing.T) {
	for name, call := range map[string]func(output *os.File) error{
		"beside a second mapping": func(output *os.File) error { return useMapping(output, 1, func([]byte) error { return nil }) },
		"beside an extension":     func(output *os.File) error { return output.Truncate(2 * pageBytes) },
	} {
		t.Run(name, func(t *testing.T) { knownbug.ExpectIntermittentFailure(t, readDuringCall(t, call)) })
	}
}

func TestTruncationToTheSameSizeKeepsAReadIntoAMapping(t *testing.T) {
	require.NoError(t, readDuringCall(t, func(output *os.File) error { return output.Truncate(pageBytes) }))
}
