package txn

import (
	"context"
	"errors"
	"sync"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/quota"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/monotonic"
	"github.com/leasefs/leasefs/internal/vfs/reclaim"
)

// ErrLostWrites fails a call that builds on buffered writes which could not be published. Run does not repeat such an attempt.
var ErrLostWrites = errors.New("the file's buffered writes were lost")

// Change describes what a commit does to one inode.
type Change struct {
	Inode *metacache.Inode
	// AffectsKernels means that the size or the permissions change.
	AffectsKernels bool
	// IsSharedAppend means that the commit only adds an append record.
	IsSharedAppend bool
	// EndsUnlocked means that this node holds no lock on the inode afterwards. It requires the inode's mutex.
	EndsUnlocked bool
	// Broadcast is 0 unless other members must pass the change to their kernels.
	Broadcast meta.BroadcastKind
	// IsBroadcastExclusive gives the key of Broadcast the value meta.ExclusiveBroadcast.
	IsBroadcastExclusive bool
}

// Files is the layer that buffers file data and notifies other nodes. An attempt calls the first six methods in this order,
// under the Mutex of each edited inode.
type Files interface {
	// PublishBeforeEdit publishes the buffered writes of n. The edit of a Victim does not depend on their publication.
	PublishBeforeEdit(ctx context.Context, n *metacache.Inode, isVictim bool) error
	// StartEdit adds the state of the file's writers to next, which is a copy of the current record.
	StartEdit(n *metacache.Inode, next *meta.Inode) completeness.Receipt
	// DescribeChange precedes the encoding of next, in which it sets the fields that depend on the previous version.
	DescribeChange(n *metacache.Inode, next *meta.Inode, promisesVisibility bool) Change
	// CommitChanges passes operation to Manager.Commit, with the subscriptions and notifications that changes require.
	CommitChanges(operation *kv.Operation, changes ...Change) (Revision, error)
	// NoteVersion follows the commit, before record is remembered. Its Revision is still that of the previous version.
	NoteVersion(change Change, record *meta.Inode)
	// FinishEdit follows once record is remembered.
	FinishEdit(n *metacache.Inode, record *meta.Inode, receipt completeness.Receipt, isVictim bool)

	// CommitPublication is CommitChanges and NoteVersion for CommitRecord.
	CommitPublication(operation *kv.Operation, change Change, next *meta.Inode) (Revision, error)
	// EndSharedAppend runs between two attempts, and returns once all appends to n are compacted. Before a wait for contended
	// blocks it calls releaseTickets, and can then return kv.ErrConflict. If that is nil, it returns alloc.ErrContended instead.
	EndSharedAppend(ctx context.Context, n *metacache.Inode, releaseTickets func()) error
}

// Config is the dependencies of a Manager.
type Config struct {
	Table     *metacache.Table
	Cache     *metacache.Cache
	Clock     *monotonic.Clock
	Locks     *lock.Manager
	Quotas    *quota.Tracker
	Reclaimer *reclaim.Reclaimer
	Horizon   *alloc.Horizon
}

// Manager commits the changes of one incarnation. It is safe for concurrent use.
type Manager struct {
	incarnation *membership.Incarnation
	files       Files
	config      Config

	mutex sync.Mutex
	// ticketWaits has the inodes with a positive count.
	ticketWaits map[uint64]ticketWait
}

// NewManager starts no goroutine.
func NewManager(incarnation *membership.Incarnation, files Files, config Config) *Manager {
	return &Manager{incarnation: incarnation, files: files, config: config, ticketWaits: map[uint64]ticketWait{}}
}

// IsOtherMember reports whether id, which may be 0, is another incarnation that is not known to be revoked.
func (m *Manager) IsOtherMember(id uint64) bool {
	return id != 0 && id != m.incarnation.ID && !m.incarnation.IsKnownRevoked(id)
}
