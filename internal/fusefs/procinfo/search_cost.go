package procinfo

import (
	"math"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// Costs are in calls of probeThread. ListDescendants has threadCost for each thread, and as much as two for the process.
const (
	descriptorCost, threadCost, lineageCost = 16, 64, 128
	// descendantCost is that of a process with one thread and a small table.
	descendantCost = 3*threadCost + 4*descriptorCost
	// maxCheapCost is about the duration of a commit. See journal/decisions/cost-of-the-last-close.md.
	maxCheapCost        = 8192
	maxCheapTableLength = maxCheapCost / descriptorCost
	unlimitedCost       = math.MaxInt
)

// closeCounts has the running closes of each class of process ids.
type closeCounts [processGuessCount]atomic.Int32

// CountClose tells HasCostlyTable of a close by thread, until the call of end.
func (r *Reader) CountClose(thread uint32) (end func()) {
	count := &r.closeCounts[r.ReadProcessID(thread)%processGuessCount]
	count.Add(1)
	return func() { count.Add(-1) }
}

// HasCostlyTable is an estimate of whether a scan of the descriptors of process costs more than a commit for each of its running closes,
// which would share the scan. It takes no lock of execve.
func (r *Reader) HasCostlyTable(process uint32) bool {
	minLength := maxCheapTableLength * max(int(r.closeCounts[process%processGuessCount].Load()), 1)
	if length, isKnown := r.tables.getLength(process); isKnown && length < minLength {
		return false
	}
	var status unix.Stat_t
	if err := unix.Stat(r.getThreadPath(process, "fd"), &status); err != nil || status.Size != 0 {
		return status.Size >= int64(minLength)
	}
	return r.hasDescriptors(process, minLength) // Before Linux 6.2 the size is 0.
}

// hasDescriptors lists no more than minCount descriptors of process, and reports whether it has that many.
func (r *Reader) hasDescriptors(process uint32, minCount int) bool {
	const entryBytes = 24 // For the numbers up to 9,999.
	directory, err := unix.Open(r.getThreadPath(process, "fdinfo"), unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(directory)
	buffer := listingBuffers.Get().(*[listingBytes]byte)
	defer listingBuffers.Put(buffer)
	for remainingBytes := minCount * entryBytes; remainingBytes > 0; {
		length, _ := unix.Getdents(directory, buffer[:min(remainingBytes+entryBytes, listingBytes)])
		if remainingBytes -= length; length <= 0 {
			return false
		}
	}
	return true
}
