package fusefs

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/vfs/cacheless"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

// lockReportingKernel pretends that server has killed the holder of the first lost lock.
type lockReportingKernel struct {
	cacheless.Kernel
	server *Server
}

func (k lockReportingKernel) NoteLostLocks(locks []vfs.LostLock) {
	k.server.lostLocks.killer.FakeKill(locks[0].Ranges[0].PID)
}

// createBlockedCaller returns a /proc in which thread is blocked in a write of two bytes. Each read of its
// memory waits for the close of released.
func createBlockedCaller(t *testing.T, thread uint32, released <-chan struct{}) *procinfo.Reader {
	root := t.TempDir()
	directory := filepath.Join(root, fmt.Sprint(thread))
	require.NoError(t, os.Mkdir(directory, 0o700))
	for name, content := range map[string]string{
		"syscall": fmt.Sprintf("%d 0x3 0x0 0x2 0x0 0x0 0x0 0x7ffc00000000 0x7f0000000000\n", unix.SYS_WRITE),
		"status":  fmt.Sprintf("Tgid:\t%d\nPPid:\t0\n", thread),
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	require.NoError(t, os.Symlink("/", filepath.Join(directory, "root")))
	return procinfo.NewFakeWithMemory(root, func(_ uint32, _ uint64, buffer []byte) int { <-released; return len(buffer) })
}

// buildAppend returns a WRITE of one byte.
func buildAppend(header fuse.InHeader, handle uint64) transport.Request {
	request := make(transport.Request, unsafe.Sizeof(fuse.WriteIn{})+1)
	*transport.CastPrefix[fuse.WriteIn](request) = fuse.WriteIn{InHeader: header, Fh: handle, Size: 1, Flags: unix.O_WRONLY | unix.O_APPEND}
	return request
}

// isolateThreadsInBubble lets the clock of a synctest bubble advance while its isolated threads are idle.
func isolateThreadsInBubble(t *testing.T) {
	original := idleIsolatedThreads
	idleIsolatedThreads = make(chan isolatedTask)
	t.Cleanup(func() {
		time.Sleep(2 * isolatedThreadTimeout)
		idleIsolatedThreads = original
	})
}

// The holder of the caller's mmap lock can be a page fault that waits for the next session.
func TestNodeRejoinsWhileAChangeWaitsForItsCallersMemory(t *testing.T) {
	const callerPID, otherPID = 1 << 23, 1<<23 + 1 // No process has such an id.
	for name, testCase := range map[string]struct {
		opcode, holderPID uint32
		expectedStatus    fuse.Status
		expectedSize      uint64
	}{
		"write by the holder":      {transport.OpWrite, callerPID, fuse.EINTR, 0},
		"write by another process": {transport.OpWrite, otherPID, fuse.OK, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				v, ctx, released := memvolume.Format(t, 4), t.Context(), make(chan struct{})
				isolateThreadsInBubble(t)
				server := &Server{proc: createBlockedCaller(t, callerPID, released), device: transport.NewFakeDevice(), operations: &operations{}}
				server.operations.server = server
				kernel := lockReportingKernel{server: server}
				fs, err := vfs.Start(ctx, vfs.Config{Membership: v.NewConfig(nil, nil), Volume: v.Volume, Disk: v.Disk, Kernel: kernel, WallClock: time.Now})
				require.NoError(t, err)
				defer func() { assert.NoError(t, fs.Close(context.Background())) }()
				server.operations.fs = fs
				createFile := func(name string) (handle *vfs.Handle, index, inode uint64) {
					handle, file, err := fs.Create(ctx, vfs.NewInode{Parent: meta.RootInode, Name: name, Mode: syscall.S_IFREG | 0o644}, vfs.OpenOptions{IsWritable: true})
					require.NoError(t, err)
					return handle, server.operations.files.add(&openFile{Handle: handle}), file.Inode
				}
				locked, _, _ := createFile("lock")
				require.NoError(t, locked.Lock(ctx, meta.AdvisoryLock{Owner: 1, End: 1, IsExclusive: true, IsProcessOwned: true, PID: testCase.holderPID}, false))
				log, logIndex, logInode := createFile("log")
				require.NoError(t, log.Sync(ctx)) // A fence fails an unfinished handle.

				header, status := fuse.InHeader{Opcode: testCase.opcode, NodeId: logInode}, make(chan fuse.Status, 1)
				header.Pid = callerPID
				go func() {
					result := server.operations.runOperation(nil, &exchange{request: buildAppend(header, logIndex), content: make([]byte, 0, transport.ScratchBytes)})
					server.sizeBarriers.NoteRequest(&header) // Otherwise the server would probe the real kernel for the end of the call.
					status <- result
				}()
				time.Sleep(time.Second)
				require.Empty(t, status, "the request waits for its caller's memory")
				members, err := membership.ListMembers(ctx, v.Client)
				require.NoError(t, err)
				v.Store.RevokeLease(members[0].Lease)
				time.Sleep(10 * time.Second)
				_, err = fs.GetAttributes(ctx, logInode)
				assert.NoError(t, err, "the node has rejoined")

				close(released)
				require.Equal(t, testCase.expectedStatus, <-status)
				attributes, err := fs.GetAttributes(ctx, logInode)
				require.NoError(t, err)
				require.Equal(t, testCase.expectedSize, attributes.Size)
			})
		})
	}
}
