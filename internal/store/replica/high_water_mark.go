package replica

import (
	"errors"
	"fmt"
	"io"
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
	markHeaderSize = 16
	// markSuffix is that of version 0.3.0, so that a replica keeps its mark across an upgrade.
	markSuffix = ".witness"
	// orphanedMarkAge is the age at which the log high-water mark of a deleted data directory is removed.
	orphanedMarkAge = 24 * time.Hour
)

// highWaterMark records the number of the last log write in a memory-mapped file on tmpfs. It outlives the
// process but not the boot, and a rollback of the data disk does not reach it. So until the next
// reboot it tells whether the log has all writes that this replica acknowledged.
//
// The file holds the hash of the stamp (0 during recovery), the frame number, and three zero-terminated strings: the path
// of the data directory, --initial-cluster, and the peer addresses that this lacks. Its name derives from the member, so that each run replaces the previous record.
type highWaterMark struct {
	mapping                []byte
	stampHash, frameNumber *atomic.Uint64
	file                   *os.File
	// settings has the first two strings.
	settings string
	// formerPeers are the peer addresses of the previous run, if it had the same settings.
	formerPeers []string
}

// logVerdict is what a log high-water mark says about a log.
type logVerdict int

const (
	logUnverified logVerdict = iota
	logComplete
	logRolledBack
)

func openHighWaterMark(config Config) (*highWaterMark, error) {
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
	removeOrphanedMarks(config.RuntimeDirectory)
	dataDirectory, err := filepath.Abs(config.State.Directory)
	if err != nil {
		return nil, err
	}
	name := fmt.Sprintf("%016x", hashText(config.Name+"="+config.InitialCluster[config.Name])) + markSuffix
	file, err := os.OpenFile(filepath.Join(config.RuntimeDirectory, name), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	mark := &highWaterMark{file: file, settings: fmt.Sprintf("%s\x00%v\x00", dataDirectory, config.InitialCluster)}
	if err := mark.mapFile(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return mark, nil
}

func (current *highWaterMark) mapFile() error {
	content, err := io.ReadAll(current.file)
	if err != nil {
		return err
	}
	if remainder, found := strings.CutPrefix(string(content[min(markHeaderSize, len(content)):]), current.settings); found {
		addresses, _, _ := strings.Cut(remainder, "\x00")
		current.formerPeers = strings.Fields(addresses)
	}
	// The write also allocates the page, so a full tmpfs fails here and not with SIGBUS.
	if err := current.writePeerAddresses(current.formerPeers); err != nil {
		return err
	}
	if current.mapping, err = unix.Mmap(int(current.file.Fd()), 0, markHeaderSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err != nil {
		return os.NewSyscallError("mmap", err)
	}
	current.stampHash, current.frameNumber = (*atomic.Uint64)(unsafe.Pointer(&current.mapping[0])), (*atomic.Uint64)(unsafe.Pointer(&current.mapping[8]))
	return nil
}

func (current *highWaterMark) writePeerAddresses(addresses []string) error {
	_, err := current.file.WriteAt([]byte(current.settings+strings.Join(addresses, " ")+"\x00"), markHeaderSize)
	return err
}

// removeOrphanedMarks ignores errors, because a remaining file costs only one page.
func removeOrphanedMarks(directory string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		if status, err := entry.Info(); err != nil || filepath.Ext(path) != markSuffix || time.Since(status.ModTime()) < orphanedMarkAge {
			continue
		}
		if content, _ := os.ReadFile(path); len(content) > markHeaderSize {
			dataDirectory, _, _ := strings.Cut(string(content[markHeaderSize:]), "\x00")
			if _, err := os.Stat(dataDirectory); errors.Is(err, os.ErrNotExist) {
				_ = os.Remove(path)
			}
		}
	}
}

// verifyLog judges a log that ends at frameNumber in a directory with stampHash. A frame is recorded
// after its write and before its acknowledgement, so a complete log may be one frame ahead.
func (current *highWaterMark) verifyLog(stampHash, frameNumber uint64) logVerdict {
	switch recorded := current.frameNumber.Load(); {
	case current.stampHash.Load() != stampHash || frameNumber > recorded+1:
		return logUnverified
	case frameNumber < recorded:
		return logRolledBack
	}
	return logComplete
}

func (current *highWaterMark) close() error {
	return errors.Join(unix.Munmap(current.mapping), current.file.Close())
}
