package procinfo

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
)

// ListProcesses returns the ids of all processes that are visible here.
func (r *Reader) ListProcesses() (processes []uint32) {
	entries, _ := os.ReadDir(r.root)
	for _, entry := range entries {
		if id, err := strconv.ParseUint(entry.Name(), 10, 32); err == nil {
			processes = append(processes, uint32(id))
		}
	}
	return processes
}

// repeatUntilStable calls list until its result is complete, or equals the previous one. An exit during a call can hide other processes.
func repeatUntilStable(list func() (processes []uint32, isComplete bool)) []uint32 {
	const maxCallCount = 100 // A process can fork faster than its children are listed.
	var previous []uint32
	for range maxCallCount {
		processes, isComplete := list()
		if isComplete || slices.Equal(processes, previous) {
			return processes
		}
		previous = processes
	}
	return previous
}

// ListDescendants returns the children of process, their children, and so on.
func (r *Reader) ListDescendants(process uint32) []uint32 {
	descendants, _ := r.listDescendants(process, unlimitedCost)
	return descendants
}

// listDescendants fails as soon as the processes and threads that it knows of exceed maxCost.
func (r *Reader) listDescendants(process uint32, maxCost int) (descendants []uint32, isListed bool) {
	if _, isKnown := r.readThreadFile(process, fmt.Sprintf("task/%d/children", process)); !isKnown { // It needs CONFIG_PROC_CHILDREN.
		others := r.ListProcesses()
		if len(others)*lineageCost > maxCost {
			return nil, false
		}
		return slices.DeleteFunc(others, func(other uint32) bool { return other == process || !slices.Contains(r.ListLineage(other), process) }), true
	}
	processes := []uint32{process}
	for index, threadCount := 0, 0; index < len(processes); index++ {
		if maxCost != unlimitedCost {
			if threadCount += r.countThreads(processes[index]); threadCount*threadCost+len(processes)*descendantCost > maxCost {
				return nil, false
			}
		}
		for _, child := range repeatUntilStable(func() ([]uint32, bool) { return r.listChildren(processes[index]), false }) {
			if !slices.Contains(processes, child) {
				processes = append(processes, child)
			}
		}
	}
	return processes[1:], true
}

func (r *Reader) listChildren(process uint32) (children []uint32) {
	threads, _ := os.ReadDir(r.getThreadPath(process, "task"))
	for _, thread := range threads {
		content, _ := r.readThreadFile(process, "task/"+thread.Name()+"/children")
		for field := range strings.FieldsSeq(content) {
			if id, err := strconv.ParseUint(field, 10, 32); err == nil {
				children = append(children, uint32(id))
			}
		}
	}
	return children
}

// ListLineage returns the process of thread, followed by its ancestors. It returns nil if that process is unknown.
func (r *Reader) ListLineage(thread uint32) []uint32 {
	return repeatUntilStable(func() ([]uint32, bool) {
		lineage := r.walkLineage(thread)
		return lineage, slices.Contains(lineage, 1)
	})
}

func (r *Reader) walkLineage(thread uint32) (lineage []uint32) {
	process, isKnown := r.readField(thread, "status", "Tgid", "%d")
	for isKnown && process != 0 && !slices.Contains(lineage, uint32(process)) { // An id can be reused during the walk.
		lineage = append(lineage, uint32(process))
		process, isKnown = r.readField(uint32(process), "status", "PPid", "%d")
	}
	return lineage
}

// isInit reports whether process has the id 1 in its own PID namespace.
func (r *Reader) isInit(process uint32) bool {
	status, _ := r.readThreadFile(process, "status")
	_, ids, _ := strings.Cut(status, "\nNSpid:")
	ids, _, _ = strings.Cut(ids, "\n")
	return process == 1 || strings.HasSuffix(ids, "\t1")
}
