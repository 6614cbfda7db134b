package scenario

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/memstore"
)

var keyPrefix = kv.GetVolumePrefix("")

// monitor checks the invariants that are visible at the store and the disk, at the instant of each
// commit and write.
type monitor struct {
	mutex    sync.Mutex
	isMember map[uint64]bool
	isAlive  map[uint64]bool
	// skipChangeCounts counts the starts and ends of each incarnation's skips, so it is odd during one.
	skipChangeCounts map[uint64]int
	areaOwners       map[uint64]meta.AreaOwner
	// inodesByUID finds the inode of a create with an unknown outcome. Each create has its own UID.
	inodesByUID map[uint32]uint64
	directories directoryMonitor
	heldLocks   []*heldLock
}

func (s *simulation) startMonitor() {
	s.isMember, s.isAlive = map[uint64]bool{}, map[uint64]bool{}
	s.skipChangeCounts = map[uint64]int{}
	s.areaOwners, s.inodesByUID = map[uint64]meta.AreaOwner{}, map[uint32]uint64{}
	s.store.OnCommit, s.disk.OnWrite = s.checkCommit, s.checkDiskWrite
	s.store.OnInvalidRequest = func(err error) { s.failf("etcd would reject a transaction: %v", err) }
}

func decodePair(stored *mvccpb.KeyValue) kv.Pair {
	return kv.Pair{Key: string(stored.Key[len(keyPrefix):]), Value: stored.Value, ModRevision: stored.ModRevision}
}

func (s *simulation) listKeys(class meta.Class) []*mvccpb.KeyValue {
	return s.store.List(keyPrefix + class.Key())
}

func (s *simulation) checkCommit(revision int64, changes []memstore.Change) {
	s.logf("  revision %d:%s", revision, changeList(changes))
	s.monitor.mutex.Lock()
	defer s.monitor.mutex.Unlock()
	s.pauses.isSuspended = true
	defer func() { s.pauses.isSuspended = false }()
	s.checkDirectoryTimes(revision, changes)
	for _, change := range changes {
		pair := decodePair(change.KeyValue)
		if !change.IsDelete {
			s.requireNoError(s.volume.CheckRecord(pair), "committed record")
		}
		switch number := meta.GetKeyNumber(pair.Key, 0); meta.Class(pair.Key[:1]) {
		case meta.ClassMember:
			s.isMember[number] = !change.IsDelete
		case meta.ClassAlive:
			if s.isAlive[number] = !change.IsDelete; change.IsDelete {
				s.noteLeaseEnd(number)
			} else if (string(pair.Value) == meta.SkippedMember) != (s.skipChangeCounts[number]%2 == 1) {
				s.skipChangeCounts[number]++
				s.checkValidityHasEnded(number, "its skip began or ended")
			}
		case meta.ClassSilence:
			if !change.IsDelete && meta.IsSilenceConfirmed(pair) {
				s.checkValidityHasEnded(number, "its silence was confirmed")
			}
		case meta.ClassTombstone:
			if !change.IsDelete && meta.Tombstone(pair.Value) == meta.TombstoneOfFence {
				s.checkValidityHasEnded(number, "its fence was recorded")
			}
		case meta.ClassSequence:
			if !change.IsDelete && !s.isAlive[number] {
				s.failf("invariant 4: incarnation %d committed revision %d without its lease", number, revision)
			}
		case meta.ClassAreaOwner:
			owner, err := meta.DecodeAreaOwner(pair)
			s.requireNoError(err, "area owner")
			if s.areaOwners[number] = owner; change.IsDelete {
				delete(s.areaOwners, number)
			}
		case meta.ClassInode:
			record, err := meta.DecodeInode(pair)
			s.requireNoError(err, "inode")
			s.inodesByUID[record.UID] = number
		}
	}
}

func (s *simulation) checkValidityHasEnded(incarnation uint64, event string) {
	for _, n := range s.nodes {
		if p := n.process.Load(); p != nil && p.incarnation.Load() == incarnation && p.fs.GetValidUntil() > p.getBootTime() {
			s.failf("invariant 5: incarnation %d could still answer from its caches when %s", incarnation, event)
		}
	}
}

func (s *simulation) checkDiskWrite(incarnation, firstBlock, blockCount uint64) {
	s.logf("  incarnation %d writes blocks %d+%d", incarnation, firstBlock, blockCount)
	s.monitor.mutex.Lock()
	defer s.monitor.mutex.Unlock()
	if !s.isMember[incarnation] {
		s.failf("P4: incarnation %d wrote block %d after its locks were revoked", incarnation, firstBlock)
	}
	isProbe := firstBlock*disk.BlockSize == membership.WriteProbeOffset
	if blockCount == 1 && (isProbe || firstBlock < meta.FirstDataBlock && firstBlock*disk.BlockSize >= meta.MemberSlotsOffset) {
		return
	}
	for area := s.volume.GetArea(firstBlock); area <= s.volume.GetArea(firstBlock+blockCount-1); area++ {
		if owner := s.areaOwners[area]; owner != (meta.AreaOwner{Incarnation: incarnation}) {
			s.failf("invariant 2: incarnation %d wrote to area %d, whose owner is %+v", incarnation, area, owner)
		}
	}
}

func (m *monitor) isRevoked(incarnation uint64) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return !m.isMember[incarnation]
}

func (m *monitor) findCreatedInode(uid uint32) uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.inodesByUID[uid]
}

func (m *monitor) listMembers() []uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.isMember)), func(id uint64) bool { return !m.isMember[id] })
}

// changeList formats the changes of a revision for the trace.
type changeList []memstore.Change

func (changes changeList) String() string {
	var text strings.Builder
	for _, change := range changes {
		if pair := decodePair(change.KeyValue); change.IsDelete {
			fmt.Fprintf(&text, " -%s", describeKey(pair.Key))
		} else {
			fmt.Fprintf(&text, " %s%s", describeKey(pair.Key), describeValue(pair))
		}
	}
	return text.String()
}

func describeKey(key string) string {
	description, numberCount := key[:1], (len(key)-1)/8
	for index := range numberCount {
		description += fmt.Sprintf("/%x", meta.GetKeyNumber(key, index))
	}
	if suffix := key[1+8*numberCount:]; suffix != "" {
		description += fmt.Sprintf("/%q", suffix)
	}
	return description
}

func describeValue(pair kv.Pair) string {
	switch meta.Class(pair.Key[:1]) {
	case meta.ClassInode:
		i, _ := meta.DecodeInode(pair)
		return fmt.Sprintf("(size=%d links=%d writer=%d append=%t pages=%d)", i.Size, i.Links, i.Writer, i.SharedAppend, i.ExtentBlockLimit)
	case meta.ClassHorizon:
		horizon, _ := meta.DecodeNumber(pair.Value)
		return fmt.Sprintf("(%d)", horizon)
	case meta.ClassAllocationLog, meta.ClassFreeLog:
		runs, _ := meta.Volume{AreaBlocks: 1 << 40}.DecodeRuns(pair)
		return fmt.Sprint(runs)
	}
	return ""
}
