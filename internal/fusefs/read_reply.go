package fusefs

import (
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/hook"
)

// sendFullRead answers a large READ that is still running, as acknowledgeWrite does for a WRITE. It declines
// a short read, which transferHistory must know of before the caller's next request.
func (s *Server) sendFullRead(in *fuse.ReadIn, parts [][]byte) (isSent bool) {
	const headerLength = uint32(unsafe.Sizeof(fuse.OutHeader{}))
	if in.Size < earlyReplyBytes {
		return false
	}
	header := &fuse.OutHeader{Length: headerLength, Unique: in.Unique}
	vectors := append(make([]unix.Iovec, 0, 1+len(parts)), unix.Iovec{Base: (*byte)(unsafe.Pointer(header)), Len: uint64(header.Length)})
	for _, part := range parts {
		vectors = append(vectors, transport.NewPart(part))
		header.Length += uint32(len(part))
	}
	if header.Length != headerLength+in.Size {
		return false
	}
	hook.Pause(hook.BeforeEarlyReadReply)
	if isSent = s.device.StartReplyInParts(vectors); isSent {
		in.Unique = answeredEarly
	}
	return isSent
}
