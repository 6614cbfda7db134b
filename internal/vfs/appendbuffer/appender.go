// Package appendbuffer buffers and publishes this node's appends to files in shared append mode; see package appendlog.
//
// # Lock order
//
//  1. Buffer.passes and then Buffer.publishing, which are held across commits and the wait for the exclusive lock.
//  2. The release of the inode's lock, and the metacache.Inode.Mutex.
//  3. Buffer.mutex.
//  4. The mutexes that Files.ReportLostWrites takes, and those of a reservation and a completeness.File.
package appendbuffer

import (
	"context"
	"sync/atomic"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/vfs/appendlog"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/monotonic"
	"github.com/leasefs/leasefs/internal/vfs/subscription"
	"github.com/leasefs/leasefs/internal/vfs/txn"
	"github.com/leasefs/leasefs/internal/vfs/writeback"
	"github.com/leasefs/leasefs/internal/wait"
)

// Files has the handles, the locks and the ordinary buffer of each file.
type Files interface {
	// LockForAppend returns with the inode's Mutex and the exclusive lock held. With mayShare, it can return appendlog.ErrSharedAppend.
	LockForAppend(ctx context.Context, n *metacache.Inode, length int, mayShare bool) error
	// AppendUnderLock follows LockForAppend. It succeeds once data is in the inode's buffer, even if that is retained.
	AppendUnderLock(ctx context.Context, n *metacache.Inode, data []byte, reservation *alloc.Reservation) error
	// MayRetain reports whether appends are kept after their publication has failed with err.
	MayRetain(n *metacache.Inode, err error) bool
	// ReportLostWrites marks the file and fails its writers. StoreLoss commits that mark, if any.
	ReportLostWrites(n *metacache.Inode, cause error)
	StoreLoss(ctx context.Context, n *metacache.Inode)
	// GetAttributesWithoutAppends omits the buffered appends.
	GetAttributesWithoutAppends(ctx context.Context, n *metacache.Inode) (metacache.Attributes, error)
}

// Config is the dependencies and limits of an Appender.
type Config struct {
	Table         *metacache.Table
	Cache         *metacache.Cache
	Transactions  *txn.Manager
	Subscriptions *subscription.Manager
	Log           *appendlog.Log
	Storage       *writeback.Storage
	Allocator     *alloc.Allocator
	Clock         *monotonic.Clock
	Tasks         *wait.Pool
	// DirtyBytes is the memory in all write buffers of the node.
	DirtyBytes    *atomic.Int64
	MaxDirtyBytes int64
}

// Appender appends for one incarnation. It is safe for concurrent use.
type Appender struct {
	incarnation    *membership.Incarnation
	files          Files
	config         Config
	appendSequence atomic.Uint64
}

// NewAppender starts no goroutine.
func NewAppender(incarnation *membership.Incarnation, files Files, config Config) *Appender {
	return &Appender{incarnation: incarnation, files: files, config: config}
}
