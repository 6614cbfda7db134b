package fusefs

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRingProgressRefusesEveryMisplacedContinuation(t *testing.T) {
	const mib = 1 << 20
	type step struct {
		thread             uint32
		offset             uint64
		length, replyBytes uint32
		expected           error
	}
	for name, c := range map[string]struct {
		isWrite bool
		// entryLengths are those of entries at offset 0.
		entryLengths []uint64
		steps        []step
	}{
		"no entry":                    {steps: []step{{length: 6, expected: errUnidentifiedTransfer}}},
		"repeated whole read":         {entryLengths: []uint64{6}, steps: []step{{length: 6, replyBytes: 6}, {length: 6, replyBytes: 6}}},
		"repeated short read":         {entryLengths: []uint64{9}, steps: []step{{length: 9, replyBytes: 3}, {length: 6, expected: syscall.EINTR}, {length: 9}}},
		"entry like the continuation": {entryLengths: []uint64{9, 6}, steps: []step{{length: 9, replyBytes: 3}, {length: 6, expected: errUnidentifiedTransfer}, {length: 6, expected: errUnidentifiedTransfer}}},
		"repeated large read": {entryLengths: []uint64{2 * mib}, steps: []step{
			{length: mib, replyBytes: mib}, {offset: mib, length: mib, replyBytes: mib}, {length: mib, replyBytes: mib},
		}},
		"large read across the end": {entryLengths: []uint64{4 * mib}, steps: []step{
			{length: mib, replyBytes: mib}, {offset: mib, length: mib}, {thread: 1, length: mib, expected: syscall.EINTR}, {length: mib, replyBytes: mib},
		}},
		"large read that ends without a request": {entryLengths: []uint64{4 * mib}, steps: []step{{length: mib, replyBytes: mib}, {length: mib, expected: syscall.EINTR}}},
		"two equal large reads": {entryLengths: []uint64{4 * mib, 4 * mib}, steps: []step{
			{length: mib, replyBytes: 3}, {length: mib, expected: errUnidentifiedTransfer}, {length: mib, expected: errUnidentifiedTransfer},
		}},
		"piece of another thread": {entryLengths: []uint64{2 * mib}, steps: []step{
			{length: mib, replyBytes: mib}, {thread: 1, offset: mib, length: mib, expected: errUnidentifiedTransfer},
		}},
		"failed first piece of a write": {isWrite: true, entryLengths: []uint64{2 * mib}, steps: []step{{length: mib}, {length: mib, replyBytes: mib}}},
		"short write": {isWrite: true, entryLengths: []uint64{mib + 5, 5}, steps: []step{
			{length: mib, replyBytes: mib}, {length: 5, expected: errUnidentifiedTransfer},
		}},
	} {
		t.Run(name, func(t *testing.T) {
			var progress ringProgress
			var queued []ringTransfer
			for _, length := range c.entryLengths {
				queued = append(queued, ringTransfer{byteRange{0, length}, c.isWrite, 1})
			}
			for index, s := range c.steps {
				r := transferRequest{thread: s.thread, offset: s.offset, length: s.length, isWrite: c.isWrite}
				senders, err := progress.admitRequest(r, queued)
				require.Equal(t, s.expected, err, "step %d", index)
				progress.noteReply(r, senders, uint64(s.replyBytes))
			}
		})
	}
}
