package fusefs

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
)

// Many kernels serve sendfile, splice and copy_file_range from the page cache despite FOPEN_DIRECT_IO,
// and so from an old size, or from old pages while this process is paused. They do respect O_DIRECT,
// which has no other effect on a file of this mount. So the node sets it on the caller's descriptor.

const (
	// splicedPageLifetime lets a splice use the pages of its one fill, and splicedRangeBytes covers its readahead.
	splicedPageLifetime = 20 * time.Millisecond
	splicedRangeBytes   = 2 * maxTransferBytes
)

// redirectSplice precedes the reply to a page fill. If that is for a splice, it is the descriptor's last.
func (s *Server) redirectSplice(ctx context.Context, file *openFile, in *fuse.ReadIn) {
	if file.isMapped.Load() {
		return
	}
	// The caller of a splice soon blocks, but that of a readahead may keep running.
	call, state := procinfo.Host.PollCall(ctx, in.Pid, procinfo.ShortRunTime)
	if state == procinfo.StillRunning {
		return
	} else if state != procinfo.BlockedInCall || !s.bypassPageCache(ctx, call, in.NodeId) {
		file.isMapped.Store(true)
		return
	}
	// Another descriptor's splice would use the pages without a request.
	inode, offset := in.NodeId, int64(in.Offset)
	time.AfterFunc(splicedPageLifetime, func() { s.invalidatePageRange(inode, offset, splicedRangeBytes) })
}

// bypassPageCache sets O_DIRECT on the source of call, if that is a splice from inode, and reports whether it did.
func (s *Server) bypassPageCache(ctx context.Context, call procinfo.Call, inode uint64) bool {
	if !call.IsSplice() {
		return false
	}
	source := call.GetDescriptor()
	if flags, isKnown := procinfo.Host.ReadDescriptorFlags(call.Thread, source); !isKnown || flags&unix.O_DIRECT != 0 {
		return isKnown && s.isPathOf(procinfo.Host.GetDescriptorPath(call.Thread, source), inode)
	}
	// The close of the duplicate sends a FLUSH.
	exit, err := runOnIsolatedThread(ctx, func() error {
		duplicate, err := duplicateDescriptor(call.Thread, source)
		if err != nil {
			return err
		} else if !s.isPathOf(procinfo.Host.GetDescriptorPath(uint32(unix.Gettid()), duplicate), inode) {
			return errors.New("the descriptor refers to another file")
		}
		flags, err := unix.FcntlInt(uintptr(duplicate), unix.F_GETFL, 0)
		if err == nil {
			_, err = unix.FcntlInt(uintptr(duplicate), unix.F_SETFL, flags|unix.O_DIRECT)
		}
		return err
	})
	if exit(); err != nil {
		slog.Debug("a splice keeps using the page cache", "inode", inode, "thread", call.Thread, "error", err)
	}
	return err == nil
}

// duplicateDescriptor needs an isolated thread, whose exit closes its descriptors.
func duplicateDescriptor(thread uint32, descriptor int) (int, error) {
	pid, isKnown := procinfo.Host.ReadProcessID(thread)
	if !isKnown {
		return 0, unix.ESRCH
	}
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return 0, os.NewSyscallError("pidfd_open", err)
	}
	duplicate, err := unix.PidfdGetfd(process, descriptor, 0)
	return duplicate, os.NewSyscallError("pidfd_getfd", err)
}
