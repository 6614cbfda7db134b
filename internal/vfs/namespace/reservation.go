package namespace

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
)

// scopeLifetime is the wait after which Reserve resolves its scope a second time.
const scopeLifetime = 250 * time.Millisecond

// Scope identifies the inodes that a change edits: Inode if that is not 0, and otherwise those that
// Source and Target lead to. For a removal the two names are equal.
type Scope struct {
	Inode          uint64
	Source, Target metacache.NameKey
	// KeepsTarget means that the inode under Target, if any, gets a new name too.
	KeepsTarget bool
}

// Reserve waits for the locks that a change of scope has to recall. It holds no ticket for the change, which
// may first need a kernel lock of a call that waits for that ticket. See lock.Manager.Reserve.
// The change repeats every check, because it may belong to a later call.
func (ns *Namespace) Reserve(ctx context.Context, scope Scope) error {
	t := &call{Transaction: ns.config.Transactions.StartInspection(ctx), namespace: ns, isReservation: true}
	for isRepeated := false; ; {
		start := ns.incarnation.Now()
		err := t.reserveScope(scope)
		if t.ReleaseReferences(); err == nil && (ns.incarnation.Now()-start < scopeLifetime || isRepeated) {
			return nil
		} else if err == nil {
			isRepeated = true
		} else if !errors.Is(err, kv.ErrConflict) {
			return err
		}
	}
}

func (t *call) reserveScope(scope Scope) error {
	inodes, err := t.listLocks(scope)
	if err != nil || len(inodes) == 0 {
		return err
	}
	published := inodes[:1]
	if scope.KeepsTarget && len(inodes) > 1 && inodes[1].GetRecord() != nil { // A lock has no record.
		published = inodes[:2]
	} else if scope.Inode == 0 && scope.Source == scope.Target {
		published = nil
	}
	for _, n := range published {
		if err := t.publishForReservation(n, scope); errors.Is(err, completeness.ErrIncompleteFile) {
			return nil // The rename reports it.
		} else if err != nil {
			return err
		}
	}
	var reservations errgroup.Group
	for _, n := range inodes {
		reserve := t.namespace.config.Locks.Reserve
		if n == inodes[0] && scope.keepsContent(n.GetRecord()) { // A removal lists its victim twice.
			reserve = t.namespace.config.Locks.ReserveKeepingContent
		}
		reservations.Go(func() error { return reserve(t.Context(), n.GetNumber()) })
	}
	return reservations.Wait()
}

// keepsContent reports whether the change is a link, or removes one of several names of source.
func (s Scope) keepsContent(source *meta.Inode) bool {
	if s.Inode != 0 {
		return s.Target.Name != ""
	}
	return s.Source == s.Target && source.Links > 1
}

// publishForReservation publishes n, or the files below it. If it gets a new name, that ends the wait of WaitUntilStall.
func (t *call) publishForReservation(n *metacache.Inode, scope Scope) error {
	if scope.Inode == 0 && n.GetRecord().IsDirectory() {
		return t.requireCompleteTree(n.GetNumber())
	} else if err := t.getPublication().PublishBuffer(n); err != nil {
		return err
	}
	return t.getPublication().WaitWithoutStall(n, scope.Target.Name != "")
}

// listLocks returns the inodes of scope, starting with the source, the children locks that can cover them,
// and the time leases of the directories that change.
func (t *call) listLocks(scope Scope) ([]*metacache.Inode, error) {
	inodes, err := t.listInodes(scope)
	for _, n := range inodes {
		v, err := t.namespace.config.Table.ReadView(t.Context(), n, 0, 0)
		if metacache.IsGone(err) && scope.Inode == 0 {
			return nil, kv.ErrConflict
		} else if err != nil {
			return nil, err
		} else if v.Record.Name != "" {
			inodes = append(inodes, t.Acquire(meta.GetChildrenLock(v.Record.Parent)))
		}
	}
	for _, directory := range []uint64{scope.Source.Parent, scope.Target.Parent} {
		if directory != 0 && len(inodes) > 0 {
			inodes = append(inodes, t.Acquire(meta.GetTimeLease(directory)))
		}
	}
	return inodes, err
}

func (t *call) listInodes(scope Scope) ([]*metacache.Inode, error) {
	if scope.Inode != 0 {
		return []*metacache.Inode{t.Acquire(scope.Inode)}, nil
	}
	bindings, err := t.Resolve(metacache.NameKey{Parent: scope.Source.Parent, Name: scope.Source.Name}, metacache.NameKey{Parent: scope.Target.Parent, Name: scope.Target.Name})
	if err != nil || bindings[0].Inode == nil {
		return nil, err
	} else if bindings[1].Inode == nil {
		return []*metacache.Inode{bindings[0].Inode}, nil
	}
	return []*metacache.Inode{bindings[0].Inode, bindings[1].Inode}, nil
}
