package fusefs

import (
	"sync"
	"syscall"
)

// ringTransfer is the operation of a queue entry on one file.
type ringTransfer struct {
	byteRange
	isWrite bool
	// bufferCount decides where the kernel can cut the transfer.
	bufferCount uint64
}

// ringProgress has the io_uring transfers of one file handle that have started, but have not reached their end.
//
// io_uring continues a transfer that has ended early. On some kernels FUSE has not advanced its offset, so that the rest
// would go to the first offset again. No request at that offset is served while it can be such a continuation. After the refusal,
// io_uring reports the bytes that it has.
type ringProgress struct {
	// mutex is a leaf.
	mutex      sync.Mutex
	unfinished recentMap[ringTransfer, *transferProgress]
	// splitWrites are the transfers that can have sent the latest first piece of a write. The kernel runs one write at a time.
	splitWrites []ringTransfer
}

type transferProgress struct {
	thread uint32
	// byteCount is the sum of the replies to a read, and 0 for a write.
	byteCount uint64
}

// admitRequest returns those of queued that can have sent r, and fails if there is none or if r can be a misplaced
// continuation. The caller must pass the result to noteReply.
func (p *ringProgress) admitRequest(r transferRequest, queued []ringTransfer) (senders []ringTransfer, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var continued []ringTransfer
	for _, t := range queued {
		progress := p.unfinished.get(t)
		switch {
		case progress != nil && t.start == r.offset && (t.isWrite || r.mayStart(t.end-t.start-progress.byteCount, t.bufferCount)):
			continued = append(continued, t)
		case t.start == r.offset && r.mayStart(t.end-t.start, t.bufferCount),
			progress != nil && progress.thread == r.thread && t.start+progress.byteCount == r.offset && r.mayStart(t.end-r.offset, t.bufferCount):
			senders = append(senders, t)
		}
	}
	if len(continued) == 1 && senders == nil {
		p.unfinished.remove(continued[0])
		return nil, syscall.EINTR // The program does not see it. io_uring would repeat the request after errUnidentifiedTransfer.
	} else if continued != nil || senders == nil {
		return nil, errUnidentifiedTransfer
	}
	for _, t := range senders {
		if t.start == r.offset && t.end > r.offset+uint64(r.length) {
			p.unfinished.set(t, &transferProgress{thread: r.thread})
		}
	}
	if r.isWrite {
		p.splitWrites = senders
	}
	return senders, nil
}

// noteReply precedes the reply to r, which transfers byteCount bytes. That is 0 for a failure.
func (p *ringProgress) noteReply(r transferRequest, senders []ringTransfer, byteCount uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, t := range senders {
		switch end := r.offset + byteCount; {
		case end != t.start && end != t.end:
			if !t.isWrite {
				p.unfinished.set(t, &transferProgress{r.thread, end - t.start})
			}
		case t.start != r.offset || t.end != r.offset+uint64(r.length): // A single request has no record, but an equal one can.
			p.unfinished.remove(t)
		}
	}
}

// findSplitWrites returns the transfers that a write up to end completes.
func (p *ringProgress) findSplitWrites(end uint64) (completed []ringTransfer) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, t := range p.splitWrites {
		if t.end == end && p.unfinished.get(t) != nil {
			completed = append(completed, t)
		}
	}
	return completed
}
