// Package nbdserver serves a file or block device to NBD clients, with simple replies. Every write is durable at its reply.
//
// The requests of a connection run concurrently. Large reads queue among themselves, for the disk and for the socket, so
// any other reply waits behind one of them at most. journal/decisions/nbd-server.md has the figures.
//
// Lock order: Disk.writeSlots, WriteSwitch.mutex, Disk.mutex. Apart from those: Connection.largeReplyLock, Connection.replyLock, Socket.mutex.
package nbdserver

import (
	"fmt"
	"io"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/rawio"
)

// Each running request has a thread, so these limit the threads of all connections while the disk stalls.
const maxWriteCount, maxSmallReadCount, maxLargeReadCount = 128, 128, 32

// slots is a counting semaphore whose waiters are served in order.
type slots chan struct{}

func (s slots) acquire() { s <- struct{}{} }

func (s slots) release() { <-s }

// WriteSwitch admits the writes of an export. The zero value is off.
type WriteSwitch struct {
	// mutex is held shared by each running write.
	mutex sync.RWMutex
	isOn  bool
}

// Set returns once the writes that were admitted before it have ended.
func (s *WriteSwitch) Set(isOn bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isOn = isOn
}

// IsOn returns the argument of the last call of Set that has taken effect.
func (s *WriteSwitch) IsOn() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.isOn
}

// Disk does the I/O of all connections, through the page cache.
//
// Linux reports a failed writeback once for each open file description. A running write therefore has a description
// to itself, which was opened before it, so that no other write can consume its error.
type Disk struct {
	file                                       *os.File
	writeSlots, smallReadSlots, largeReadSlots slots

	mutex       sync.Mutex
	idleWriters []*os.File
	// failureCount counts the failed writes. A description that was open during one would report it for an unrelated write.
	failureCount uint64
}

// NewDisk returns a Disk for file, which must stay open until Close.
func NewDisk(file *os.File) *Disk {
	return &Disk{file: file, writeSlots: make(slots, maxWriteCount), smallReadSlots: make(slots, maxSmallReadCount), largeReadSlots: make(slots, maxLargeReadCount)}
}

// Close must follow the end of all connections.
func (d *Disk) Close() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.closeIdleWriters()
}

func (d *Disk) getSize() (int64, error) { return d.file.Seek(0, io.SeekEnd) }

func (d *Disk) readAt(buffer []byte, offset int64) error {
	readSlots := d.smallReadSlots
	if len(buffer) > maxSmallReadBytes {
		readSlots = d.largeReadSlots
	}
	readSlots.acquire()
	defer readSlots.release()
	_, err := d.file.ReadAt(buffer, offset)
	return err
}

// writeAt returns errSwitchedOff unless writeSwitch is on.
func (d *Disk) writeAt(writeSwitch *WriteSwitch, buffer []byte, offset int64) error {
	d.writeSlots.acquire()
	defer d.writeSlots.release()
	writeSwitch.mutex.RLock()
	defer writeSwitch.mutex.RUnlock()
	if !writeSwitch.isOn {
		return errSwitchedOff
	}
	hook.Pause(hook.BeforeExportWrite)
	writer, failureCount, err := d.takeWriter()
	if err != nil {
		return err
	}
	err = rawio.WriteAt(writer.Fd(), buffer, offset)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err != nil {
		d.failureCount++
		d.closeIdleWriters()
	}
	if d.failureCount == failureCount {
		d.idleWriters = append(d.idleWriters, writer)
	} else {
		_ = writer.Close() // It has no unsynced data.
	}
	return err
}

func (d *Disk) takeWriter() (writer *os.File, failureCount uint64, err error) {
	d.mutex.Lock()
	failureCount = d.failureCount
	if last := len(d.idleWriters) - 1; last >= 0 {
		writer, d.idleWriters = d.idleWriters[last], d.idleWriters[:last]
	}
	if d.mutex.Unlock(); writer == nil {
		writer, err = os.OpenFile(fmt.Sprint("/proc/self/fd/", d.file.Fd()), os.O_WRONLY|unix.O_DSYNC, 0)
	}
	return writer, failureCount, err
}

// closeIdleWriters requires mutex.
func (d *Disk) closeIdleWriters() {
	for _, writer := range d.idleWriters {
		_ = writer.Close() // It has no unsynced data.
	}
	d.idleWriters = nil
}
