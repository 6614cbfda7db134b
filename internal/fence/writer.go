package fence

import (
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/disk/straggler"
)

// writer is the Writer of every method. It copies segments into an aligned buffer and writes that
// through its own open file description.
//
// Write holds mutex shared from its check of closed until its last system call returns, and Close
// takes it exclusively, so the description, with the lock or claim that it carries, is closed only
// when no write is in flight or can start.
type writer struct {
	device   *disk.Device
	buffers  *bufferFile
	identity Identity
	// isFenced reports whether a fence is the cause of a failed write.
	isFenced func(writeErr error) bool
	// nameClaim, if set, is closed after device.
	nameClaim io.Closer

	mutex  sync.RWMutex
	closed atomic.Bool
}

// defaultBufferName names the memfd of a writer that is not fenced through its buffers.
const defaultBufferName = "leasefs-buffers"

// newWriter takes ownership of ownDevice, also on failure. The caller sets identity and isFenced.
func newWriter(ownDevice *disk.Device, bufferName string) (*writer, error) {
	buffers, err := createBufferFile(bufferName)
	if err != nil {
		return nil, errors.Join(err, ownDevice.Close())
	}
	return &writer{device: ownDevice, buffers: buffers}, nil
}

func (w *writer) Identity() Identity { return w.identity }

func (w *writer) FindHole(offset int64) int64 { return w.device.FindHole(offset) }

func (w *writer) GetStripeMonitor() *straggler.Monitor { return w.device.GetStripeMonitor() }

func (w *writer) Write(offset int64, segments [][]byte) error {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	if w.closed.Load() {
		return fmt.Errorf("%w: the writer is closed", ErrFenced)
	}
	length := 0
	for _, segment := range segments {
		length += roundUpToBlock(len(segment))
	}
	pool := w.buffers.selectPool(length)
	buffer := pool.acquire()
	defer pool.release(buffer)

	err := w.copyAndWrite(buffer, offset, segments)
	if err != nil && w.isFenced(err) {
		return fmt.Errorf("%w: %w", ErrFenced, err)
	}
	return err
}

// copyAndWrite issues one disk write each time that buffer is full, and one for the remainder.
func (w *writer) copyAndWrite(buffer []byte, offset int64, segments [][]byte) error {
	filled := 0
	for _, segment := range segments {
		for len(segment) > 0 {
			if filled == len(buffer) {
				if err := w.device.WriteAt(buffer, offset); err != nil {
					return err
				}
				offset, filled = offset+int64(filled), 0
			}
			length := min(len(segment), len(buffer)-filled)
			end := filled + roundUpToBlock(length)
			if err := copyPadded(buffer[filled:end], segment[:length]); err != nil {
				return err
			}
			segment, filled = segment[length:], end
		}
	}
	return w.device.WriteAt(buffer[:filled], offset)
}

// copyPadded copies source to destination and zeroes the rest of destination. It converts the
// SIGBUS from a truncated buffer file into an error.
func copyPadded(destination, source []byte) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if recover() != nil {
			err = fmt.Errorf("copy to the write buffer: %w", unix.EFAULT)
		}
	}()
	clear(destination[copy(destination, source):])
	return nil
}

func roundUpToBlock(length int) int {
	return (length + disk.BlockSize - 1) / disk.BlockSize * disk.BlockSize
}

func (w *writer) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.closed.Load() {
		return nil
	}
	w.closed.Store(true)
	err := errors.Join(w.device.Close(), w.buffers.close())
	if w.nameClaim != nil {
		err = errors.Join(err, w.nameClaim.Close())
	}
	return err
}

func (w *writer) isClosed() bool {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	return w.closed.Load()
}
