package replica

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"golang.org/x/sys/unix"
)

const (
	// maxCatchUpBytes bounds the log in memory for a follower whose entries are no longer on disk.
	maxCatchUpBytes = 768 << 20
	// scanEntryCount bounds one read of the in-memory log, which holds its lock.
	scanEntryCount     = 512
	entryOverheadBytes = 160
	// retainedDiskFactor times Config.RetainedLogBytes may stay on disk for a replica that is down. By default that is three minutes at
	// 15,000 files/s, which take about as long to apply as a snapshot of 40 million files.
	retainedDiskFactor = 96
)

// retentionState lets every replica keep the log for one that is down, because any of them may lead when that returns.
type retentionState struct {
	// commonIndex is the last entry that a leader knew to be stored by all members. RejectHint of a heartbeat carries it. It decides only
	// what stays on disk: after a wrong value, a follower gets a snapshot.
	commonIndex uint64
}

// advanceCommonIndex returns commonIndex, which only a leader advances. The caller holds mutex.
func (replica *Replica) advanceCommonIndex() uint64 {
	if !replica.isLeader() {
		return replica.commonIndex
	}
	index := replica.hardState.Commit
	replica.raw.WithProgress(func(_ uint64, _ raft.ProgressType, progress tracker.Progress) { index = min(index, progress.Match) })
	replica.commonIndex = max(replica.commonIndex, index)
	return replica.commonIndex
}

// trimLog drops the entries up to checkpointIndex that no follower needs, except Config.RetainedLogBytes in memory.
// Those that a follower needs stay on disk, within a lower limit if it is down.
func (replica *Replica) trimLog(checkpointIndex uint64) error {
	neededIndex, commonIndex := uint64(math.MaxUint64), uint64(math.MaxUint64)
	replica.driveRaft(func() {
		checkpointIndex = min(checkpointIndex, replica.raw.BasicStatus().Applied)
		neededIndex, commonIndex = replica.findNeededIndex(), replica.advanceCommonIndex()
	})
	diskIndex, memoryNeededIndex := checkpointIndex, uint64(math.MaxUint64)
	if neededIndex+1 < replica.log.GetReleasedIndex() && neededIndex < checkpointIndex {
		memoryNeededIndex = neededIndex
	} else if neededIndex < checkpointIndex {
		if err := replica.checkRetention(neededIndex, math.MaxUint64); err != nil {
			slog.Warn("a follower is too slow to catch up from the log, and gets a snapshot", "error", err)
		} else {
			diskIndex = neededIndex
		}
	}
	if maxBytes := retainedDiskFactor * uint64(replica.config.RetainedLogBytes); maxBytes > 0 && commonIndex < diskIndex && commonIndex+1 >= replica.log.GetReleasedIndex() {
		if err := replica.checkRetention(commonIndex, maxBytes); err != nil {
			slog.Warn("a replica has been down or behind for too long to catch up from this one's log", "error", err)
		} else {
			diskIndex = commonIndex
		}
	}
	replica.log.Release(diskIndex)
	memoryIndex, err := replica.findMemoryLimit(checkpointIndex, memoryNeededIndex)
	if err == nil {
		err = replica.storage.Compact(memoryIndex, diskIndex)
	}
	if errors.Is(err, raft.ErrCompacted) {
		return nil // A snapshot has replaced the log.
	}
	return err
}

// findNeededIndex returns the index after which the slowest responsive follower needs the log. One that is catching
// up may be silent for longer, as while it installs a snapshot. The caller holds mutex.
func (replica *Replica) findNeededIndex() uint64 {
	neededIndex, firstIndexInMemory := uint64(math.MaxUint64), replica.storage.GetFirstIndexInMemory()
	replica.raw.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		index := max(progress.Match, progress.PendingSnapshot, replica.sentSnapshotIndex[id])
		isCatchingUp := progress.State == tracker.StateSnapshot || (index+1 < firstIndexInMemory && index+1 >= replica.log.GetReleasedIndex())
		if replica.isResponsive(id) || (isCatchingUp && replica.hasAnsweredWithin(id, transferTimeout)) {
			neededIndex = min(neededIndex, index)
		}
	})
	return neededIndex
}

// checkRetention fails if the log after index exceeds maxBytes, or should not stay on disk. A follower that lags by twice the size of the state
// takes entries more slowly than they arrive. The log also leaves as much space free as it takes.
func (replica *Replica) checkRetention(index, maxBytes uint64) error {
	var usage unix.Statfs_t
	if err := unix.Statfs(replica.config.State.Directory, &usage); err != nil {
		return err
	}
	logBytes, stateBytes, freeBytes := replica.log.CountBytesFrom(index), replica.Engine.GetStatistics().DiskBytes, usage.Bavail*uint64(usage.Bsize)
	if logBytes > min(2*stateBytes+maxCatchUpBytes, freeBytes, maxBytes) {
		return fmt.Errorf("it needs %d bytes of the log, the state has %d bytes, and %d bytes are free", logBytes, stateBytes, freeBytes)
	}
	return nil
}

func (replica *Replica) readLog(index uint64, isCommitted func(index, term uint64) bool) ([]*raftpb.Entry, error) {
	entries, err := replica.log.ReadEntries(index, isCommitted)
	entriesRead.Add(float64(len(entries)))
	slog.Debug("log read for a follower", "index", index, "entry_count", len(entries))
	return entries, err
}

// findMemoryLimit returns the last index up to checkpointIndex that can leave memory, or 0.
func (replica *Replica) findMemoryLimit(checkpointIndex, neededIndex uint64) (uint64, error) {
	firstIndex := replica.storage.GetFirstIndexInMemory()
	if lastIndex, _ := replica.storage.LastIndex(); checkpointIndex > lastIndex {
		return 0, raft.ErrCompacted
	}
	for end, retainedBytes := checkpointIndex+1, 0; end > firstIndex; end -= min(end, scanEntryCount) {
		entries, err := replica.storage.MemoryStorage.Entries(max(end-min(end, scanEntryCount), firstIndex), end, math.MaxUint64)
		if err != nil {
			return 0, err
		}
		for _, entry := range slices.Backward(entries) {
			retainedBytes += len(entry.Data) + entryOverheadBytes
			if retainedBytes > maxCatchUpBytes || retainedBytes > replica.config.RetainedLogBytes && entry.GetIndex() <= neededIndex {
				return entry.GetIndex(), nil
			}
		}
	}
	return 0, nil
}
