package faults

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/history"
)

const (
	blockSize    = 4096
	markerLength = 4 * blockSize
)

var lastMarker atomic.Uint64

// newMarker returns file content that occurs nowhere else. It covers at least three whole disk
// blocks wherever it is placed.
func newMarker() []byte {
	return history.Encoding(history.Relocatable).Encode(0x5eed<<44|lastMarker.Add(1), 0, markerLength)
}

// newLongMarker returns a marker of several chunks, whose space the allocator does not pass over as
// a fragment once it is free.
func newLongMarker() []byte { return bytes.Repeat(newMarker(), 12) }

// findMarker returns the offsets of the disk blocks that hold nothing but marker. It reads the disk
// file itself, past the page cache.
func (c *cluster) findMarker(marker []byte) (offsets []int64, err error) {
	err = c.accessDisk(func(file *os.File, buffer []byte) error {
		for offset := int64(0); ; offset += int64(len(buffer)) {
			if offset, err = file.Seek(offset, unix.SEEK_DATA); errors.Is(err, unix.ENXIO) {
				return nil
			} else if err != nil {
				return err
			}
			count, err := file.ReadAt(buffer, offset)
			if err != nil && !errors.Is(err, io.EOF) {
				return err
			}
			for start := 0; start+blockSize <= count; start += blockSize {
				if bytes.Contains(marker[:blockSize+history.WordSize], buffer[start:start+blockSize]) {
					offsets = append(offsets, offset+int64(start))
				}
			}
		}
	})
	return offsets, err
}

// accessDisk calls access with the disk opened for direct I/O, and with an aligned buffer of zeros.
func (c *cluster) accessDisk(access func(file *os.File, buffer []byte) error) error {
	file, err := os.OpenFile(c.diskPath, os.O_RDWR|unix.O_DIRECT, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	buffer, err := unix.Mmap(-1, 0, 1<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return err
	}
	return cmp.Or(access(file, buffer), unix.Munmap(buffer))
}

// errViolation marks a broken promise, as opposed to a scenario that could not be set up.
var errViolation = errors.New("violation")

// probeLateWrite checks P4 at the disk. It stops victim between its last check and its pwrite, lets
// successor take the lock, and then looks for the victim's data in the disk file.
func (c *cluster) probeLateWrite(victim, successor *node, name string) error {
	lateData, newData := newMarker(), newMarker()
	closeInput, fsync, err := startBufferedWriter(victim.getPath(name), lateData)
	if err != nil {
		return err
	}
	defer closeInput()
	unset, err := c.setHook(victim, hook.BeforeDiskWrite, stopProcess)
	if err != nil {
		return err
	}
	closeInput()
	isPaused := c.waitForPause(hook.BeforeDiskWrite, 5*time.Second, victim) != nil
	unset()
	if !isPaused {
		return errors.Join(fmt.Errorf("%w: %s did not reach the pause point", errNotInjected, victim.name), victim.resume())
	}

	pausedAt := time.Now()
	err = startCall(func() error { return writeFile(successor.getPath(name), newData) }).wait()
	c.t.Logf("%s took the lock of the stopped %s in %v (error: %v)", successor.name, victim.name, time.Since(pausedAt).Round(time.Millisecond), err)
	before, findErr := c.findMarker(lateData)
	if err := errors.Join(err, findErr, victim.resume()); err != nil {
		return err
	}
	fsyncErr := fsync.wait()
	time.Sleep(time.Second) // The call may fail before the write has been attempted.
	after, err := c.findMarker(lateData)
	switch {
	case err != nil:
		return err
	case len(after) > len(before):
		return fmt.Errorf("%w: %s wrote the disk blocks at %v after %s had its lock", errViolation, victim.name, after, successor.name)
	case errors.Is(fsyncErr, errNoReturn) || fsyncErr == nil && len(before) == 0:
		return fmt.Errorf("%w: fsync of the lost write on %s returned %v", errViolation, victim.name, fmt.Sprint(fsyncErr))
	}
	return checkContent(successor.getPath(name), newData)
}

// probeCorruption zeroes blocks of a new file in the disk file. A read must fail with EIO.
func (c *cluster) probeCorruption(writer, reader *node, name string) error {
	marker := newMarker()
	if err := writeFile(writer.getPath(name), marker); err != nil {
		return err
	}
	offsets, err := c.findMarker(marker)
	if err != nil {
		return err
	}
	if len(offsets) == 0 {
		return fmt.Errorf("%w: the data of the closed file %q is not on the disk", errViolation, name)
	}
	for _, offset := range offsets {
		if err := c.accessDisk(func(file *os.File, zeros []byte) error {
			_, err := file.WriteAt(zeros[:blockSize], offset)
			return err
		}); err != nil {
			return err
		}
	}
	if content, err := readFile(reader.getPath(name)); err == nil {
		return fmt.Errorf("%w: %s read %d bytes of the corrupted file %q", errViolation, reader.name, len(content), name)
	} else if !errors.Is(err, unix.EIO) {
		return err
	}
	return nil
}
