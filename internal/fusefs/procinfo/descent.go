package procinfo

import (
	"slices"
	"strconv"
	"strings"
	"time"
)

// When a process exits, its children get a new parent: the init of their PID namespace, or an ancestor that is a
// subreaper. The kernel records neither their first parent, nor which processes are subreapers.

// startTimeTimeout ends the wait for a process that is in execve, where it can need a kernel lock of the caller.
const startTimeTimeout = time.Second

// MayDescend reports whether the first process of lineage is ancestor or its descendant, or may have been one before a reparenting.
// It misses a child of a subreaper that is in the session of that subreaper, or leads its own.
func (r *Reader) MayDescend(lineage []uint32, ancestor uint32) bool {
	return len(lineage) > 0 && r.mayDescendFor(lineage[0], lineage, ancestor)
}

// mayDescendFor is MayDescend for the lineage of caller, or of a process from which caller descends.
func (r *Reader) mayDescendFor(caller uint32, lineage []uint32, ancestor uint32) bool {
	if slices.Contains(lineage, ancestor) {
		return true
	}
	ancestorLineage := r.ListLineage(ancestor)
	for index := 0; ancestorLineage != nil && index+1 < len(lineage) && !slices.Contains(ancestorLineage, lineage[index]); index++ {
		process, parent := lineage[index], lineage[index+1]
		session := r.readSession(process)
		isOrphan := slices.Contains(ancestorLineage, parent) && session != process && session != r.readSession(parent)
		if (isOrphan || r.isInit(parent)) && r.mayBeOrphanOf(caller, process, session, ancestor) {
			return true
		}
	}
	return false
}

// mayBeOrphanOf compares the session, cgroup and start time of process with those that a descendant of ancestor can have.
func (r *Reader) mayBeOrphanOf(caller, process, session, ancestor uint32) bool {
	if session != process && session != r.readSession(ancestor) {
		// Each member of a session descends from its leader, whose id is not reused meanwhile.
		if leaderLineage := r.ListLineage(session); leaderLineage != nil {
			return r.mayDescendFor(caller, leaderLineage, ancestor)
		}
	}
	// A process that is exiting shows the root of each version 1 cgroup hierarchy.
	if !r.mayBeInCgroupOf(process, ancestor) && !r.mayBeInCgroupOf(caller, ancestor) {
		return false
	}
	startTime, isKnown := r.readStartTime(process)
	ancestorStartTime, _ := r.readStartTime(ancestor)
	return !isKnown || startTime >= ancestorStartTime
}

// readSession returns 0 if the session is unknown, or its leader is outside this PID namespace.
func (r *Reader) readSession(process uint32) uint32 {
	session, _ := r.readField(process, "status", "NSsid", "%d")
	return uint32(session)
}

// isInit reports whether process has the id 1 in its own PID namespace.
func (r *Reader) isInit(process uint32) bool {
	status, _ := r.readThreadFile(process, "status")
	_, ids, _ := strings.Cut(status, "\nNSpid:")
	ids, _, _ = strings.Cut(ids, "\n")
	return process == 1 || strings.HasSuffix(ids, "\t1")
}

// mayBeInCgroupOf reports false if process is outside the subtree of a cgroup of ancestor.
func (r *Reader) mayBeInCgroupOf(process, ancestor uint32) bool {
	cgroups, isKnown := r.readThreadFile(process, "cgroup")
	ancestorCgroups, _ := r.readThreadFile(ancestor, "cgroup")
	cgroups = "\n" + strings.ReplaceAll(cgroups, "\n", "/\n")
	for cgroup := range strings.Lines(ancestorCgroups) {
		if isKnown && !strings.Contains(cgroups, "\n"+strings.TrimRight(cgroup, "/\n")+"/") {
			return false
		}
	}
	return true
}

// readStartTime returns clock ticks since the boot, or 0 if they are unknown.
func (r *Reader) readStartTime(process uint32) (ticks uint64, isKnown bool) {
	const indexAfterName = 19
	result := make(chan string, 1)
	go func() { result <- r.readStatField(process, indexAfterName) }()
	select {
	case field := <-result:
		ticks, err := strconv.ParseUint(field, 10, 64)
		return ticks, err == nil
	case <-time.After(startTimeTimeout):
		return 0, false
	}
}
