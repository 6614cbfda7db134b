package procinfo

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxSampleInterval is too short for thread ids to wrap around and pass their former value.
	maxSampleInterval = 300 * time.Millisecond
	processGuessCount = 64
)

// IDPosition is a state of the kernel's allocator of thread ids. The zero value is unknown.
type IDPosition struct {
	lastID uint32
	// epoch is equal for two positions only if wrapCount includes each wrap-around of the ids between them.
	epoch, wrapCount uint64
}

// idSampler has the latest sample of all callers, so an epoch lasts as long as any of them samples often enough.
type idSampler struct {
	// mutex is a leaf. It is held during a sample, which orders them.
	mutex sync.Mutex
	// file is the descriptor of loadavg if isOpen.
	file      int
	isOpen    bool
	position  IDPosition
	startedAt time.Time
}

// ReadIDPosition returns the argument for ListNewDescendants.
func (r *Reader) ReadIDPosition() IDPosition {
	s := &r.ids
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isOpen {
		file, err := unix.Open(r.root+"/loadavg", unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if s.file, s.isOpen = file, err == nil; err != nil {
			return IDPosition{}
		}
	}
	var buffer [128]byte
	startedAt := time.Now()
	length, _ := unix.Pread(s.file, buffer[:], 0)
	line := bytes.TrimSpace(buffer[:max(length, 0)])
	id, _ := strconv.ParseUint(string(line[bytes.LastIndexByte(line, ' ')+1:]), 10, 32)
	if id == 0 {
		return IDPosition{}
	} else if time.Since(s.startedAt) > maxSampleInterval {
		s.position.epoch++
	} else if uint32(id) < s.position.lastID {
		s.position.wrapCount++
	}
	s.position.lastID, s.startedAt = uint32(id), startedAt
	return s.position
}

// ListNewDescendants returns at least the descendants of process that have started since start, as have all processes between
// them and it. It inspects either the new ids or the children of each thread, whichever costs less.
func (r *Reader) ListNewDescendants(process uint32, start IDPosition) []uint32 {
	descendants, _ := r.listNewDescendants(process, start, unlimitedCost)
	return descendants
}

// TryListNewDescendants is ListNewDescendants, unless that and a scan of each result would cost more than a commit.
func (r *Reader) TryListNewDescendants(process uint32, start IDPosition) (descendants []uint32, isListed bool) {
	return r.listNewDescendants(process, start, maxCheapCost)
}

func (r *Reader) listNewDescendants(process uint32, start IDPosition, maxCost int) (descendants []uint32, isListed bool) {
	end := r.ReadIDPosition()
	ranges, isKnown := r.findAssignedIDs(start, end)
	if !isKnown {
		return r.listDescendants(process, maxCost)
	}
	getBudget := sync.OnceValue(func() int { return min(threadCost*(r.countThreads(process)+2), maxCost) })
	cost := ranges[0].countIDs() + ranges[1].countIDs()
	if cost > threadCost && cost > getBudget() {
		return r.listDescendants(process, maxCost)
	}
	var processes []uint32
	for _, ids := range ranges {
		for id := ids.start; id < ids.end; id++ {
			if r.probeThread(id, id) == unix.ESRCH || r.isInUnrelatedSession(id, process, ranges) {
				continue
			} else if cost += lineageCost; cost > getBudget() {
				return r.listDescendants(process, maxCost)
			}
			processes = append(processes, id)
		}
	}
	return slices.DeleteFunc(processes, func(id uint32) bool { return !r.mayDescendFrom(id, process, end) }), true
}

// childlessProcess had one thread and no child after position. That stays true until the kernel assigns another id.
type childlessProcess struct {
	process  uint32
	position IDPosition
}

// IsChildless is true only if process has one thread and no child. That thread must wait for a reply, so that it starts neither.
func (r *Reader) IsChildless(process uint32) bool {
	current, cached := childlessProcess{process, r.ReadIDPosition()}, &r.childless[process%processGuessCount]
	if previous := cached.Load(); previous != nil && *previous == current && current.position.epoch != 0 {
		return true
	} else if !r.isHost || r.countThreads(process) != 1 {
		return false
	} else if children, isKnown := r.readThreadFile(process, fmt.Sprintf("task/%d/children", process)); !isKnown || children != "" {
		return false
	}
	cached.Store(new(current))
	return true
}

// isInUnrelatedSession is true only if no chain of new processes leads from ancestor to process. Each link of such a chain keeps the
// session of its parent, or starts one with its own id. The session of ancestor has never changed unless it is the leader.
func (r *Reader) isInUnrelatedSession(process, ancestor uint32, newIDs [2]idRange) bool {
	session, isKnown := r.getSession(process)
	if !isKnown || newIDs[0].contains(session) || newIDs[1].contains(session) {
		return false
	}
	ancestorSession, isKnown := r.getSession(ancestor)
	return isKnown && ancestorSession != ancestor && ancestorSession != session
}

// getSession returns 0 for a session whose leader is outside this PID namespace.
func (r *Reader) getSession(process uint32) (session uint32, isKnown bool) {
	if !r.isHost || r.isForeign {
		return 0, false
	}
	id, err := unix.Getsid(int(process))
	return uint32(id), err == nil
}

// idRange excludes end.
type idRange struct{ start, end uint32 }

func (r idRange) countIDs() int { return int(r.end - r.start) }

func (r idRange) contains(id uint32) bool { return r.start <= id && id < r.end }

// findAssignedIDs returns ranges with each id that was assigned between start and end.
func (r *Reader) findAssignedIDs(start, end IDPosition) (ranges [2]idRange, isKnown bool) {
	if start.precedes(end) {
		return [2]idRange{{start.lastID + 1, end.lastID + 1}}, true
	} else if start.epoch == 0 || start.epoch != end.epoch || start.wrapCount+1 != end.wrapCount || end.lastID > start.lastID {
		return ranges, false
	}
	content, _ := readFile(r.root + "/sys/kernel/pid_max")
	limit, _ := strconv.ParseUint(strings.TrimSpace(content), 10, 32)
	return [2]idRange{{start.lastID + 1, uint32(limit)}, {1, end.lastID + 1}}, uint32(limit) > start.lastID
}

// precedes reports whether each id that was assigned between p and end is above that of p, and not above that of end.
func (p IDPosition) precedes(end IDPosition) bool {
	return p.epoch != 0 && p.epoch == end.epoch && p.wrapCount == end.wrapCount
}

// countThreads is an estimate, which is negative for an unknown process.
func (r *Reader) countThreads(process uint32) int {
	var status unix.Stat_t
	_ = unix.Stat(r.getThreadPath(process, "task"), &status)
	return int(status.Nlink) - 2
}

// probeThread returns 0 if thread belongs to process, and ESRCH if it does not. Any other result proves neither.
// It sends no signal, and costs a small fraction of a read of the status file.
func (r *Reader) probeThread(process, thread uint32) unix.Errno {
	if !r.isHost || r.isForeign {
		return unix.ENOSYS
	}
	_, _, errno := unix.RawSyscall(unix.SYS_TGKILL, uintptr(process), uintptr(thread), 0)
	return errno
}

// processGuesses has, for each class of thread ids, the process that was found last.
type processGuesses [processGuessCount]atomic.Uint32

// ReadProcessID returns the thread group id of thread, or 0 if that is unknown.
func (r *Reader) ReadProcessID(thread uint32) uint32 {
	guess := &r.processGuesses[thread%processGuessCount]
	for _, process := range [...]uint32{guess.Load(), thread} {
		if process != 0 && r.probeThread(process, thread) == 0 {
			return process
		}
	}
	process, _ := r.readField(thread, "status", "Tgid", "%d")
	guess.Store(uint32(process))
	return uint32(process)
}

// HasThread reports whether the running thread belongs to process.
func (r *Reader) HasThread(process, thread uint32) bool {
	if errno := r.probeThread(process, thread); errno == 0 || errno == unix.ESRCH {
		return errno == 0
	}
	return unix.Access(r.getThreadPath(process, fmt.Sprintf("task/%d", thread)), unix.F_OK) == nil
}
