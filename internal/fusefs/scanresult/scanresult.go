// Package scanresult shares the latest scan of a process's descriptors among all closes and nodes of a machine.
//
// A result can only prove that the process had no descriptor of an inode. Nodes write results without a lock, so a paused or
// dead one delays no other. A checksum rejects each torn result, and each from another boot, PID namespace or clock.
package scanresult

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

// Path is the file of the machine's Table.
const Path = "/dev/shm/leasefs-descriptor-scans-1"

const (
	slotCount = 64
	// bitCountLog2 gives a table of 100 descriptors a false positive for 0.6% of the other inodes.
	bitCountLog2 = 14
)

// The offsets of a result's fields. The checksum covers the others.
const (
	checksumOffset  = 0
	scopeOffset     = 8
	processOffset   = 16
	startTimeOffset = 24
	bitmapOffset    = 32
)

// Result is the set of inodes that a scan has found, as a Bloom filter with one hash function.
type Result [bitmapOffset + 1<<bitCountLog2/8]byte

// Table has one Result for each class of process ids. A nil Table has none.
type Table struct {
	file int
	// scope identifies the meaning of process ids and times.
	scope uint64
}

// Open creates the file at path if necessary, and refuses one that another user can write.
func Open(path string) (*Table, error) {
	bootID, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	namespace, namespaceErr := os.Readlink("/proc/self/ns/pid")
	clockOffsets, clockErr := os.ReadFile("/proc/self/timens_offsets")
	if errors.Is(clockErr, os.ErrNotExist) { // The kernel lacks CONFIG_TIME_NS.
		clockErr = nil
	}
	if err := errors.Join(bootErr, namespaceErr, clockErr); err != nil {
		return nil, err
	}
	file, err := unix.Open(path, unix.O_RDWR|unix.O_CREAT|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open %q: %w", path, err)
	}
	var status unix.Stat_t
	if err := unix.Fstat(file, &status); err != nil || status.Mode != unix.S_IFREG|0o600 || int(status.Uid) != os.Geteuid() || status.Nlink != 1 {
		_ = unix.Close(file)
		return nil, fmt.Errorf("%q is not a regular file of user %d with mode 0600 and one link", path, os.Geteuid())
	}
	return &Table{file, xxhash.Sum64String(string(bootID) + namespace + string(clockOffsets))}, nil
}

// ReadClock returns CLOCK_MONOTONIC, which unlike the runtime's clock has the same origin in each process.
func ReadClock() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // That clock always exists.
	return time.Duration(now.Nano())
}

// AddInode includes inode in r.
func (r *Result) AddInode(inode uint64) {
	index, mask := locateBit(inode)
	r[index] |= mask
}

func locateBit(inode uint64) (index uint64, mask byte) {
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	bit := inode * fibonacciMultiplier >> (64 - bitCountLog2)
	return bitmapOffset + bit/8, 1 << (bit % 8)
}

func (r *Result) getField(offset int) uint64 { return binary.NativeEndian.Uint64(r[offset:]) }

func (r *Result) setField(offset int, value uint64) { binary.NativeEndian.PutUint64(r[offset:], value) }

func getSlotOffset(process uint32) int64 { return int64(process%slotCount) * int64(len(Result{})) }

// getStartOffset locates the start time of the latest scan that has begun in the slot of process. Those times follow the results.
func getStartOffset(process uint32) int64 {
	return slotCount*int64(len(Result{})) + int64(process%slotCount)*8
}

// NoteStart precedes a scan of process, and returns the argument for Publish.
func (t *Table) NoteStart(process uint32) (startTime time.Duration) {
	if startTime = ReadClock(); t != nil {
		var encoded [8]byte
		binary.NativeEndian.PutUint64(encoded[:], uint64(startTime))
		_, _ = unix.Pwrite(t.file, encoded[:], getStartOffset(process)) // A failure only costs scans.
	}
	return startTime
}

// HasRecentStart guesses whether a scan of process has begun after since, and less than maxAge ago.
func (t *Table) HasRecentStart(process uint32, since, maxAge time.Duration) bool {
	if t == nil {
		return false
	}
	var encoded [8]byte
	_, _ = unix.Pread(t.file, encoded[:], getStartOffset(process)) // A failure leaves the time 0.
	startTime, now := time.Duration(binary.NativeEndian.Uint64(encoded[:])), ReadClock()
	return startTime > max(since, now-maxAge) && startTime <= now
}

// Publish stores the result of a complete scan of process, which began after NoteStart had returned startTime.
func (t *Table) Publish(process uint32, startTime time.Duration, result *Result) {
	if t == nil {
		return
	}
	result.setField(scopeOffset, t.scope)
	result.setField(processOffset, uint64(process))
	result.setField(startTimeOffset, uint64(startTime))
	result.setField(checksumOffset, xxhash.Sum64(result[scopeOffset:]))
	_, _ = unix.Pwrite(t.file, result[:], getSlotOffset(process)) // A failure only costs scans.
}

// ProvesAbsence reports whether a scan of process that began after the ReadClock result since has found no descriptor of inode.
func (t *Table) ProvesAbsence(process uint32, since time.Duration, inode uint64) bool {
	if t == nil {
		return false
	}
	var result Result
	length, _ := unix.Pread(t.file, result[:], getSlotOffset(process))
	index, mask := locateBit(inode)
	return length == len(result) && result[index]&mask == 0 && time.Duration(result.getField(startTimeOffset)) > since &&
		result.getField(processOffset) == uint64(process) && result.getField(scopeOffset) == t.scope &&
		result.getField(checksumOffset) == xxhash.Sum64(result[scopeOffset:])
}
