package state

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// batchOverheadBytes covers a record's revisions and its framing in a Pebble batch.
const batchOverheadBytes = 32

// checkpoint is a frozen state of the cache.
type checkpoint struct {
	version
	// isOldest means that no earlier version is in use.
	isOldest bool
	// firstGeneration is the lowest of the nodes that were written since the previous checkpoint.
	firstGeneration uint64
	epoch           uint32
	// modified are the records to write. batchBytes is their size in a Pebble batch.
	modified   []*record
	batchBytes int
	// tombstoneKeys has those in the written leaves, and deletedBytes is the cached size of the modified ones.
	tombstoneKeys []string
	deletedBytes  int
}

// collectChanges reads each record once, because most have left the processor's cache.
func (frozen *checkpoint) collectChanges(cleanRevision int64) {
	frozen.root.visitLeaves(frozen.isOldest, func(leaf *node) {
		if leaf.generation >= frozen.firstGeneration {
			prefetchRecords(leaf.records[:leaf.width])
			for _, item := range leaf.records[:leaf.width] {
				frozen.collectRecord(item, cleanRevision)
			}
		}
	})
}

func (frozen *checkpoint) collectRecord(item *record, cleanRevision int64) {
	if !item.exists() && item.getKey() != "" {
		frozen.tombstoneKeys = append(frozen.tombstoneKeys, item.getKey())
	}
	if item.modRevision <= cleanRevision {
		return
	}
	frozen.modified = append(frozen.modified, item)
	if frozen.batchBytes += len(item.getKey()) + len(item.getValue()) + batchOverheadBytes; !item.exists() {
		frozen.deletedBytes += item.estimateSize()
	}
}

// Bootstrap makes the state of a new cluster durable as log entry 1 of term 1.
func (engine *Engine) Bootstrap(clusterID uint64, members []Member) error {
	engine.mutex.Lock()
	engine.metadata.ClusterID = clusterID
	engine.mutex.Unlock()
	if err := engine.Apply([]Entry{{Index: 1, Term: 1, Members: members}}); err != nil {
		return err
	}
	_, err := engine.WriteCheckpoint(CheckpointHooks{})
	return err
}

// CheckpointHooks connect a checkpoint to its caller. Each may be nil.
type CheckpointHooks struct {
	// ReportDurable is called before the cache is shrunk.
	ReportDurable func()
	// HasTime reports whether shrinking the cache may still be slow, which spares Apply.
	HasTime func() bool
}

// WriteCheckpoint makes the applied state durable, shrinks the cache to its
// budget, and returns the index of the last durable entry. Apply and Read continue meanwhile.
func (engine *Engine) WriteCheckpoint(hooks CheckpointHooks) (uint64, error) {
	engine.checkpointMutex.Lock()
	defer engine.checkpointMutex.Unlock()
	err := engine.writeCheckpointLocked(hooks)
	return engine.checkpointIndex, err
}

// TakeTombstoneBytes estimates the memory that range deletions since its last call hold until a checkpoint. Unlike that
// of other writes, it is unrelated to the size of their log entries.
func (engine *Engine) TakeTombstoneBytes() int64 { return engine.tombstoneBytes.Swap(0) }

// IsCacheOverBudget reports whether WriteCheckpoint has to shrink the cache, which reads alone can fill.
func (engine *Engine) IsCacheOverBudget() bool {
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	return engine.exceedsBudget()
}

func (engine *Engine) exceedsBudget() bool {
	return engine.cache.recordBytes > engine.options.RecordCacheBytes
}

func (engine *Engine) writeCheckpointLocked(hooks CheckpointHooks) error {
	reportDurable := func() {
		if hooks.ReportDurable != nil {
			hooks.ReportDurable()
		}
	}
	engine.mutex.Lock()
	if failure := engine.failure; failure != nil || engine.metadata.Index == engine.checkpointIndex && !engine.exceedsBudget() {
		engine.mutex.Unlock()
		if failure == nil {
			reportDurable()
		}
		return failure
	}
	engine.discardSpeculations() // Their deletions left no tombstones for the keys that are about to be saved.
	index, cleanRevision := engine.metadata.Index, engine.cache.frozenRevision
	engine.publishView()
	held := engine.published.Load()
	held.Add(1)
	frozen := checkpoint{version: held.version, isOldest: len(engine.replacedViews) == 0, firstGeneration: engine.checkpointGeneration, epoch: engine.cache.epoch}
	metadata, err := engine.metadata.encode()
	engine.cache.frozenRevision, engine.checkpointGeneration = frozen.revision, engine.cache.generation
	engine.cache.epoch++
	engine.mutex.Unlock()

	frozen.collectChanges(cleanRevision)
	victimKeys, minimumEpoch := frozen.selectVictims(engine.options.RecordCacheBytes)
	held.release()
	if err == nil {
		err = frozen.writeRecords(engine.db, metadata)
		engine.db.updatePacing()
	}
	engine.mutex.Lock()
	if err != nil {
		engine.failure = err
	} else {
		engine.replaceDiskSnapshot(engine.db.takeSnapshot())
		engine.checkpointIndex = index
		engine.refreshView()
	}
	engine.mutex.Unlock()
	if err == nil {
		reportDurable()
		engine.evictKeys(victimKeys, frozen.revision, minimumEpoch, hooks.HasTime)
	}
	return err
}

// writeRecords durably writes metadata and the modified records, atomically.
func (frozen *checkpoint) writeRecords(db *database, metadata []byte) error {
	// A growing batch is copied without preemption, which delays every pause of the garbage collector.
	batch := db.NewBatchWithSize(len(metadata) + 1024 + frozen.batchBytes)
	err := batch.Set([]byte(metadataKey), metadata, nil)
	var key, value []byte
	for index, item := range frozen.modified {
		prefetchRecord(frozen.modified[min(index+prefetchDistance, len(frozen.modified)-1)])
		if key = appendDiskKey(key[:0], item.getKey()); item.exists() {
			value = appendDiskValue(value[:0], item)
			err = errors.Join(err, batch.Set(key, value, nil))
		} else {
			err = errors.Join(err, batch.Delete(key, nil))
		}
	}
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	return errors.Join(err, batch.Close(), db.Flush())
}
