package namespace

import (
	"context"

	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/txn"
)

// Files is the layer that has the data of files. A new name must not show less of it than was written before the call.
type Files interface {
	// StartPublication returns the state of one call, for all attempts of t.
	StartPublication(t *txn.Transaction) Publication
	// CheckFile returns once the writes to a file that preceded the call are published, or with completeness.ErrIncompleteFile.
	// With waitsForKernels, all kernels then have its size.
	CheckFile(ctx context.Context, number uint64, waitsForKernels bool) error
	// NewNotificationFilter returns the state of one CheckTree.
	NewNotificationFilter() NotificationFilter
}

// NotificationFilter selects the closed files of a tree whose size a kernel may lack.
type NotificationFilter interface {
	NeedsNotification(ctx context.Context, record *meta.Inode) bool
	// Err returns the failure of a read, after which the results have no meaning.
	Err() error
}

// Publication has the steps for a file that gets a new name, in their order. Each may end the attempt with kv.ErrConflict.
type Publication interface {
	// WaitForWriters covers this node's mapped pages, and the writes that other nodes have buffered.
	WaitForWriters(n *metacache.Inode, isRename bool) error
	// PublishBuffer publishes this node's buffered writes.
	PublishBuffer(n *metacache.Inode) error
	// WaitForSubscribers requires that the transaction has no ticket. It waits until all kernels have the size.
	WaitForSubscribers(n *metacache.Inode) error
	// RequirePublished follows the edit of record. It fails if the file is incomplete, or has a writer that the call has not awaited.
	RequirePublished(record *meta.Inode) error
	// WaitWithoutStall follows PublishBuffer in Reserve. It makes the waits that a stall policy has ended.
	WaitWithoutStall(n *metacache.Inode, getsNewName bool) error
}

// Config is the dependencies of a Namespace.
type Config struct {
	Table        *metacache.Table
	Cache        *metacache.Cache
	Transactions *txn.Manager
	Locks        *lock.Manager
}

// Namespace changes names for one incarnation. It is safe for concurrent use.
type Namespace struct {
	incarnation *membership.Incarnation
	files       Files
	config      Config
}

// New starts no goroutine.
func New(incarnation *membership.Incarnation, files Files, config Config) *Namespace {
	return &Namespace{incarnation, files, config}
}

// call is the state of one operation that outlasts its attempts.
type call struct {
	*txn.Transaction
	namespace *Namespace
	// publication is nil until getPublication.
	publication Publication
	// isReservation means that the call is Reserve, during which the kernel holds no lock.
	isReservation bool
	// checkedTrees has the results of CheckTree.
	checkedTrees map[uint64]error
}

func (ns *Namespace) run(ctx context.Context, plan func(*call) error) error {
	state := call{namespace: ns}
	return ns.config.Transactions.Run(ctx, func(t *txn.Transaction) error {
		state.Transaction = t
		return plan(&state)
	})
}

func (t *call) getPublication() Publication {
	if t.publication == nil {
		t.publication = t.namespace.files.StartPublication(t.Transaction)
	}
	return t.publication
}
