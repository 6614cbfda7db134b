package namespace

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// The rename of a directory gives every file below it a new path, so it publishes them and fails if one is marked. No
// index has the files with a writer, so it reads the tree's entries. A file or directory that moves meanwhile can be
// missed, but its own rename has checked it.

const (
	// The first read of a directory is small, so that many share a request.
	firstPageEntries, laterPageEntries = 64, 2048
	entriesPerTreeRead                 = 4096
	treeCheckConcurrency               = 64
)

// CheckedTrees has the results of CheckTree for one system call, which can span a Reserve and a Rename. The zero value is empty.
type CheckedTrees struct {
	// namespace has made results, which a later incarnation does not use.
	namespace *Namespace
	results   map[uint64]error
}

// IsEmpty reports whether no tree has been checked.
func (c *CheckedTrees) IsEmpty() bool { return len(c.results) == 0 }

type checkedTreesKey struct{}

// WithCheckedTrees returns a context whose calls use and extend trees. They must not run concurrently.
func WithCheckedTrees(ctx context.Context, trees *CheckedTrees) context.Context {
	return context.WithValue(ctx, checkedTreesKey{}, trees)
}

func (t *call) getCheckedTrees() map[uint64]error {
	if t.checkedTrees != nil {
		return t.checkedTrees
	}
	t.checkedTrees = map[uint64]error{}
	if shared, isShared := t.Context().Value(checkedTreesKey{}).(*CheckedTrees); isShared && shared.namespace == t.namespace {
		t.checkedTrees = shared.results
	} else if isShared {
		*shared = CheckedTrees{t.namespace, t.checkedTrees}
	}
	return t.checkedTrees
}

// requireCompleteTree precedes the edit of a directory that gets a new name. It reads each tree once in a call, and
// leaves a long check to Reserve if the stall policy allows that.
func (t *call) requireCompleteTree(directory uint64) error {
	for !hook.IsSet(hook.SkipLostWritesCheck) {
		if result, isChecked := t.getCheckedTrees()[directory]; isChecked && (result == nil || t.IsFresh()) {
			return result
		} else if isChecked {
			return kv.ErrConflict
		}
		t.ReleaseTickets()
		timeout, err := t.CheckStall()
		if err != nil {
			return err
		}
		ctx, cancel := t.Context(), func() {}
		if timeout > 0 {
			ctx, cancel = context.WithTimeout(ctx, timeout)
		}
		err = t.namespace.CheckTree(ctx, directory, timeout > 0 || t.isReservation) // See WaitUntilStall.
		isStalled := ctx.Err() != nil && t.Context().Err() == nil
		if cancel(); err == nil || errors.Is(err, completeness.ErrIncompleteFile) {
			t.checkedTrees[directory] = err
		} else if !isStalled {
			return err
		}
	}
	return nil
}

// CheckTree returns once the writes that preceded the call are published for all files below directory, or with
// ErrIncompleteFile. With waitsForKernels, all kernels then have their sizes.
func (ns *Namespace) CheckTree(ctx context.Context, directory uint64, waitsForKernels bool) error {
	files, ctx := errgroup.WithContext(ctx)
	files.SetLimit(treeCheckConcurrency)
	scan := treeScan{client: ns.incarnation.Client, hasWriterKey: map[uint64]bool{}, checkFile: func(number uint64) {
		files.Go(func() error { return ns.files.CheckFile(ctx, number, waitsForKernels) })
	}}
	subscribed := ns.files.NewNotificationFilter()
	scan.needsNotification = func(record *meta.Inode) bool { return waitsForKernels && subscribed.NeedsNotification(ctx, record) }
	scanErr := scan.readTree(ctx, directory)
	return cmp.Or(files.Wait(), scanErr, subscribed.Err())
}

// treeScan calls checkFile for each file with a writer, an appender or a mark, or that needsNotification. It leaves corrupt records to fsck.
type treeScan struct {
	client            *kv.Client
	checkFile         func(number uint64)
	needsNotification func(*meta.Inode) bool
	// hasWriterKey has the files with a meta.ClassAppender key at keyRevision.
	hasWriterKey map[uint64]bool
	keyRevision  int64
	// pending is a stack of the queries that are not yet sent.
	pending []kv.Query
}

func (c *treeScan) addDirectory(number uint64) {
	c.pending = append(c.pending, kv.Query{Span: meta.ClassEntry.GetSpan(number), Limit: firstPageEntries})
}

func (c *treeScan) readTree(ctx context.Context, root uint64) error {
	c.pending = []kv.Query{kv.List(meta.ClassAppender.Key())}
	for c.addDirectory(root); len(c.pending) > 0; {
		queries := c.takeQueries()
		snapshot, err := c.client.ReadAlone(ctx, queries...)
		if err != nil {
			return err
		}
		c.keyRevision = cmp.Or(c.keyRevision, snapshot.Revision)
		for index, result := range snapshot.Results {
			if result.More {
				c.pending = append(c.pending, kv.Query{Span: queries[index].Span.After(result.Pairs[len(result.Pairs)-1].Key), Limit: laterPageEntries})
			}
			for _, pair := range result.Pairs {
				c.visitPair(pair)
			}
		}
	}
	return nil
}

func (c *treeScan) takeQueries() []kv.Query {
	first := len(c.pending)
	for entryCount := 0; first > 0 && entryCount < entriesPerTreeRead && len(c.pending)-first < kv.MaxWidth; entryCount += c.pending[first].Limit {
		first--
	}
	queries := slices.Clone(c.pending[first:])
	c.pending = c.pending[:first]
	return queries
}

func (c *treeScan) visitPair(pair kv.Pair) {
	var record *meta.Inode
	switch meta.Class(pair.Key[:1]) {
	case meta.ClassAppender:
		c.hasWriterKey[meta.GetKeyNumber(pair.Key, 0)] = true
	case meta.ClassInode:
		record, _ = meta.DecodeInode(pair)
	default:
		entry, _ := meta.DecodeEntry(pair)
		if record = entry.Inode; entry.Type == syscall.S_IFDIR {
			c.addDirectory(entry.Number)
		} else if entry.Type == syscall.S_IFREG && record == nil {
			c.pending = append(c.pending, kv.Get(meta.ClassInode.Key(entry.Number)))
		}
	}
	if record == nil || record.GetType() != syscall.S_IFREG {
		return
	} else if completeness.MayBeIncomplete(record) || c.hasWriterKey[record.Number] || record.Revision > c.keyRevision || c.needsNotification(record) {
		c.checkFile(record.Number)
	}
}
