package procinfo

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// visitDescriptorTables calls visit with a thread and the descriptors of each table of process. A thread can have its own, after
// unshare(CLONE_FILES). A table is visited again if its thread has exited meanwhile.
func (r *Reader) visitDescriptorTables(process uint32, visit func(thread uint32, descriptors []uint32) error) error {
	threads, err := r.ListThreads(process)
	groups := [][]uint32{threads}
	if err == nil && len(threads) > 1 {
		groups, err = inspectUnlessBlocked(r, process, func() ([][]uint32, error) { return groupByDescriptorTable(threads), nil })
	}
	if err != nil {
		return err
	}
	for _, group := range groups {
		for _, thread := range group {
			descriptors, err := listNumberedEntries(r.getThreadPath(thread, "fdinfo"))
			if err != nil {
				return err
			} else if len(descriptors) == 0 {
				continue
			} else if err := visit(thread, descriptors); err != nil {
				return err
			} else if unix.Access(r.getThreadPath(thread, fmt.Sprint("fdinfo/", descriptors[0])), unix.F_OK) == nil {
				break
			}
		}
	}
	return nil
}

// groupByDescriptorTable gives each thread that kcmp(2) cannot compare a group of its own.
func groupByDescriptorTable(threads []uint32) (groups [][]uint32) {
	const kcmpFiles, isEqual, isLess = 2, 0, 1
	for _, thread := range threads {
		index, isFound := slices.BinarySearchFunc(groups, thread, func(group []uint32, thread uint32) int {
			switch order, _, errno := unix.Syscall(unix.SYS_KCMP, uintptr(group[0]), uintptr(thread), kcmpFiles); {
			case errno == 0 && order == isEqual:
				return 0
			case errno == 0 && order == isLess:
				return -1
			}
			return 1
		})
		if isFound {
			groups[index] = append(groups[index], thread)
		} else {
			groups = slices.Insert(groups, index, []uint32{thread})
		}
	}
	return groups
}
