package fusefs

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/vfs/cacheless"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

const failingCallerPID = 1 << 23 // No process has that id.

func startServerWithoutMount(t *testing.T) *Server {
	v := memvolume.Format(t, 256)
	server := &Server{proc: createBlockedCaller(t, failingCallerPID, nil), device: transport.NewFakeDevice(), operations: &operations{}}
	fs, err := vfs.Start(t.Context(), vfs.Config{Membership: v.NewConfig(nil, nil), Volume: v.Volume, Disk: v.Disk, Kernel: cacheless.Kernel{}, WallClock: time.Now})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, fs.Close(context.Background())) })
	server.operations.server, server.operations.fs = server, fs
	return server
}

// buildChange returns the request of opcode for handle. A WRITE has the byte value, and a SETATTR that size.
func buildChange(opcode uint32, handle uint64, value byte) *exchange {
	header := fuse.InHeader{Opcode: opcode, Unique: 2}
	header.Pid = failingCallerPID
	request := make(transport.Request, unsafe.Sizeof(fuse.SetAttrIn{}))
	switch opcode {
	case transport.OpWrite:
		request = buildAppend(header, handle)
		request[len(request)-1] = value
	case transport.OpRead:
		*transport.CastPrefix[fuse.ReadIn](request) = fuse.ReadIn{InHeader: header, Fh: handle, Size: uint32(unix.Getpagesize())}
	default:
		in := transport.CastPrefix[fuse.SetAttrIn](request)
		in.InHeader, in.Valid, in.Fh, in.Size = header, fuse.FATTR_SIZE|fuse.FATTR_FH, handle, uint64(value)
	}
	return &exchange{request: request, claim: new(transport.ReplyClaim)}
}

// runJobWithFailure writes three bytes, calls fail before the one at failingStep, and returns the result of the rename after its close.
func runJobWithFailure(t *testing.T, s *Server, name string, failingStep int, fail func(handle uint64)) error {
	fs, ctx := s.operations.fs, t.Context()
	handle, _, err := fs.Create(ctx, vfs.NewInode{Parent: meta.RootInode, Name: name, Mode: syscall.S_IFREG | 0o644}, vfs.OpenOptions{IsWritable: true})
	require.NoError(t, err)
	index := s.operations.files.add(&openFile{Handle: handle})
	for step := range 4 {
		if step == failingStep {
			fail(index)
		}
		if step < 3 {
			require.NoError(t, handle.Write(ctx, uint64(step), []byte{byte(step)}, vfs.WriteOptions{}))
		}
	}
	_ = handle.Flush(ctx, 0)
	s.operations.files.remove(index).Close()
	return fs.Rename(ctx, meta.RootInode, name, meta.RootInode, name+".out", vfs.RenameReplace)
}

func TestEachErrnoAtEachStepMarksTheFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startServerWithoutMount(t)
		for errno := unix.EPERM; errno <= unix.EHWPOISON; errno++ {
			for _, opcode := range []uint32{transport.OpWrite, transport.OpSetAttributes, transport.OpRead} {
				switch {
				case errno == unix.ENOTCONN && opcode != transport.OpRead: // Only a stop gives it, and needs a mount.
				case errno == unix.EFBIG && opcode != transport.OpRead: // The offset exceeds that of any file.
				case errno == unix.EOPNOTSUPP && opcode == transport.OpSetAttributes: // The kernel's own truncation.
				case (errno == unix.EINTR || errno == unix.EAGAIN) && opcode == transport.OpRead: // A splice, or readahead.
				default:
					for step := range 4 {
						name := fmt.Sprintf("errno %d, opcode %d, step %d", errno, opcode, step)
						err := runJobWithFailure(t, s, name, step, func(handle uint64) { s.reportFailure(buildChange(opcode, handle, 'x'), fuse.Status(errno)) })
						require.ErrorIs(t, err, vfs.ErrIncompleteFile, name)
					}
				}
			}
		}
	})
}

func TestRepeatedChangeLeavesNoMark(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startServerWithoutMount(t)
		for _, errno := range []syscall.Errno{unix.EINTR, unix.EAGAIN, unix.EFAULT, unix.EOPNOTSUPP} {
			require.NoError(t, runJobWithFailure(t, s, "write: "+errno.Error(), 1, func(handle uint64) {
				s.reportFailure(buildChange(transport.OpWrite, handle, 1), fuse.Status(errno))
			}))
			require.NoError(t, runJobWithFailure(t, s, "truncation: "+errno.Error(), 1, func(handle uint64) {
				truncation := buildChange(transport.OpSetAttributes, handle, 1)
				s.reportFailure(truncation, fuse.Status(errno))
				s.noteTruncationStart(truncation.request)
			}))
		}
	})
}
