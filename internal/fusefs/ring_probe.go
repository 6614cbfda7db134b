package fusefs

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/fusefs/uring"
)

// Whether the kernel advances the offset of an io_uring transfer depends on its build and on the descriptor's flags.
// If it does not, the descriptor's position stays, and a short transfer is continued at its first offset. So the node reads
// a synthetic file of one byte through a ring, and guards against that only where it sees it.

const (
	probeName = ".leasefs-ring-probe"
	// probeNode is the second node id of inode 0, which does not exist.
	probeNode    = nodeid.MovedBit
	probeTimeout = 2 * time.Second
	probedFlags  = unix.O_DIRECT | unix.O_NONBLOCK
)

type ringProbe struct {
	// thread is the id of the probing thread, or 0. Only its lookups find the file.
	thread atomic.Uint32
	// advancingFlags has the combinations of probedFlags with which the kernel advances the offset.
	advancingFlags atomic.Pointer[[]uint32]
}

// advancesOffset is false until the probe has succeeded.
func (p *ringProbe) advancesOffset(descriptorFlags uint32) bool {
	flags := p.advancingFlags.Load()
	return flags != nil && slices.Contains(*flags, descriptorFlags&probedFlags)
}

// openProbeRoot returns the path of a detached clone of the mount, whose files do not make an unmount fail with EBUSY.
// If this process cannot clone the mount, it returns the mount point.
func (s *Server) openProbeRoot() (path string, release func()) {
	clone, err := s.device.OpenMountReference(true)
	if err != nil {
		return s.mountPoint, func() {}
	}
	return s.proc.GetDescriptorPath(uint32(os.Getpid()), clone), func() { _ = unix.Close(clone) }
}

// probeRing returns after probeTimeout at most. The probe then goes on in the background.
func (s *Server) probeRing(root string) {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	err := runOnPath(ctx, root, func(root string) error {
		if readKernelCopy(root).device != s.device.Number {
			return errors.New("the mount point leads to another file system")
		}
		s.ringProbe.thread.Store(uint32(unix.Gettid()))
		defer s.ringProbe.thread.Store(0)
		var advancingFlags []uint32
		for _, flags := range []uint32{0, unix.O_DIRECT, unix.O_NONBLOCK, probedFlags} {
			if isAdvanced, err := checkRingOffset(root, int(flags)); err != nil {
				return err
			} else if isAdvanced {
				advancingFlags = append(advancingFlags, flags)
			}
		}
		s.ringProbe.advancingFlags.Store(&advancingFlags)
		return nil
	})
	if err != nil {
		slog.Info("cannot probe io_uring, so all its guards stay enabled", "error", err)
	}
}

// checkRingOffset reads two bytes from a file of one, at the descriptor's position.
func checkRingOffset(root string, flags int) (isAdvanced bool, err error) {
	ring, err := uring.Open()
	if err != nil {
		return false, err
	}
	defer ring.Close()
	descriptor, err := openBelow(root, probeName, unix.O_RDONLY|flags)
	if err != nil {
		return false, err
	}
	defer unix.Close(descriptor)
	var buffer [2]byte
	var pinner runtime.Pinner
	pinner.Pin(&buffer)
	defer pinner.Unpin()
	length, readErr := ring.Run(uring.Entry{
		Opcode: uring.OpRead, Descriptor: uint32(descriptor), Offset: uring.CurrentPosition,
		Buffer: uint64(uintptr(unsafe.Pointer(&buffer))), Length: uint32(len(buffer)),
	}, nil)
	position, err := unix.Seek(descriptor, 0, unix.SEEK_CUR)
	return length == 1 && position == 1, errors.Join(readErr, err)
}

// tryAnswerProbe answers r if that is about the probe's file.
func (s *Server) tryAnswerProbe(r transport.Request) (isAnswered bool) {
	header := r.GetHeader()
	if header.NodeId != probeNode && (header.Opcode != transport.OpLookup || header.Pid == 0 || header.Pid != s.ringProbe.thread.Load() ||
		string(r[unsafe.Sizeof(*header):]) != probeName+"\x00") {
		return false
	}
	attributes := fuse.Attr{Ino: probeNode, Size: 1, Mode: unix.S_IFREG | 0o400, Nlink: 1, Owner: header.Owner}
	switch header.Opcode {
	case transport.OpForget:
	case transport.OpLookup:
		sendReply(s, header.Unique, fuse.OK, fuse.EntryOut{NodeId: probeNode, Attr: attributes})
	case transport.OpGetAttributes:
		sendReply(s, header.Unique, fuse.OK, fuse.AttrOut{Attr: attributes})
	case transport.OpOpen:
		sendReply(s, header.Unique, fuse.OK, fuse.OpenOut{OpenFlags: fuse.FOPEN_DIRECT_IO | fuse.FOPEN_NOFLUSH})
	case transport.OpPoll:
		sendReply(s, header.Unique, fuse.ENOSYS, struct{}{})
	case transport.OpRead:
		if transport.CastPrefix[fuse.ReadIn](r).Offset == 0 {
			sendReply(s, header.Unique, fuse.OK, [1]byte{})
		} else {
			sendReply(s, header.Unique, fuse.OK, struct{}{})
		}
	default: // A security module reads extended attributes. The kernel ignores the status of a RELEASE.
		sendReply(s, header.Unique, fuse.ENODATA, struct{}{})
	}
	return true
}
