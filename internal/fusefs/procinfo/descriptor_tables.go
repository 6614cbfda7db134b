package procinfo

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The files in /proc/TID/fdinfo stay open between scans, because an open costs several times as much as a read. Nothing
// that they contain is cached: each read looks the descriptor's number up in the thread's current table.
const (
	// uncachedScanCount keeps the files of a short process, which closes one output a few times, out of the cache.
	uncachedScanCount = 3
	// maxCachedInfoFiles is for all tables. The kernel keeps a page for each file.
	maxCachedInfoFiles = 8192
	tableIdleTimeout   = 2 * time.Second
	listingBytes       = 16 << 10
	infoBytes          = 128
	// longInfoBytes is the length from which an fdinfo file costs more than the link in fd/. That of epoll has a line for each watched file.
	longInfoBytes = 2048
	// minLargeTableLength is the number of descriptors from which a scan costs more than the attempts to avoid it.
	minLargeTableLength = 24
)

// descriptorTable reads the descriptors of one thread. Whoever has taken it out of descriptorTables owns it.
type descriptorTable struct {
	// directory is the descriptor of fdinfo, and infoFiles has that of fdinfo/N for N.
	directory int
	infoFiles map[int]int
	scanCount int
	// entries has the descriptors that were seen last, in ascending order. It only selects what is read.
	entries []descriptorEntry
	// longNumbers has the descriptors whose fdinfo had longInfoBytes.
	longNumbers []int
	idleTimer   *time.Timer
}

type descriptorEntry struct {
	number int
	inode  uint64
}

type descriptorTables struct {
	// mutex is a leaf.
	mutex sync.Mutex
	// idle has the tables that no scan is using.
	idle          map[uint32]*descriptorTable
	infoFileCount atomic.Int64
}

var listingBuffers = sync.Pool{New: func() any { return new([listingBytes]byte) }}

// scanDescriptors calls visit with the start of the fdinfo of each descriptor of thread. That has the lines pos, flags, mnt_id and ino.
// mayReadLinks lets it omit those of anonymous inodes. It requires that the process cannot get the lock of execve, which the links take.
func (r *Reader) scanDescriptors(thread uint32, mayReadLinks bool, visit func(entry descriptorEntry, info []byte)) error {
	table, numbers, err := r.listTable(thread)
	if err != nil {
		return ignoreExit(err)
	}
	table.entries = table.entries[:0]
	var buffer [longInfoBytes]byte
	var longNumbers []int
	fileLimit := sync.OnceValue(getInfoFileLimit)
	if table.scanCount++; table.scanCount == uncachedScanCount+1 && r.HasThread(uint32(os.Getpid()), thread) {
		table.scanCount-- // Each cached file would lengthen the next scan of this very process.
	}
	for _, number := range numbers {
		if mayReadLinks && slices.Contains(table.longNumbers, number) && r.isAnonymous(thread, number) {
			table.entries, longNumbers = append(table.entries, descriptorEntry{number: number}), append(longNumbers, number)
			continue
		}
		length, err := r.tables.readInfo(table, number, buffer[:], fileLimit)
		if err == nil {
			if length == longInfoBytes {
				longNumbers = append(longNumbers, number)
			}
			entry := descriptorEntry{number, parseInode(buffer[:length])}
			table.entries = append(table.entries, entry)
			visit(entry, buffer[:length])
		} else if ignoreExit(err) != nil {
			r.tables.closeTable(table)
			return err
		}
	}
	table.longNumbers = longNumbers
	r.tables.putTable(thread, table)
	return nil
}

// isAnonymous reports whether the descriptor number of thread is known to have no path, like that of epoll or inotify.
func (r *Reader) isAnonymous(thread uint32, number int) bool {
	const prefix = "anon_inode:"
	var link [len(prefix)]byte
	_, err := unix.Readlink(r.getThreadPath(thread, "fd/"+strconv.Itoa(number)), link[:])
	return err == nil && string(link[:]) == prefix
}

// parseInode returns 0 if info has no inode number.
func parseInode(info []byte) uint64 {
	_, text, _ := bytes.Cut(info, []byte("\nino:\t"))
	text, _, _ = bytes.Cut(text, []byte("\n"))
	inode, _ := strconv.ParseUint(string(text), 10, 64)
	return inode
}

// listTable returns a table that the caller owns, with the numbers of its descriptors.
func (r *Reader) listTable(thread uint32) (*descriptorTable, []int, error) {
	if table := r.tables.takeTable(thread); table != nil {
		if numbers, err := table.listNumbers(); err == nil {
			return table, numbers, nil
		}
		r.tables.closeTable(table) // It can belong to an earlier thread with the same id.
	}
	directory, err := unix.Open(r.getThreadPath(thread, "fdinfo"), unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	table := &descriptorTable{directory: directory}
	numbers, err := table.listNumbers()
	if err != nil {
		r.tables.closeTable(table)
		return nil, nil, err
	}
	return table, numbers, nil
}

// listNumbers fails with ENOENT once the thread for which t was opened has been reaped.
func (t *descriptorTable) listNumbers() (numbers []int, err error) {
	if _, err := unix.Seek(t.directory, 0, unix.SEEK_SET); err != nil {
		return nil, err
	}
	buffer := listingBuffers.Get().(*[listingBytes]byte)
	defer listingBuffers.Put(buffer)
	for {
		length, err := unix.Getdents(t.directory, buffer[:])
		if err != nil || length == 0 {
			return numbers, err
		}
		for entries := buffer[:length]; len(entries) > 0; {
			name, _, _ := bytes.Cut(entries[unsafe.Offsetof(unix.Dirent{}.Name):], []byte{0})
			if name[0] != '.' {
				number, _ := strconv.Atoi(string(name))
				numbers = append(numbers, number)
			}
			entries = entries[binary.NativeEndian.Uint16(entries[unsafe.Offsetof(unix.Dirent{}.Reclen):]):]
		}
	}
}

// getInfoFileLimit leaves most of this process's descriptors to other uses.
func getInfoFileLimit() int64 {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // Nothing is cached after a failure.
	return int64(min(limit.Cur/4, maxCachedInfoFiles))
}

func (c *descriptorTables) readInfo(table *descriptorTable, number int, buffer []byte, getFileLimit func() int64) (length int, err error) {
	file, isCached := table.infoFiles[number]
	if isCached {
		return unix.Pread(file, buffer, 0)
	} else if file, err = unix.Openat(table.directory, strconv.Itoa(number), unix.O_RDONLY|unix.O_CLOEXEC, 0); err != nil {
		return 0, err
	}
	if table.scanCount <= uncachedScanCount || c.infoFileCount.Load() >= getFileLimit() {
		defer unix.Close(file)
	} else if c.infoFileCount.Add(1); table.infoFiles == nil {
		table.infoFiles = map[int]int{number: file}
	} else {
		table.infoFiles[number] = file
	}
	return unix.Pread(file, buffer, 0)
}

// isLarge is a guess, which is false while a scan has the table of thread.
func (c *descriptorTables) isLarge(thread uint32) bool {
	length, _ := c.getLength(thread)
	return length >= minLargeTableLength
}

// getLength returns the number of descriptors that the last scan of thread has seen.
func (c *descriptorTables) getLength(thread uint32) (length int, isKnown bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if table := c.idle[thread]; table != nil {
		return len(table.entries), true
	}
	return 0, false
}

// takeTable returns nil if thread has no idle table.
func (c *descriptorTables) takeTable(thread uint32) *descriptorTable {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	table := c.idle[thread]
	delete(c.idle, thread)
	return table
}

// putTable replaces the table of a concurrent scan, unless that has been used more often.
func (c *descriptorTables) putTable(thread uint32, table *descriptorTable) {
	c.mutex.Lock()
	other := c.idle[thread]
	if other != nil && other.scanCount > table.scanCount {
		table, other = other, table
	}
	if c.idle == nil {
		c.idle = map[uint32]*descriptorTable{}
	}
	if c.idle[thread] = table; table.idleTimer == nil {
		table.idleTimer = time.AfterFunc(tableIdleTimeout, func() { c.closeIfIdle(thread, table) })
	} else {
		table.idleTimer.Reset(tableIdleTimeout)
	}
	c.mutex.Unlock()
	if other != nil {
		c.closeTable(other)
	}
}

func (c *descriptorTables) closeIfIdle(thread uint32, table *descriptorTable) {
	c.mutex.Lock()
	isIdle := c.idle[thread] == table
	if isIdle {
		delete(c.idle, thread)
	}
	c.mutex.Unlock()
	if isIdle {
		c.closeTable(table)
	}
}

// closeIdleTables returns their number.
func (c *descriptorTables) closeIdleTables() int {
	c.mutex.Lock()
	tables := c.idle
	c.idle = nil
	c.mutex.Unlock()
	for _, table := range tables {
		c.closeTable(table)
	}
	return len(tables)
}

func (c *descriptorTables) closeTable(table *descriptorTable) {
	if table.idleTimer != nil {
		table.idleTimer.Stop()
	}
	for _, file := range table.infoFiles {
		_ = unix.Close(file)
	}
	_ = unix.Close(table.directory)
	c.infoFileCount.Add(-int64(len(table.infoFiles)))
}

// ignoreExit drops the errors that mean that a thread or descriptor no longer exists.
func ignoreExit(err error) error {
	if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ESRCH) {
		return nil
	}
	return err
}
