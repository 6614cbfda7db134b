// Package procinfo inspects the callers of a mount. It is the only part of fusefs that reads /proc.
//
// Each result is typed, or unknown: the thread may have exited, or have no id, as for the FLUSH of a caller outside this process's PID
// namespace. A result may select a faster path, or turn an undecidable request into an error. An unknown result must never
// grant access. A function with a context waits while this process lacks descriptors, so its result is unknown only for those reasons.
//
// A thread that need not be waiting for a reply can be in an execve that waits for this mount. Its inspection must use inspectUnlessBlocked.
//
// The only locks are those of its caches and of the shared scans. No other lock is taken while one is held.
package procinfo

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// Reader reads one proc file system. It is safe for concurrent use. Its scans, call files and mount tables cache
// descriptors, so a thread with a descriptor table of its own must not use those.
type Reader struct {
	root string
	// isHost means that root is a proc file system and not a fake.
	isHost bool
	// isForeign means that root belongs to another PID namespace, in which an id names another thread.
	isForeign bool
	// readRanges returns the number of bytes that it has copied from ranges to buffer.
	readRanges     func(thread uint32, ranges []unix.RemoteIovec, buffer []byte) int
	callFiles      [callFileSetCount]callFileSet
	scans          sharedScans
	tables         descriptorTables
	ids            idSampler
	lineages       lineageCache
	processGuesses processGuesses
	childless      [processGuessCount]atomic.Pointer[childlessProcess]
	closeCounts    closeCounts
	ownMounts      ownMountTable
	blocked        blockedInspections
}

// Host reads /proc.
var Host = &Reader{root: "/proc", isHost: true, isForeign: !isOwnProc(), readRanges: readProcessMemory}

func isOwnProc() bool {
	pid, _ := os.Readlink("/proc/self")
	return pid == strconv.Itoa(os.Getpid())
}

// NewFake returns a Reader of the regular files below root, such as root/TID/syscall and root/TID/mem.
func NewFake(root string) *Reader {
	return NewFakeWithMemory(root, func(thread uint32, address uint64, buffer []byte) int {
		memory, _ := os.ReadFile(fmt.Sprintf("%s/%d/mem", root, thread))
		return copy(buffer, memory[min(address, uint64(len(memory))):])
	})
}

// NewFakeWithMemory is NewFake with a replacement for the mem files. readMemory returns the number of bytes that it has copied.
func NewFakeWithMemory(root string, readMemory func(thread uint32, address uint64, buffer []byte) int) *Reader {
	return &Reader{root: root, readRanges: func(thread uint32, ranges []unix.RemoteIovec, buffer []byte) (total int) {
		for _, source := range ranges {
			length := readMemory(thread, uint64(source.Base), buffer[total:][:source.Len])
			if total += length; length < source.Len {
				break
			}
		}
		return total
	}}
}

func (r *Reader) getThreadPath(thread uint32, name string) string {
	if r.isForeign {
		thread = 0 // No such directory exists.
	}
	return fmt.Sprintf("%s/%d/%s", r.root, thread, name)
}

func (r *Reader) readThreadFile(thread uint32, name string) (content string, isKnown bool) {
	content, err := readFile(r.getThreadPath(thread, name))
	return content, err == nil
}

// readFile is os.ReadFile without the calls for the file's size and for the poller, which cost as much as the others.
func readFile(path string) (string, error) {
	file, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return "", err
	}
	defer unix.Close(file)
	for content := make([]byte, 0, 2048); ; content = slices.Grow(content, 512) {
		length, err := unix.Read(file, content[len(content):cap(content)])
		if errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil || length == 0 {
			return string(content), err
		}
		content = content[:len(content)+length]
	}
}

// readField scans the value after "name:", on any line of a thread's file, with the fmt verb.
func (r *Reader) readField(thread uint32, file, name, verb string) (value uint64, isKnown bool) {
	content, _ := r.readThreadFile(thread, file)
	return parseField(content, name, verb)
}

func parseField(content, name, verb string) (value uint64, isKnown bool) {
	_, rest, _ := strings.Cut("\n"+content, "\n"+name+":")
	_, err := fmt.Sscanf(rest, verb, &value)
	return value, err == nil
}

// ReadName returns the name of thread, or "" if it is unknown.
func (r *Reader) ReadName(thread uint32) string {
	name, _ := r.readThreadFile(thread, "comm")
	return strings.TrimSuffix(name, "\n")
}
