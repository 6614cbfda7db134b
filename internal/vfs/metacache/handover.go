package metacache

import (
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// RecordState is a version of an inode in the stored format, for another process. The zero value is none.
type RecordState struct {
	Value    []byte
	Revision int64
}

// ExportRecord accepts nil.
func ExportRecord(record *meta.Inode) RecordState {
	if record == nil {
		return RecordState{}
	}
	return RecordState{Value: record.Encode(), Revision: record.Revision}
}

// Decode returns nil unless r has a valid record.
func (r RecordState) Decode(number uint64) *meta.Inode {
	record, _ := meta.DecodeInode(kv.Pair{Key: meta.ClassInode.Key(number), Value: r.Value, ModRevision: r.Revision}) // Callers accept nil.
	return record
}
