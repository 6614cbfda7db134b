// Package catchup is the log that Raft reads: the recent entries in memory, and before them the committed entries
// that a leader keeps on disk for a follower that is catching up.
//
// Raft calls its storage under a mutex that must not be held during I/O. So a request for entries on disk that are not
// loaded returns none, and starts to load them. Raft asks again after the follower's next response.
package catchup

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sort"
	"sync"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// maxWindowCount gives each of four followers a window to send and one that is loaded ahead.
const maxWindowCount = 8

// ReadFunc returns at least one entry, and consecutive ones from index on. It omits those that isCommitted rejects.
type ReadFunc func(index uint64, isCommitted func(index, term uint64) bool) ([]*raftpb.Entry, error)

// termRun is the first known entry of a term.
type termRun struct{ index, term uint64 }

// Storage is a raft.Storage. Lock order: mutex, then that of MemoryStorage.
type Storage struct {
	*raft.MemoryStorage
	requests chan uint64

	mutex sync.Mutex
	// terms has the terms of the entries on disk, and of the one before them. It is empty if there are none.
	terms []termRun
	// windows are the loaded runs of entries, oldest load first.
	windows [][]*raftpb.Entry
}

// NewStorage returns an empty log. The caller must run LoadEntries.
func NewStorage() *Storage {
	return &Storage{MemoryStorage: raft.NewMemoryStorage(), requests: make(chan uint64, maxWindowCount)}
}

// GetFirstIndexInMemory returns the index of the first entry that Entries returns without a delay.
func (s *Storage) GetFirstIndexInMemory() uint64 {
	index, _ := s.MemoryStorage.FirstIndex() // never fails
	return index
}

// FirstIndex includes the entries on disk.
func (s *Storage) FirstIndex() (uint64, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.terms) > 0 {
		return s.terms[0].index + 1, nil
	}
	return s.MemoryStorage.FirstIndex()
}

// Term includes the entries on disk.
func (s *Storage) Term(index uint64) (uint64, error) {
	term, err := s.MemoryStorage.Term(index)
	if !errors.Is(err, raft.ErrCompacted) {
		return term, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if position := s.findRun(index); position >= 0 {
		return s.terms[position].term, nil
	}
	return 0, raft.ErrCompacted
}

// findRun returns the position in terms of the run that includes index, or -1.
func (s *Storage) findRun(index uint64) int {
	return sort.Search(len(s.terms), func(position int) bool { return s.terms[position].index > index }) - 1
}

// Entries returns no entry, and no error, if the first one is on disk and not loaded yet.
func (s *Storage) Entries(start, end, maxBytes uint64) ([]*raftpb.Entry, error) {
	entries, err := s.MemoryStorage.Entries(start, end, maxBytes)
	if !errors.Is(err, raft.ErrCompacted) {
		return entries, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isOnDisk(start) {
		return nil, raft.ErrCompacted
	}
	entries = s.findLoaded(start)
	if next := start + uint64(len(entries)); s.needsLoad(next) {
		select {
		case s.requests <- next:
		default:
		}
	}
	count, totalBytes := 0, uint64(0)
	for ; count < len(entries) && start+uint64(count) < end; count++ {
		if totalBytes += uint64(proto.Size(entries[count])); totalBytes > maxBytes && count > 0 {
			break
		}
	}
	return entries[:count:count], nil
}

func (s *Storage) isOnDisk(index uint64) bool {
	return len(s.terms) > 0 && index > s.terms[0].index && index < s.GetFirstIndexInMemory()
}

func (s *Storage) needsLoad(index uint64) bool {
	return s.isOnDisk(index) && s.findLoaded(index) == nil
}

// findLoaded returns the rest of a window from index on, or nil.
func (s *Storage) findLoaded(index uint64) []*raftpb.Entry {
	for _, window := range s.windows {
		if first := window[0].GetIndex(); index >= first && index-first < uint64(len(window)) {
			return window[index-first:]
		}
	}
	return nil
}

// Compact drops the entries up to memoryIndex from memory, and those up to diskIndex altogether. The caller keeps
// the entries after diskIndex on disk. Both indexes must be committed.
func (s *Storage) Compact(memoryIndex, diskIndex uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previousIndex := s.GetFirstIndexInMemory() - 1
	memoryIndex = max(memoryIndex, previousIndex)
	for index := previousIndex; index <= memoryIndex; {
		term, err := s.MemoryStorage.Term(index)
		if err != nil {
			return err
		}
		if len(s.terms) == 0 || s.terms[len(s.terms)-1].term != term {
			s.terms = append(s.terms, termRun{index, term})
		}
		index += uint64(sort.Search(int(memoryIndex+1-index), func(offset int) bool {
			laterTerm, _ := s.MemoryStorage.Term(index + uint64(offset)) // fails only where the next round reports it
			return laterTerm != term
		}))
	}
	if diskIndex = max(diskIndex, s.terms[0].index); diskIndex >= memoryIndex {
		s.terms, s.windows = nil, nil
	} else {
		s.terms = s.terms[s.findRun(diskIndex):]
		s.terms[0].index = diskIndex
	}
	if memoryIndex == previousIndex {
		return nil
	}
	return s.MemoryStorage.Compact(memoryIndex)
}

// ApplySnapshot replaces the whole log.
func (s *Storage) ApplySnapshot(snapshot *raftpb.Snapshot) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.terms, s.windows = nil, nil
	return s.MemoryStorage.ApplySnapshot(snapshot)
}

// LoadEntries loads requested entries until ctx ends. After a failure, their followers get a snapshot instead.
func (s *Storage) LoadEntries(ctx context.Context, read ReadFunc) {
	for {
		select {
		case <-ctx.Done():
			return
		case index := <-s.requests:
			s.loadWindow(index, read)
		}
	}
}

func (s *Storage) loadWindow(index uint64, read ReadFunc) {
	s.mutex.Lock()
	needsLoad, endIndex := s.needsLoad(index), s.GetFirstIndexInMemory()
	s.mutex.Unlock()
	if !needsLoad {
		return
	}
	window, err := read(index, func(index, term uint64) bool {
		committedTerm, err := s.Term(index)
		return err == nil && term == committedTerm && index < endIndex
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case !s.isOnDisk(index):
	case err != nil:
		slog.Warn("cannot read the log for a follower, which gets a snapshot instead", "index", index, "error", err)
		s.terms, s.windows = nil, nil
	default:
		s.windows = append(slices.Delete(s.windows, 0, max(len(s.windows)+1-maxWindowCount, 0)), window)
	}
}
