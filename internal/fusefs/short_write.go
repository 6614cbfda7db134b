package fusefs

import (
	"bytes"
	"slices"
	"sync"
)

// comparedPrefixBytes is how much of a failed request's data shortWrites keeps.
const comparedPrefixBytes = 64

// shortWrites refuses the misplaced continuations of one file handle by its requests alone, because the program can overwrite the queue entry
// from which ringProgress knows them.
//
// A write is short if a request fails after an earlier one of its call. Where the kernel does not advance offsets, io_uring then sends
// the data of the failed request again, at the call's first offset. The node does not know that offset, or which request is the
// continuation. So from then on it refuses each io_uring write that starts with that data at a lower offset.
type shortWrites struct {
	// mutex is a leaf.
	mutex sync.Mutex
	// cutOffset is the end of the latest request if the kernel can have cut that from a longer write, and otherwise 0. The kernel
	// sends no other write to the file between two pieces.
	cutOffset uint64
	// failedOffset is the highest offset of a failed request that can be a later piece, or 0. The data of each starts with failedPrefix.
	failedOffset uint64
	failedPrefix []byte
}

// startRequest precedes the reply to r, and reports whether r can be a later piece.
func (w *shortWrites) startRequest(r transferRequest) (mayBeLaterPiece bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	mayBeLaterPiece = r.offset != 0 && r.offset == w.cutOffset
	if w.cutOffset = 0; r.length >= minCutRequestBytes {
		w.cutOffset = r.offset + uint64(r.length)
	}
	return mayBeLaterPiece
}

// noteFailure precedes an error reply to r. mayBeLaterPiece is the result of startRequest, and data is nil if it is unknown.
func (w *shortWrites) noteFailure(r transferRequest, data []byte, mayBeLaterPiece bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.cutOffset = 0; !mayBeLaterPiece {
		return
	} else if w.failedOffset == 0 {
		w.failedPrefix = slices.Clone(data[:min(len(data), comparedPrefixBytes)])
	}
	for !bytes.HasPrefix(data, w.failedPrefix) {
		w.failedPrefix = w.failedPrefix[:len(w.failedPrefix)-1]
	}
	w.failedOffset = max(w.failedOffset, r.offset)
}

// checkRingRequest fails a request of io_uring that can be a misplaced continuation, or can get one because the kernel has shortened
// it to fileSizeLimit, which is the caller's RLIMIT_FSIZE.
func (w *shortWrites) checkRingRequest(r transferRequest, data []byte, fileSizeLimit uint64) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	hasFailedData := bytes.HasPrefix(data, w.failedPrefix) || bytes.HasPrefix(w.failedPrefix, data)
	if (r.offset < w.failedOffset && hasFailedData) || r.offset+uint64(r.length) == fileSizeLimit {
		return errUnidentifiedTransfer
	}
	return nil
}
