package transport

import (
	"iter"
	"slices"
	"syscall"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	// MaxTransferBytes is the most data in one READ or WRITE.
	MaxTransferBytes = 1 << 20
	// ScratchBytes holds any reply without a payload.
	ScratchBytes = 256
	// ReplyHeaderBytes precedes the content of a reply.
	ReplyHeaderBytes = int(unsafe.Sizeof(fuse.OutHeader{}))
	// copyLimitBytes is the largest request that is copied out of the device buffer.
	copyLimitBytes = 64 << 10
)

// Request is a message from the kernel.
type Request []byte

// GetHeader returns the start of the message.
func (r Request) GetHeader() *fuse.InHeader { return CastPrefix[fuse.InHeader](r) }

// CastPrefix interprets the start of an aligned message as a protocol structure.
func CastPrefix[Message any](data []byte) *Message {
	var message Message
	return (*Message)(unsafe.Pointer(unsafe.SliceData(data[:unsafe.Sizeof(message)])))
}

// ListForgottenNodes returns the node ids of a FORGET or BATCH_FORGET, each with the number of lookups that the kernel drops.
func (r Request) ListForgottenNodes() iter.Seq2[uint64, uint64] {
	type forgetRecord struct{ node, lookupCount uint64 }
	const batchHeaderBytes = unsafe.Sizeof(fuse.InHeader{}) + 8
	return func(yield func(node, lookupCount uint64) bool) {
		if header := r.GetHeader(); header.Opcode == OpForget {
			yield(header.NodeId, CastPrefix[fuse.ForgetIn](r).Nlookup)
			return
		}
		for data := range slices.Chunk(r[batchHeaderBytes:], int(unsafe.Sizeof(forgetRecord{}))) {
			if record := CastPrefix[forgetRecord](data); !yield(record.node, record.lookupCount) {
				return
			}
		}
	}
}

// GetPayloadLimit returns the most bytes of variable length in the reply.
func (r Request) GetPayloadLimit() int {
	switch r.GetHeader().Opcode {
	case OpReadLink:
		return syscall.PathMax
	case OpRead, OpReadDirectory:
		return int(CastPrefix[fuse.ReadIn](r).Size)
	case OpGetXattr, OpListXattr:
		return int(CastPrefix[fuse.GetXAttrIn](r).Size)
	}
	return 0
}

// getTransferBytes returns the size of a READ or WRITE, which have it at the same offset, and 0 for other requests.
func (r Request) getTransferBytes() int {
	if opcode := r.GetHeader().Opcode; opcode != OpRead && opcode != OpWrite {
		return 0
	}
	return int(CastPrefix[fuse.ReadIn](r).Size)
}

// MayOverlapNextRequest reports whether the thread's next request can arrive while r runs: with
// asynchronous I/O, or in the kernel's readahead and writeback.
func (r Request) MayOverlapNextRequest() bool {
	switch r.GetHeader().Opcode {
	case OpRead:
		in := CastPrefix[fuse.ReadIn](r)
		return in.Flags&syscall.O_DIRECT != 0 || in.ReadFlags&fuse.READ_LOCKOWNER == 0
	case OpWrite:
		in := CastPrefix[fuse.WriteIn](r)
		return in.Flags&syscall.O_DIRECT != 0 || in.WriteFlags&fuse.WRITE_CACHE != 0
	}
	return false
}
