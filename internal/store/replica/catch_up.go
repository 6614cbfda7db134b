package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/leasefs/leasefs/internal/store/catchup"
	"github.com/leasefs/leasefs/internal/store/peer"
	"github.com/leasefs/leasefs/internal/store/slowness"
)

const (
	// An append of at least minPacedBytes of committed entries starts a paced catch-up. No client waits for it.
	minPacedBytes = 256 << 10
	// snapshotPieceBytes is the most that a client's packet finds ahead of it.
	snapshotPieceBytes = 64 << 10
)

// catchUpState limits the rate of snapshots, and of the appends for a follower that lags.
type catchUpState struct {
	pacer catchup.Pacer
	// intervalCommits and intervalLogBytes belong to the pacer's current interval.
	intervalCommits  slowness.Samples
	intervalLogBytes int
}

// noteAppliedBatch records an entry of this leader with entryBytes, as counted by countEntryBytes. It requires mutex.
func (replica *Replica) noteAppliedBatch(latency time.Duration, entryBytes int) {
	replica.meter.Commits.AddSample(latency)
	replica.intervalCommits.AddSample(latency)
	replica.intervalLogBytes += entryBytes
}

// endPacingInterval requires mutex.
func (replica *Replica) endPacingInterval(length time.Duration) {
	catchUpRate.Set(replica.pacer.EndInterval(catchup.Interval{Length: length, Latency: replica.intervalCommits.ComputeMean(), LogBytes: replica.intervalLogBytes}))
	replica.intervalCommits, replica.intervalLogBytes = slowness.Samples{}, 0
}

// pacedAppends holds the appends for a follower that is catching up, in order. Raft's flow control bounds them. A goroutine sends
// them, so that no client's step encodes and compresses them either.
type pacedAppends struct {
	messages  []*raftpb.Message
	isSending bool
}

// tryPaceAppend reports whether it has taken over the append message. It requires mutex.
func (replica *Replica) tryPaceAppend(link *peerLink, message *raftpb.Message) bool {
	paced := &link.paced
	if count := len(paced.messages); count > 0 && !isNextAppend(paced.messages[count-1], message) {
		paced.messages = nil // Raft has given them up.
	}
	if len(paced.messages) == 0 && (len(message.Entries) == 0 || getLastIndex(message) > replica.hardState.Commit || countEntryBytes(message) < minPacedBytes) {
		return false
	}
	if paced.messages = append(paced.messages, message); !paced.isSending {
		paced.isSending = true
		replica.workers.Go(func() { replica.sendPacedAppends(link) })
	}
	return true
}

func isNextAppend(previous, next *raftpb.Message) bool {
	return next.GetTerm() == previous.GetTerm() && next.GetIndex() == previous.GetIndex()+uint64(len(previous.Entries))
}

// sendPacedAppends returns once link has none. For Raft, their delay is that of a network, and a dropped one is lost there.
func (replica *Replica) sendPacedAppends(link *peerLink) {
	paced := &link.paced
	for byteCount, isSending := 0, true; isSending && replica.pacer.WaitToSend(replica.ctx, byteCount) == nil; {
		if !replica.driveRaft(func() {
			if len(paced.messages) == 0 || paced.messages[0].GetTerm() != replica.hardState.Term {
				*paced, isSending = pacedAppends{}, false
				return
			}
			message := paced.messages[0]
			paced.messages[0], paced.messages, byteCount = nil, paced.messages[1:], countEntryBytes(message)
			if !link.log.TryQueue(message) {
				replica.raw.ReportUnreachable(message.GetTo())
			}
			replica.unflushed = addSender(replica.unflushed, link.log)
		}) {
			return
		}
	}
}

// pacedWriter sends a snapshot at the pacer's rate. It fails after term, because the receiver would ignore the snapshot, and the next leader's waits for it.
type pacedWriter struct {
	replica    *Replica
	term       uint64
	connection *peer.Connection
	// unflushedBytes are in the buffer of connection.
	unflushedBytes int
}

func (writer *pacedWriter) Write(data []byte) (length int, err error) {
	for piece := range slices.Chunk(data, snapshotPieceBytes) {
		if _, err := writer.connection.Write(piece); err != nil {
			return length, err
		}
		length += len(piece)
		if writer.unflushedBytes += len(piece); writer.unflushedBytes < snapshotPieceBytes {
			continue
		}
		if writer.replica.GetStatus().Term != writer.term {
			return length, ErrNotLeader
		} else if err := writer.replica.pacer.WaitToSend(writer.replica.ctx, writer.unflushedBytes); err != nil {
			return length, err
		} else if err := writer.connection.Flush(); err != nil {
			return length, err
		}
		writer.unflushedBytes = 0
	}
	return length, nil
}
