package replica

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	witnessHeaderSize = 16
	// orphanedWitnessAge is the age at which the witness of a deleted data directory is removed.
	orphanedWitnessAge = 24 * time.Hour
)

// witness records the number of the last log write in a memory-mapped file on tmpfs. It outlives the
// process but not the boot, and a rollback of the data disk does not reach it. So until the next
// reboot it tells whether the log has all writes that this replica acknowledged.
//
// The file holds the hash of the stamp (0 during recovery), the frame number, and the path of the
// data directory. Its name derives from the member, so that each run replaces the previous record.
type witness struct {
	mapping                []byte
	stampHash, frameNumber *atomic.Uint64
}

// logVerdict is what a witness says about a log.
type logVerdict int

const (
	logUnverified logVerdict = iota
	logComplete
	logRolledBack
)

func openWitness(config Config) (*witness, error) {
	if err := os.MkdirAll(config.RuntimeDirectory, 0o700); err != nil {
		return nil, err
	}
	status, err := os.Lstat(config.RuntimeDirectory)
	if err != nil {
		return nil, err
	}
	if !status.IsDir() || int(status.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() || status.Mode()&0o022 != 0 {
		return nil, fmt.Errorf("%q must be a directory that only user %d can write", config.RuntimeDirectory, os.Geteuid())
	}
	removeOrphanedWitnesses(config.RuntimeDirectory)
	dataDirectory, err := filepath.Abs(config.State.Directory)
	if err != nil {
		return nil, err
	}
	name := fmt.Sprintf("%016x.witness", hashText(config.Name+"="+config.InitialCluster[config.Name]))
	file, err := os.OpenFile(filepath.Join(config.RuntimeDirectory, name), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// The write also allocates the page, so a full tmpfs fails here and not with SIGBUS.
	if _, err := file.WriteAt([]byte(dataDirectory+"\x00"), witnessHeaderSize); err != nil {
		return nil, err
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, witnessHeaderSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	return &witness{mapping, (*atomic.Uint64)(unsafe.Pointer(&mapping[0])), (*atomic.Uint64)(unsafe.Pointer(&mapping[8]))}, nil
}

// removeOrphanedWitnesses ignores errors, because a remaining file costs only one page.
func removeOrphanedWitnesses(directory string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		if status, err := entry.Info(); err != nil || filepath.Ext(path) != ".witness" || time.Since(status.ModTime()) < orphanedWitnessAge {
			continue
		}
		if content, _ := os.ReadFile(path); len(content) > witnessHeaderSize {
			dataDirectory, _, _ := strings.Cut(string(content[witnessHeaderSize:]), "\x00")
			if _, err := os.Stat(dataDirectory); errors.Is(err, os.ErrNotExist) {
				_ = os.Remove(path)
			}
		}
	}
}

// verifyLog judges a log that ends at frameNumber in a directory with stampHash. A frame is recorded
// after its write and before its acknowledgement, so a complete log may be one frame ahead.
func (current *witness) verifyLog(stampHash, frameNumber uint64) logVerdict {
	switch recorded := current.frameNumber.Load(); {
	case current.stampHash.Load() != stampHash || frameNumber > recorded+1:
		return logUnverified
	case frameNumber < recorded:
		return logRolledBack
	}
	return logComplete
}

func (current *witness) close() error { return unix.Munmap(current.mapping) }
