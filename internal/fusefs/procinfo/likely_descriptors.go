package procinfo

import (
	"slices"
	"strconv"
)

const (
	// lowestShellDescriptor is the argument of F_DUPFD with which shells save a descriptor.
	lowestShellDescriptor = 10
	freeNumberCount       = 2
)

// FindLikelyDescriptors returns a subset of FindWritableDescriptors, at a cost that does not grow with the descriptors of thread.
// A shell closes about four duplicates of each output, and one remaining descriptor proves that a close is not the last.
// The result is empty unless a recent scan of thread has found a large table.
func (r *Reader) FindLikelyDescriptors(thread uint32, inode uint64) (descriptors []WritableDescriptor) {
	if !r.tables.isLarge(thread) {
		return nil
	}
	table := r.tables.takeTable(thread)
	if table == nil {
		return nil
	}
	defer r.tables.putTable(thread, table)
	var buffer [infoBytes]byte
	for _, number := range table.listLikelyNumbers(inode) {
		if length, err := r.tables.readInfo(table, number, buffer[:], getInfoFileLimit); err == nil && parseInode(buffer[:length]) == inode {
			descriptors = appendIfWritable(descriptors, number, buffer[:length])
			if index, isKnown := table.findEntry(number); !isKnown {
				table.entries = slices.Insert(table.entries, index, descriptorEntry{number, inode})
			}
		}
	}
	return descriptors
}

// FindKnownDescriptors returns the subset of FindWritableDescriptors that the last scan of thread has seen. Unlike FindLikelyDescriptors,
// it leaves the table to concurrent callers, such as the children of one parent.
func (r *Reader) FindKnownDescriptors(thread uint32, inode uint64) (descriptors []WritableDescriptor) {
	for _, number := range r.tables.listKnownNumbers(thread, inode) {
		if info, _ := r.readThreadFile(thread, "fdinfo/"+strconv.Itoa(number)); parseInode([]byte(info)) == inode {
			descriptors = appendIfWritable(descriptors, number, []byte(info))
		}
	}
	return descriptors
}

func (c *descriptorTables) listKnownNumbers(thread uint32, inode uint64) []int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	table := c.idle[thread]
	if table == nil {
		return nil
	}
	numbers := table.listKnownNumbers(inode)
	if len(numbers) > 0 {
		table.idleTimer.Reset(tableIdleTimeout)
	}
	return numbers
}

// listKnownNumbers returns the numbers that had inode.
func (t *descriptorTable) listKnownNumbers(inode uint64) (numbers []int) {
	for _, entry := range t.entries {
		if entry.inode == inode {
			numbers = append(numbers, entry.number)
		}
	}
	return numbers
}

// listLikelyNumbers returns the numbers that had inode, and the free ones that a new duplicate would get.
func (t *descriptorTable) listLikelyNumbers(inode uint64) []int {
	numbers := t.listKnownNumbers(inode)
	for _, number := range [...]int{0, lowestShellDescriptor} {
		index, _ := t.findEntry(number)
		for remainingCount := freeNumberCount; remainingCount > 0; number++ {
			if index < len(t.entries) && t.entries[index].number == number {
				index++
			} else {
				numbers, remainingCount = append(numbers, number), remainingCount-1
			}
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// findEntry returns the index that number has or would have in t.entries.
func (t *descriptorTable) findEntry(number int) (index int, isKnown bool) {
	return slices.BinarySearchFunc(t.entries, number, func(entry descriptorEntry, number int) int { return entry.number - number })
}
