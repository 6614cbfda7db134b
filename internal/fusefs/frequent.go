package fusefs

import (
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

const opOpen, opRelease, opFlush, opCreate = 14, 18, 25, 35

// handleRequest decodes the frequent requests without go-fuse's allocations. They cannot be interrupted.
func (s *Server) handleRequest(r request, reply []byte) (int, fuse.Status) {
	const headerLength = unsafe.Sizeof(fuse.OutHeader{})
	header, o, body := r.getHeader(), s.operations, reply[headerLength:]
	getName := func(offset uintptr) string { return string(r[offset : len(r)-1]) }
	var status fuse.Status
	var length uintptr
	clear(body[:unsafe.Sizeof(fuse.CreateOut{})])
	switch header.Opcode {
	case opLookup:
		status, length = o.Lookup(nil, header, getName(unsafe.Sizeof(*header)), castPrefix[fuse.EntryOut](body)), unsafe.Sizeof(fuse.EntryOut{})
	case opGetAttributes:
		status, length = o.GetAttr(nil, castPrefix[fuse.GetAttrIn](r), castPrefix[fuse.AttrOut](body)), unsafe.Sizeof(fuse.AttrOut{})
	case opUnlink:
		status = o.Unlink(nil, header, getName(unsafe.Sizeof(*header)))
	case opOpen:
		status, length = o.Open(nil, castPrefix[fuse.OpenIn](r), castPrefix[fuse.OpenOut](body)), unsafe.Sizeof(fuse.OpenOut{})
	case opRead:
		in := castPrefix[fuse.ReadIn](r)
		var result fuse.ReadResult
		if result, status = o.Read(nil, in, body[:in.Size]); result != nil {
			length = uintptr(result.Size())
		}
	case opWrite:
		length = unsafe.Sizeof(fuse.WriteOut{})
		castPrefix[fuse.WriteOut](body).Size, status = o.Write(nil, castPrefix[fuse.WriteIn](r), r[unsafe.Sizeof(fuse.WriteIn{}):])
	case opRelease:
		o.Release(nil, castPrefix[fuse.ReleaseIn](r))
	case opFlush:
		status = o.Flush(nil, castPrefix[fuse.FlushIn](r))
	case opCreate:
		length = unsafe.Sizeof(fuse.CreateOut{})
		status = o.Create(nil, castPrefix[fuse.CreateIn](r), getName(unsafe.Sizeof(fuse.CreateIn{})), castPrefix[fuse.CreateOut](body))
	default:
		return s.protocol.HandleRequest([][]byte{r}, [][]byte{reply})
	}
	*castPrefix[fuse.OutHeader](reply) = fuse.OutHeader{Length: uint32(headerLength + length), Unique: header.Unique}
	return int(headerLength + length), status
}
