// Package state is the store's replicated state machine: keys, leases, members and watch history.
//
// Writes go to an ordered in-memory cache. A checkpoint writes the modified records and the index
// of the last applied log entry to Pebble in one batch. The caller must keep the log entries after
// the last checkpoint, and apply them again after a restart.
package state

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/leasefs/leasefs/internal/kvproto/wire"
)

// eagerPublishCount is the number of Apply calls that publish a view after the last that a reader used.
// Without readers, as on a follower, no view is published and the tree is modified in place.
const eagerPublishCount = 4096

// maxAdmissionRate is how many misses of readers are loaded into the cache each second. Such a
// sample favors the keys that are read most.
const maxAdmissionRate = 100

// maxAdmissionFactor times its budget is the size of the cache from which readers add nothing until a checkpoint has
// shrunk it. That size is at least minAdmissionBytes.
const (
	maxAdmissionFactor = 2
	minAdmissionBytes  = 64 << 10
)

var errClosed = errors.New("state engine is closed")

// Options sizes an Engine.
type Options struct {
	Directory        string
	RecordCacheBytes int
	BlockCacheBytes  int64
	// HistoryBytes bounds the events kept for watches.
	HistoryBytes int
}

// engineMutex has two parts, so that one entry can be committed while the next is executed. Its methods take both.
type engineMutex struct{ cache, applied sync.Mutex }

func (mutex *engineMutex) Lock() {
	mutex.cache.Lock()
	mutex.applied.Lock()
}

// TryLock can wait for applied alone, which is never held for long.
func (mutex *engineMutex) TryLock() bool {
	if !mutex.cache.TryLock() {
		return false
	}
	mutex.applied.Lock()
	return true
}

func (mutex *engineMutex) Unlock() {
	mutex.applied.Unlock()
	mutex.cache.Unlock()
}

// Engine is the state machine.
//
// One goroutine at a time calls Apply, and one Speculate. Readers take no lock: they load the published view,
// which Apply replaces before it returns results or delivers events. A checkpoint holds mutex only
// to freeze the tree and to evict records in small groups. Lock order: checkpointMutex, mutex.cache,
// mutex.applied, then History.mutex or that of loads.
type Engine struct {
	History *History

	options    Options
	published  atomic.Pointer[view] // nil if no view of the current state was taken
	revision   atomic.Int64
	admissions *rate.Limiter
	loads      loadQueue
	misses     missHistory
	reads      readMonitor

	checkpointMutex sync.Mutex
	checkpointIndex uint64

	// Both parts of mutex guard changes of failure, of cache.disk.snapshot and of the set of leases.
	mutex   engineMutex
	db      *database // written under checkpointMutex too
	failure error     // set once the state must no longer be read or saved

	// mutex.cache guards these.
	writer
	// Checkpoints use only generations below checkpointGeneration.
	checkpointGeneration uint64
	parser               wire.Parser
	executor             executor
	warmer               warmer
	commands             []pendingCommand

	// mutex.applied guards these.
	metadata Metadata
	// applied is the version that metadata describes, if there is a published view or a speculation.
	applied        version
	speculations   []speculation
	spareEvents    []event
	eagerPublishes int
	// replacedViews may still have readers.
	replacedViews []*view
}

const databasePattern = "state-????????????????"

func formatDatabasePath(directory string, index uint64) string {
	return filepath.Join(directory, fmt.Sprintf("state-%016x", index))
}

// Open opens the newest database in options.Directory, or creates an empty one.
func Open(options Options) (*Engine, error) {
	entries, err := os.ReadDir(options.Directory)
	if err != nil {
		return nil, err
	}
	newest := formatDatabasePath(options.Directory, 0)
	for _, entry := range entries {
		if matched, _ := filepath.Match(databasePattern, entry.Name()); !matched {
			continue
		}
		if path := filepath.Join(options.Directory, entry.Name()); path > newest {
			if err := os.RemoveAll(newest); err != nil {
				return nil, err
			}
			newest = path
		}
	}
	engine := &Engine{options: options, History: newHistory(options.HistoryBytes), admissions: rate.NewLimiter(maxAdmissionRate, 1)}
	return engine, engine.switchDatabase(newest)
}

// RemoveDatabases deletes the state in directory, which no Engine may have open.
func RemoveDatabases(directory string) error {
	names, err := fs.Glob(os.DirFS(directory), databasePattern)
	for _, name := range names {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, name)))
	}
	return err
}

// switchDatabase replaces all state with the database in directory. The caller holds checkpointMutex.
func (engine *Engine) switchDatabase(directory string) error {
	db, err := openDatabase(directory, engine.options.BlockCacheBytes, &engine.reads)
	if err != nil {
		return err
	}
	metadata, err := readMetadata(db)
	if err != nil {
		return errors.Join(err, db.Close())
	}
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	engine.discardSpeculations()
	engine.replaceView(nil)
	engine.replaceDiskSnapshot(db.takeSnapshot())
	engine.db, engine.metadata, engine.checkpointIndex = db, metadata, metadata.Index
	engine.cache.resetTo(&record{})
	engine.cache.revision, engine.cache.frozenRevision = metadata.Revision, metadata.Revision
	engine.cache.loadRange("\x00", "\x00")
	engine.cache.setRecord(&record{gapKnown: true}) // no key lies between "" and "\x00"
	engine.revision.Store(metadata.Revision)
	engine.History.resetTo(metadata.Revision)
	return engine.cache.disk.err
}

// replaceDiskSnapshot makes the cache read from snapshot. The caller holds mutex, and replaces the view.
func (engine *Engine) replaceDiskSnapshot(snapshot *diskSnapshot) {
	disk := &engine.cache.disk
	disk.closeIterator()
	if disk.snapshot != nil {
		disk.snapshot.isReplaced.Store(true)
		engine.cache.insertRanges(engine.loads.takeRanges())
		disk.snapshot.release()
	}
	disk.snapshot = snapshot
}

// Close releases the database without a checkpoint. Apply must not be called afterwards.
func (engine *Engine) Close() error {
	engine.checkpointMutex.Lock()
	defer engine.checkpointMutex.Unlock()
	engine.mutex.Lock()
	db := engine.db
	engine.failure = errClosed
	engine.replaceView(nil)
	engine.replaceDiskSnapshot(nil)
	engine.mutex.Unlock()
	return db.closeAfterReaders()
}

// Read runs a request without writes on the applied state and appends its response to buffer.
func (engine *Engine) Read(operation *wire.Operation, buffer []byte) ([]byte, error) {
	return engine.readView(operation, buffer, false)
}

// TryRead is Read for a caller that must not block. It fails if the request needs Pebble or visits
// more than maxInlineVisits keys of ranges.
func (engine *Engine) TryRead(operation *wire.Operation, buffer []byte) ([]byte, error) {
	return engine.readView(operation, buffer, true)
}

func (engine *Engine) readView(operation *wire.Operation, buffer []byte, isInline bool) ([]byte, error) {
	current, err := engine.acquireView(!isInline)
	if err != nil {
		return buffer, err
	}
	defer current.release()
	disk := diskReader{snapshot: current.disk, isInline: isInline}
	reader := executor{Encoder: wire.Encoder{Buffer: buffer}, root: current.root, disk: &disk, revision: current.revision}
	err = reader.executeRequest(operation)
	disk.closeIterator()
	if disk.err != nil {
		return reader.Buffer, disk.err
	}
	if current.recordBytes > max(maxAdmissionFactor*engine.options.RecordCacheBytes, minAdmissionBytes) {
		return reader.Buffer, err
	}
	engine.admitRepeatedMisses(current, reader.missedRecords)
	if miss := reader.lastMiss; miss.start != "" && engine.admissions.Allow() {
		engine.admitRange(current, miss.start, miss.end)
	}
	return reader.Buffer, err
}

// GetRevision returns the revision of the applied state.
func (engine *Engine) GetRevision() int64 { return engine.revision.Load() }

// GetMetadata returns the applied metadata without its leases.
func (engine *Engine) GetMetadata() Metadata {
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	metadata := engine.metadata
	metadata.Members, metadata.Leases = slices.Clone(metadata.Members), nil
	return metadata
}

// Statistics describes an Engine for monitoring.
type Statistics struct {
	DiskBytes      uint64
	CacheMissCount uint64
}

// GetStatistics returns current statistics, or zeros after Close.
func (engine *Engine) GetStatistics() Statistics {
	engine.mutex.Lock()
	snapshot := engine.cache.disk.snapshot
	statistics := Statistics{CacheMissCount: engine.cache.missCount}
	isOpen := snapshot != nil && snapshot.tryAcquire()
	engine.mutex.Unlock()
	if !isOpen {
		return Statistics{}
	}
	defer snapshot.release()
	statistics.DiskBytes = snapshot.owner.Metrics().DiskSpaceUsage()
	return statistics
}
