package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/leasefs/leasefs/internal/kvproto/wire"
	"github.com/leasefs/leasefs/internal/store/state"
)

// A follower applies an entry only after the leader has. The leader therefore sends the outcomes of the entry's
// compares in the Context of a later append, which Raft ignores, and the follower skips those compares. Outcomes
// are not logged: a follower without them evaluates the compares, with the same result.
const (
	fieldOutcomeTerm = iota + 1
	fieldOutcomeIndex
	fieldOutcomes

	maxUnsentOutcomeBytes   = 256 << 10
	maxReceivedOutcomeCount = 16 << 10
)

type entryOutcomes struct {
	entryID
	outcomes string
}

func encodeOutcomes(entries []state.Entry) []byte {
	var encoder wire.Encoder
	for _, entry := range entries {
		if entry.Results != nil {
			encoder.AppendInteger(fieldOutcomeTerm, int64(entry.Term))
			encoder.AppendInteger(fieldOutcomeIndex, int64(entry.Index))
			offset := encoder.BeginMessage(fieldOutcomes)
			encoder.Buffer = entry.AppendOutcomes(encoder.Buffer)
			encoder.EndMessage(offset)
		}
	}
	return encoder.Buffer
}

// queueOutcomes adds a result of encodeOutcomes to the next append for each follower. The caller holds mutex.
func (replica *Replica) queueOutcomes(encoded []byte) {
	for _, link := range replica.links {
		if len(link.unsentOutcomes) < maxUnsentOutcomeBytes {
			link.unsentOutcomes = append(link.unsentOutcomes, encoded...)
		}
	}
}

// receiveOutcomes requires mutex.
func (replica *Replica) receiveOutcomes(message *raftpb.Message) {
	var id entryID
	for field := (wire.FieldReader{Remaining: wire.ViewAsString(message.Context)}); field.ReadNext() && len(replica.receivedOutcomes) < maxReceivedOutcomeCount; {
		switch field.Number {
		case fieldOutcomeTerm:
			id.Term = uint64(field.Integer)
		case fieldOutcomeIndex:
			id.Index = uint64(field.Integer)
		case fieldOutcomes:
			replica.receivedOutcomes = append(replica.receivedOutcomes, entryOutcomes{id, field.Bytes})
		}
	}
}

// takeOutcomes returns those of entry id, or "", and discards earlier ones. The caller holds mutex.
func (replica *Replica) takeOutcomes(id entryID) (outcomes string) {
	for ; len(replica.receivedOutcomes) > 0 && replica.receivedOutcomes[0].Index <= id.Index; replica.receivedOutcomes = replica.receivedOutcomes[1:] {
		if oldest := replica.receivedOutcomes[0]; oldest.entryID == id {
			outcomes = oldest.outcomes
			decidedEntries.Inc()
		}
	}
	return outcomes
}
