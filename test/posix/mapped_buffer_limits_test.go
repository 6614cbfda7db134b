package posix

import (
	"bytes"
	"context"
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// blockedSource is a file of one page whose direct reads wait, with their buffer pinned, between block and unblock.
type blockedSource struct {
	input          *os.File
	block, unblock func()
}

var sourceContent = testfs.GenerateBytes(1, pageBytes)

func openSecondMountSource(t *testing.T, cluster *harness.Cluster) blockedSource {
	testfs.WriteFile(t, cluster.GetMount(1, "input"), sourceContent)
	return blockedSource{testfs.OpenFile(t, cluster.GetMount(1, "input"), unix.O_RDONLY), cluster.GetNode(1).Pause, cluster.GetNode(1).Resume}
}

// directFile stands for O_DIRECT on any other file system.
type directFile struct {
	fs.Inode
	unblocked chan struct{}
}

func (f *directFile) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO | fuse.FOPEN_NOFLUSH, 0
}

func (f *directFile) Read(context.Context, fs.FileHandle, []byte, int64) (fuse.ReadResult, syscall.Errno) {
	<-f.unblocked
	return fuse.ReadResultData(sourceContent), 0
}

func openForeignSource(t *testing.T, _ *harness.Cluster) blockedSource {
	directory, root, file := t.TempDir(), new(fs.Inode), &directFile{unblocked: make(chan struct{})}
	server, err := fs.Mount(directory, root, &fs.Options{MountOptions: fuse.MountOptions{DirectMountStrict: true}, OnAdd: func(ctx context.Context) {
		root.AddChild("input", root.NewPersistentInode(ctx, file, fs.StableAttr{}), false)
	}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Unmount()) })
	return blockedSource{testfs.OpenFile(t, directory+"/input", unix.O_RDONLY), func() {}, func() { close(file.unblocked) }}
}

// readDuringCall reads from a source into a mapping while call runs, and returns an error if the mapped file then lacks the data.
func readDuringCall(t *testing.T, openSource func(*testing.T, *harness.Cluster) blockedSource, call func(output *os.File) error) error {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	source := openSource(t, cluster)
	testfs.WriteFile(t, cluster.GetMount(0, "output"), make([]byte, pageBytes))
	output := testfs.OpenFile(t, cluster.GetMount(0, "output"), unix.O_RDWR)
	mapping := testfs.MapFile(t, output, pageBytes, unix.MAP_SHARED)
	require.NoError(t, testfs.CopyInKernel(mapping, []byte{0}))
	source.block()
	testfs.RunConcurrently(t, 2, func(index int) error {
		if index == 0 {
			return ignoreLength(source.input.ReadAt(mapping, 0))
		}
		defer source.unblock()
		time.Sleep(300 * time.Millisecond) // The read should have pinned the page.
		return call(output)
	})
	actual, err := testfs.ReadDescriptor(output)
	require.NoError(t, err)
	if !bytes.HasPrefix(actual, sourceContent[:pageBytes-1]) {
		return errors.New("the mapped file lacks the data of a successful read")
	}
	return nil
}

// In each call, invalidate_inode_pages2 removes the pinned pages from the file.
var invalidatingCalls = map[string]func(output *os.File) error{
	"beside a second mapping": func(output *os.File) error { return useMapping(output, 1, func([]byte) error { return nil }) },
	"beside a truncation":     func(output *os.File) error { return output.Truncate(pageBytes - 1) },
}

func TestReadFromAnotherMountIntoAMapping(t *testing.T) {
	for name, call := range invalidatingCalls {
		t.Run(name, func(t *testing.T) { require.NoError(t, readDuringCall(t, openSecondMountSource, call)) })
	}
}

// No node gets a request for the read.
func TestDirectReadFromAnotherFileSystemIntoAMapping(t *testing.T) {
	for name, call := range invalidatingCalls {
		t.Run(name, func(t *testing.T) {
			knownbug.ExpectViolation(t, "L2", "lacks the data of a successful read", readDuringCall(t, openForeignSource, call))
		})
	}
}

func TestTruncationToTheSameSizeKeepsAReadIntoAMapping(t *testing.T) {
	require.NoError(t, readDuringCall(t, openForeignSource, func(output *os.File) error { return output.Truncate(pageBytes) }))
}
