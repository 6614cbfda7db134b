package store

import (
	"github.com/leasefs/leasefs/internal/kvproto/wire"
	"github.com/leasefs/leasefs/internal/store/replica"
)

// readAndRecord executes a read with read, and records its client in the table of package readers. It follows the confirmation of leadership
// in term. A later term has another table, so a result that may contain its writes gives replica.ErrNotLeader.
func (current *server) readAndRecord(term uint64, operation *wire.Operation, buffer []byte, read func(*wire.Operation, []byte) ([]byte, error)) (_ []byte, err error) {
	for {
		mark := current.readers.GetMark()
		if buffer, err = read(operation, buffer[:0]); err != nil {
			return buffer, err
		} else if current.replica.GetStatus().Term != term {
			return buffer[:0], replica.ErrNotLeader
		} else if current.readers.RecordRead(operation, mark, buffer) {
			return buffer, nil
		}
	}
}

// getTrackingTerm returns term, or 0 while another replica may be a former leader that does not use readAndRecord.
func (current *server) getTrackingTerm(term uint64) uint64 {
	if current.trackingTerm.Load() != term {
		if !current.replica.DoAllMembersCheckReadTerm() {
			return 0
		}
		current.trackingTerm.Store(term)
	}
	return term
}
