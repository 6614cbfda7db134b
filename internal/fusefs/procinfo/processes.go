package procinfo

import (
	"os"
	"slices"
	"strconv"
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

// ListLineage returns the process of thread, followed by its ancestors. It returns nil if that process is unknown.
func (r *Reader) ListLineage(thread uint32) []uint32 {
	var previous []uint32
	for { // An ancestor that exits during a walk ends it early.
		lineage := r.walkLineage(thread)
		if slices.Contains(lineage, 1) || slices.Equal(lineage, previous) {
			return lineage
		}
		previous = lineage
	}
}

func (r *Reader) walkLineage(thread uint32) (lineage []uint32) {
	process, isKnown := r.readField(thread, "status", "Tgid", "%d")
	for isKnown && process != 0 && !slices.Contains(lineage, uint32(process)) { // An id can be reused during the walk.
		lineage = append(lineage, uint32(process))
		process, isKnown = r.readField(uint32(process), "status", "PPid", "%d")
	}
	return lineage
}

// CanListDescriptors tells an unknown result of ListDescriptors from an empty one.
func (r *Reader) CanListDescriptors(thread uint32) bool {
	_, err := os.Readlink(r.getThreadPath(thread, "root")) // It needs the same permission as the link of a descriptor.
	return err == nil
}
