// Package appendlog implements the keys of files in shared append mode.
//
// When several nodes append to one file, it enters shared append mode. Each node writes its records to its own area and commits an
// append key; the revisions give the order. One node compacts the appends into ordinary chunks in the background.
//
// A truncation waits until other nodes have published their buffered appends.
//
// Its only mutex is a leaf. A compaction holds no inode's Mutex, because the record's revision admits one at a time.
package appendlog

import (
	"context"
	"errors"
	"sync"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/quota"
	"github.com/leasefs/leasefs/internal/vfs/filereader"
	"github.com/leasefs/leasefs/internal/vfs/metacache"
	"github.com/leasefs/leasefs/internal/vfs/txn"
	"github.com/leasefs/leasefs/internal/vfs/writeback"
)

// Config is the dependencies of a Log.
type Config struct {
	Table        *metacache.Table
	Transactions *txn.Manager
	Reader       *filereader.Reader
	Storage      *writeback.Storage
	Horizon      *alloc.Horizon
	Quotas       *quota.Tracker
	// RequestRenewals asks each of appenders to renew its meta.ClassAppender key of inode now.
	RequestRenewals func(ctx context.Context, inode uint64, appenders []uint64) error
}

// Log serves one incarnation. It is safe for concurrent use.
type Log struct {
	incarnation *membership.Incarnation
	config      Config

	mutex sync.Mutex
	// compactions has the generation of each file's latest background compaction, which tells an earlier one to end.
	compactions     map[*metacache.Inode]uint64
	compactionCount uint64
}

// New starts no goroutine.
func New(incarnation *membership.Incarnation, config Config) *Log {
	return &Log{incarnation: incarnation, config: config, compactions: map[*metacache.Inode]uint64{}}
}

func (l *Log) addCompaction(n *metacache.Inode) (generation uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.compactionCount++
	l.compactions[n] = l.compactionCount
	return l.compactionCount
}

func (l *Log) isLatestCompaction(n *metacache.Inode, generation uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.compactions[n] == generation
}

func (l *Log) removeCompaction(n *metacache.Inode, generation uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.compactions[n] == generation {
		delete(l.compactions, n)
	}
}

// A shared append has no offset until it commits, so a larger file takes appends only under the lock,
// where they fail with EFBIG. Shared appends add no holes, so crossing the margin takes 2 EiB of data.
const maxSharedAppendSize = meta.MaxFileSize / 2

// ErrSharedAppend reports that a file takes appends without a lock.
var ErrSharedAppend = errors.New("the file is in shared append mode")

// IsTooLargeToShare accepts a nil record.
func IsTooLargeToShare(record *meta.Inode) bool {
	return record != nil && record.Size > maxSharedAppendSize
}
