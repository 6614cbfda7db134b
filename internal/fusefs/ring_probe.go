package fusefs

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/fusefs/uring"
)

// Whether the kernel advances the offset of an io_uring transfer depends on its build and on the descriptor's flags.
// So the node reads a synthetic file of one byte through a ring, and guards only against the defects that it sees.

const (
	probeName = ".leasefs-ring-probe"
	// probeNode is the second node id of inode 0, which does not exist.
	probeNode    = nodeid.MovedBit
	probeTimeout = 2 * time.Second
	probedFlags  = unix.O_DIRECT | unix.O_NONBLOCK
)

// ringDefects is what io_uring does wrong on a descriptor.
type ringDefects struct {
	// repeatsShortRead means that a short read is continued from its first offset.
	repeatsShortRead bool
	// keepsPosition means that a transfer at offset -1 does not advance the descriptor's position.
	keepsPosition bool
}

type ringProbe struct {
	// thread is the id of the probing thread, or 0. Only its lookups find the file.
	thread         atomic.Uint32
	defectsByFlags atomic.Pointer[map[uint32]ringDefects]
}

// getDefects assumes all defects until the probe has succeeded.
func (p *ringProbe) getDefects(descriptorFlags uint32) ringDefects {
	if defects := p.defectsByFlags.Load(); defects != nil {
		return (*defects)[descriptorFlags&probedFlags]
	}
	return ringDefects{repeatsShortRead: true, keepsPosition: true}
}

// openProbeRoot returns the path of a detached clone of the mount, whose files do not make an unmount fail with EBUSY.
// If this process cannot clone the mount, it returns the mount point.
func (s *Server) openProbeRoot() (path string, release func()) {
	clone, err := s.device.OpenMountReference(true)
	if err != nil {
		return s.mountPoint, func() {}
	}
	return procinfo.Host.GetDescriptorPath(uint32(os.Getpid()), clone), func() { _ = unix.Close(clone) }
}

// probeRing returns after probeTimeout at most. The probe then goes on in the background.
func (s *Server) probeRing(root string) {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	err := runOnPath(ctx, root, func(root string) (err error) {
		if readKernelCopy(root).device != s.device.Number {
			return errors.New("the mount point leads to another file system")
		}
		s.ringProbe.thread.Store(uint32(unix.Gettid()))
		defer s.ringProbe.thread.Store(0)
		defects := map[uint32]ringDefects{}
		for _, flags := range []uint32{0, unix.O_DIRECT, unix.O_NONBLOCK, probedFlags} {
			if defects[flags], err = findRingDefects(root+"/"+probeName, int(flags)); err != nil {
				return err
			}
		}
		s.ringProbe.defectsByFlags.Store(&defects)
		return nil
	})
	if err != nil {
		slog.Info("cannot probe io_uring, so all its guards stay enabled", "error", err)
	}
}

// findRingDefects reads two bytes from a file of one, at the descriptor's position.
func findRingDefects(path string, flags int) (ringDefects, error) {
	ring, err := uring.Open()
	if err != nil {
		return ringDefects{}, err
	}
	defer ring.Close()
	descriptor, err := unix.Open(path, unix.O_RDONLY|flags, 0)
	if err != nil {
		return ringDefects{}, err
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
	return ringDefects{repeatsShortRead: length != 1, keepsPosition: position != 1}, errors.Join(readErr, err)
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
		sendReply(s, header.Unique, fuse.OK, alwaysReady)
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

// sendReply answers a request without go-fuse. Payload is a protocol structure.
func sendReply[Payload any](s *Server, unique uint64, status fuse.Status, payload Payload) {
	const headerLength = unsafe.Sizeof(fuse.OutHeader{})
	reply := make([]byte, headerLength+unsafe.Sizeof(payload))
	*transport.CastPrefix[fuse.OutHeader](reply) = fuse.OutHeader{Length: uint32(len(reply)), Status: -int32(status), Unique: unique}
	*transport.CastPrefix[Payload](reply[headerLength:]) = payload
	s.device.StartReply(reply)
}
