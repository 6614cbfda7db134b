package writeback

import (
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

// request is a disk write. If it runs in the background, contents, chunks and err are final when done is closed.
type request struct {
	// members has first the chunks that were in memory, then those of which patched has copies.
	members []*dirtyChunk
	patched []dirtyChunk
	// contents is in the order of members. The request owns the buffers of the patched ones.
	contents [][]byte
	done     chan struct{}
	chunks   []meta.Chunk
	err      error

	membersArray  [1]*dirtyChunk
	contentsArray [1][]byte
}

// claimChunks initializes r with those candidates that have changes in memory and are not yet being written.
func (r *request) claimChunks(candidates []*dirtyChunk) {
	*r = request{done: r.done}
	r.members, r.contents = r.membersArray[:0], r.contentsArray[:0]
	for _, chunk := range candidates {
		if chunk.data != nil && chunk.request == nil {
			chunk.request, r.members, r.contents = r, append(r.members, chunk), append(r.contents, chunk.data)
		}
	}
	for _, chunk := range candidates {
		if chunk.hasWaitingPatch() {
			chunk.request, r.members, r.patched = r, append(r.members, chunk), append(r.patched, *chunk)
		}
	}
	for _, chunk := range r.members {
		chunk.reservedBlocks = 0
	}
}

func (b *Buffer) runRequest(r *request) {
	s := b.storage
	if len(r.patched) > 0 {
		if r.err = s.Writer.CheckDisk(); r.err != nil {
			return
		}
		var contents [][]byte
		contents, r.err = s.readPatched(s.Lifetime, b.number, r.patched)
		r.contents = append(r.contents, contents...)
		s.Writer.NoteResult(r.err)
	}
	if len(r.contents) > 0 && r.err == nil {
		r.chunks, r.err = s.Writer.WriteReserved(s.Lifetime, &b.Reservation, r.contents)
	}
}

func (b *Buffer) startRequest(candidates []*dirtyChunk) {
	for len(b.requests) >= maxRequests || (len(b.requests) > 0 && wait.IsClosed(b.requests[0].done)) {
		b.finishOldestRequest()
	}
	r := &request{done: make(chan struct{})}
	r.claimChunks(candidates)
	b.requests = append(b.requests, r)
	go func() {
		b.runRequest(r)
		close(r.done)
	}()
}

// finishEndedRequests lets the chunks of failed background requests be written again.
func (b *Buffer) finishEndedRequests() {
	for len(b.requests) > 0 && wait.IsClosed(b.requests[0].done) {
		b.finishOldestRequest()
	}
}

func (b *Buffer) finishOldestRequest() {
	r := b.requests[0]
	b.requests = b.requests[1:]
	<-r.done
	b.finishRequest(r)
}

func (b *Buffer) finishRequest(r *request) {
	if b.writeErr == nil {
		b.writeErr = r.err
	}
	if b.staged == nil {
		b.staged = r.chunks
	} else {
		b.staged = append(b.staged, r.chunks...)
	}
	for position, chunk := range r.members {
		if chunk.request = nil; position >= len(r.members)-len(r.patched) && position < len(r.contents) {
			b.setData(chunk, r.contents[position])
			b.setPatch(chunk, 0, nil)
		}
		if r.err == nil {
			if b.keepsWrittenData {
				chunk.writtenData, chunk.data = chunk.data, nil
			} else {
				b.setData(chunk, nil)
			}
			if chunk.isCompact = chunk.stored.IsHole() && len(r.chunks[position].Runs) == 1; chunk.isCompact {
				b.compactCount++
			}
			chunk.stored, chunk.isStaged = r.chunks[position], true
		}
	}
}

// StartFirstWriteOut starts the disk write of a small buffer that is unlikely to change again. It does nothing after an earlier disk
// write of the buffer, so a wrong guess costs at most one. The result is closed at the end of that write, or is nil.
func (b *Buffer) StartFirstWriteOut() (ended <-chan struct{}) {
	if !b.HasWrites || len(b.chunks) > chunksPerRequest || len(b.requests)+len(b.staged) > 0 || b.writeErr != nil {
		return nil
	}
	b.nextRequest = nil
	b.startRequest(b.chunks)
	return b.requests[0].done
}

// WriteOut returns nil once every chunk is on the disk. It repeats the requests that have failed before the call.
func (b *Buffer) WriteOut() error {
	b.finishEndedRequests()
	b.writeErr = nil
	// Patches grow to whole chunks, so requests of a limited size bound their memory.
	var patched []*dirtyChunk
	for _, chunk := range b.chunks {
		if chunk.hasWaitingPatch() {
			patched = append(patched, chunk)
		}
	}
	for ; len(patched) > chunksPerRequest; patched = patched[chunksPerRequest:] {
		b.startRequest(patched[:chunksPerRequest])
	}
	b.finalRequest.claimChunks(b.chunks)
	b.nextRequest = nil
	for b.runRequest(&b.finalRequest); len(b.requests) > 0; {
		b.finishOldestRequest()
	}
	b.finishRequest(&b.finalRequest)
	b.keepsWrittenData = false
	return b.writeErr
}
