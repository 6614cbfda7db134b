package meta

import (
	"iter"
	"math"
	"slices"

	"github.com/leasefs/leasefs/internal/kv"
)

// LostWritesXattr is the extended attribute whose removal clears LostWrites. It is neither stored nor listed.
const LostWritesXattr = "user.leasefs.lost_writes"

// LossState tells whether a file lacks writes that were acknowledged to a program.
type LossState uint8

// The states of LostWrites.
const (
	NoLoss LossState = iota
	// PossibleLoss means that an incarnation was revoked with the exclusive lock, and has not reported on its buffer,
	// or that it has stopped while a program had the file open as an unsynced output.
	PossibleLoss
	// ConfirmedLoss means that a node has discarded buffered writes.
	ConfirmedLoss
	// UnreportedLoss is a ConfirmedLoss that has failed no write, and no writer's fsync, yet.
	UnreportedLoss
	// FencedLoss means that a node has discarded buffered writes because it lost its lease.
	FencedLoss
)

// lossOrder is the order in which states replace each other.
var lossOrder = []LossState{NoLoss, PossibleLoss, FencedLoss, ConfirmedLoss, UnreportedLoss}

// LostWrites marks a file whose content may be incomplete. The zero value is no mark.
type LostWrites struct {
	State LossState
	// Writer is the incarnation that buffered the writes, or 0 if there were several.
	Writer uint64
}

// resumedLossFlag is ignored. Earlier builds added it to the stored state once the file had been written again.
const resumedLossFlag = math.MaxUint8 + 1

// Add combines the mark with a loss by writer.
func (l *LostWrites) Add(state LossState, writer uint64) {
	if l.State != NoLoss && l.Writer != writer {
		writer = 0
	}
	if slices.Index(lossOrder, state) < slices.Index(lossOrder, l.State) {
		state = l.State
	}
	*l = LostWrites{State: state, Writer: writer}
}

// RemoveRevokedWriter turns the exclusive lock, if any, into a mark, unless its holder had nothing to lose. The caller
// knows that the holder is revoked.
func (i *Inode) RemoveRevokedWriter(volume *Volume) {
	if i.Writer != 0 && (!i.WriterIsClean || i.WriterHasPages || slices.Contains(volume.RecoveredIncarnations, i.Writer)) {
		i.LostWrites.Add(PossibleLoss, i.Writer)
	}
	i.Writer, i.WriterIsClean = 0, false
}

// AddIncarnations returns the sorted union of incarnations and the first number of each key.
func AddIncarnations(incarnations []uint64, keys iter.Seq2[kv.Pair, error]) ([]uint64, error) {
	union := slices.Clone(incarnations)
	for pair, err := range keys {
		if err != nil {
			return nil, err
		}
		union = append(union, GetKeyNumber(pair.Key, 0))
	}
	slices.Sort(union)
	return slices.Compact(union), nil
}

// writeLostWrites ends an inode's value. It writes nothing for a file without a mark.
func (e *encoder) writeLostWrites(mark LostWrites) {
	if mark != (LostWrites{}) {
		e.writeUint(uint64(mark.State))
		e.writeUint(mark.Writer)
	}
}

func (d *decoder) readLostWrites() (mark LostWrites) {
	if len(d.data) > 0 {
		state := d.readBounded(resumedLossFlag | math.MaxUint8)
		mark = LostWrites{State: LossState(state &^ resumedLossFlag), Writer: d.readUint()}
		d.require(mark != LostWrites{})
	}
	return mark
}

// ClassAppender has an empty key for an inode and incarnation, while that incarnation may buffer shared appends.
const ClassAppender Class = "w"

// ClassOpenWriter has an empty key for an inode and incarnation, from the release of the exclusive lock until the close
// of the descriptors that have changed, created or truncated the file. A crash then loses nothing, but a recovery can discard later writes.
const ClassOpenWriter Class = "v"
