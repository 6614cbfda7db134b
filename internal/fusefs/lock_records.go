package fusefs

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
)

// Advisory locks also end with the node's process, and their holders can then reach the next mount by its path. So
// each open file that holds or is requesting a lock has an empty record in lockRecordDirectory, whose name has the mount point,
// the device and the inode. The next node treats the processes that still have such a file open as holders of a lost lock.

// lockRecordDirectory outlives a process but not a boot. All users can create files in it.
const lockRecordDirectory = "/dev/shm"

// fileID stays unique while the file is open, even if its mount is dead.
type fileID struct{ device, inode uint64 }

// openDescriptor is one of a process's descriptors for a file.
type openDescriptor struct {
	process uint32
	path    string
	file    fileID
}

func identifyDescriptor(path string) fileID {
	file := readKernelCopy(path)
	return fileID{file.device, file.inode}
}

// listOpenDescriptors returns one descriptor for each of processes and each accepted file that it has open.
func listOpenDescriptors(processes []uint32, accepts func(fileID) bool) (descriptors []openDescriptor) {
	for _, process := range processes {
		isListed := map[fileID]bool{}
		for _, number := range procinfo.Host.ListDescriptors(process) {
			path := procinfo.Host.GetDescriptorPath(process, number)
			if file := identifyDescriptor(path); int(process) != os.Getpid() && !isListed[file] && accepts(file) {
				isListed[file], descriptors = true, append(descriptors, openDescriptor{process, path, file})
			}
		}
	}
	return descriptors
}

func (s *Server) getLockRecordPrefix() string {
	return fmt.Sprintf("leasefs-lock-%.16x-", sha256.Sum256([]byte(s.mountPoint)))
}

// lockRecord is the record of one open file.
type lockRecord struct {
	mutex sync.Mutex
	// path is empty while the record does not exist.
	path         string
	requestCount int
	isLocked     bool
}

// createLockRecord precedes each lock request. If it succeeds, finishRequest must follow the request.
func (s *Server) createLockRecord(record *lockRecord, inode uint64) error {
	record.mutex.Lock()
	defer record.mutex.Unlock()
	if record.path != "" {
		record.requestCount++
		return nil
	}
	file, err := os.CreateTemp(lockRecordDirectory, fmt.Sprintf("%s%d-%d-", s.getLockRecordPrefix(), s.device.Number, inode))
	if err != nil {
		slog.Error("cannot record an advisory lock", "error", err)
		return syscall.ENOLCK
	}
	_ = file.Close() // Nothing was written.
	record.path = file.Name()
	record.requestCount++
	return nil
}

func (r *lockRecord) finishRequest() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.requestCount--
	r.removeIfUnused()
}

// SetLocked implements vfs.LockObserver.
func (r *lockRecord) SetLocked(isLocked bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isLocked = isLocked
	r.removeIfUnused()
}

// removeIfUnused requires mutex.
func (r *lockRecord) removeIfUnused() {
	if r.path != "" && !r.isLocked && r.requestCount == 0 {
		_ = os.Remove(r.path) // The next node removes a record whose file is not open.
		r.path = ""
	}
}

// formerLocks has the records of earlier nodes at this mount point, for as long as their files are open.
type formerLocks struct {
	isEmpty atomic.Bool

	mutex sync.Mutex
	// records has the paths for each file. It is nil until they are read.
	records map[fileID][]string
	holders []openDescriptor
	// otherNodes is the result of listOtherNodes before records was read. Those nodes can add records until they exit.
	otherNodes []int64
}

// listFormerHolders returns the processes that have a locked file of an earlier mount open.
func (s *Server) listFormerHolders(f *formerLocks) (processes []uint32, err error) {
	if f.isEmpty.Load() {
		return nil, nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	otherNodes, err := s.presence.listOtherNodes()
	if err != nil {
		return nil, err
	}
	if f.records == nil || !slices.Equal(otherNodes, f.otherNodes) {
		previous := f.records
		f.otherNodes, f.holders = otherNodes, nil
		if f.records, err = s.readLockRecords(); err != nil {
			return nil, err
		}
		if previous != nil { // A running node's new record counts only after its exit, because the lock is valid.
			maps.DeleteFunc(f.records, func(file fileID, _ []string) bool {
				return previous[file] == nil && containsDevice(otherNodes, file.device)
			})
		}
		f.findHolders()
	} else if slices.ContainsFunc(f.holders, func(d openDescriptor) bool { return identifyDescriptor(d.path) != d.file }) {
		f.findHolders() // Another descriptor or a child may have the file now.
	}
	for _, holder := range f.holders {
		processes = append(processes, holder.process)
	}
	return processes, nil
}

func (s *Server) readLockRecords() (map[fileID][]string, error) {
	entries, err := os.ReadDir(lockRecordDirectory)
	if err != nil {
		return nil, fmt.Errorf("read the records of advisory locks: %w", err)
	}
	records, prefix := map[fileID][]string{}, s.getLockRecordPrefix()
	for _, entry := range entries {
		var file fileID
		suffix, hasPrefix := strings.CutPrefix(entry.Name(), prefix)
		if _, err := fmt.Sscanf(suffix, "%d-%d-", &file.device, &file.inode); !hasPrefix || err != nil || file.device == s.device.Number {
			continue
		}
		if status, err := entry.Info(); err == nil && int(status.Sys().(*syscall.Stat_t).Uid) == os.Geteuid() {
			records[file] = append(records[file], filepath.Join(lockRecordDirectory, entry.Name()))
		}
	}
	return records, nil
}

// findHolders requires mutex. It removes the records of closed files.
func (f *formerLocks) findHolders() {
	if len(f.records) > 0 {
		f.holders = listOpenDescriptors(procinfo.Host.ListProcesses(), func(file fileID) bool { return f.records[file] != nil })
	}
	isOpen := map[fileID]bool{}
	for _, holder := range f.holders {
		isOpen[holder.file] = true
		slog.Warn("an advisory lock ended with the previous node; its holder cannot change the volume until it closes the file",
			"inode", holder.file.inode, "pid", holder.process)
	}
	for file, paths := range f.records {
		if !isOpen[file] {
			delete(f.records, file)
			for _, path := range paths {
				_ = os.Remove(path) // The next node tries again.
			}
		}
	}
	f.isEmpty.Store(len(f.records) == 0 && len(f.otherNodes) == 0)
}
