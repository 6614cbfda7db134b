package txn

import (
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/monotonic"
)

// Revision is a position in the order of commits. It allows no arithmetic, because revisions need not be consecutive.
// The zero value precedes every commit.
type Revision struct{ value int64 }

// GetRecordRevision returns the revision that wrote record.
func GetRecordRevision(record *meta.Inode) Revision { return Revision{record.Revision} }

// IsZero reports whether r stands for no commit.
func (r Revision) IsZero() bool { return r.value == 0 }

// Precedes reports whether r is before other. Both must be revisions of keys of one inode.
func (r Revision) Precedes(other Revision) bool { return r.value < other.value }

// GetStoreRevision returns r for a comparison with a key's kv.Pair.ModRevision.
func (r Revision) GetStoreRevision() int64 { return r.value }

// RequireUnchanged adds the condition that key was last written at r.
func (r Revision) RequireUnchanged(operation *kv.Operation, key string) {
	operation.RequireRevision(key, r.value)
}

// AskForFormerHolders is kv.Operation.AskForFormerHolders for the leases on the versions of an inode from r on.
func (r Revision) AskForFormerHolders(operation *kv.Operation, inode uint64) {
	operation.AskForFormerHolders(inode, r.value)
}

// Watermark is the latest of the revisions that it was given. It is safe for concurrent use.
type Watermark struct{ value atomic.Int64 }

// Load returns the zero Revision if there was none.
func (w *Watermark) Load() Revision { return Revision{w.value.Load()} }

// RaiseTo has no effect if revision precedes the watermark.
func (w *Watermark) RaiseTo(revision Revision) { monotonic.RaiseTo(&w.value, revision.value) }
