package scenario

import (
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
)

// storedDirectory has the records that determine a directory's times.
type storedDirectory struct {
	times, lateChange kv.Pair
	inodeChangeTime   int64
}

// getTimes returns zeros if the directory does not exist.
func (d storedDirectory) getTimes() meta.DirectoryTime {
	version, err := meta.DecodeDirectoryTime(d.times, d.lateChange)
	if err != nil {
		return meta.DirectoryTime{}
	}
	return meta.DirectoryTime{ModifyTime: version.ModifyTime, ChangeTime: max(version.ChangeTime, d.inodeChangeTime)}
}

// directoryMonitor follows the commits that change directories.
type directoryMonitor struct {
	stored map[uint64]storedDirectory
	// bindings has the inode of each entry key.
	bindings map[string]uint64
}

// applyChange reports whether change has to increase the mtime and the ctime of the directory in its key.
func (m *directoryMonitor) applyChange(change memstore.Change) (changesEntries, changesInode bool) {
	pair := decodePair(change.KeyValue)
	key, number := pair.Key, meta.GetKeyNumber(pair.Key, 0)
	if change.IsDelete {
		pair = kv.Pair{}
	}
	directory := m.stored[number]
	switch meta.Class(key[:1]) {
	case meta.ClassEntry:
		entry, _ := meta.DecodeEntry(pair)
		changesEntries, m.bindings[key] = m.bindings[key] != entry.Number, entry.Number
	case meta.ClassDirectoryTime:
		directory.times = pair
	case meta.ClassLateChange:
		directory.lateChange = pair
	case meta.ClassInode:
		if record, _ := meta.DecodeInode(pair); record != nil && record.IsDirectory() {
			directory.inodeChangeTime, changesInode = record.ChangeTime, true
		}
	}
	m.stored[number] = directory
	return changesEntries, changesInode
}

// checkDirectoryTimes checks that a commit increases the times of each directory that it changes. It requires mutex.
func (s *simulation) checkDirectoryTimes(revision int64, changes []memstore.Change) {
	m := &s.directories
	if m.stored == nil {
		m.stored, m.bindings = map[uint64]storedDirectory{}, map[string]uint64{}
	}
	getTimes := func(change memstore.Change) meta.DirectoryTime {
		return m.stored[meta.GetKeyNumber(decodePair(change.KeyValue).Key, 0)].getTimes()
	}
	minimums := make([]meta.DirectoryTime, len(changes))
	for index, change := range changes {
		minimums[index] = getTimes(change)
	}
	for index, change := range changes {
		changesEntries, changesInode := m.applyChange(change)
		if changesEntries {
			minimums[index].ModifyTime++
		}
		if changesEntries || changesInode {
			minimums[index].ChangeTime++
		}
	}
	for index, change := range changes {
		if times := getTimes(change); times != (meta.DirectoryTime{}) && hasEarlierTime(times, minimums[index]) {
			s.failf("revision %d changed%s and left the directory with times %+v, expected at least %+v", revision, changeList{change}, times, minimums[index])
		}
	}
}

func hasEarlierTime(times, limit meta.DirectoryTime) bool {
	return times.ModifyTime < limit.ModifyTime || times.ChangeTime < limit.ChangeTime
}

func (m *monitor) getStoredTimes(directory uint64) meta.DirectoryTime {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.directories.stored[directory].getTimes()
}

// checkReportedTimes checks that a stat has returned times that the directory had during the call.
func (c *client) checkReportedTimes(attributes vfs.Attributes, timesAtCall meta.DirectoryTime) {
	reported, current := meta.DirectoryTime{ModifyTime: attributes.ModifyTime, ChangeTime: attributes.ChangeTime}, c.getStoredTimes(attributes.Inode)
	if current != (meta.DirectoryTime{}) && (hasEarlierTime(reported, timesAtCall) || hasEarlierTime(current, reported)) {
		c.failf("P2: %s reported times %+v for directory %x, which had %+v at the call and %+v at the return",
			c.current.name, reported, attributes.Inode, timesAtCall, current)
	}
}

// pollDirectory makes the node take the time lease of a quiet directory.
func (c *client) pollDirectory() {
	directory := c.drawDirectory()
	for range 16 {
		if _, exists := c.statInode(directory); !exists {
			return
		}
	}
}
