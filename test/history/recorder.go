package history

import (
	"encoding/json"
	"errors"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// Recorder writes operations to a file, one JSON object per line. It writes each operation before
// the call and again after it, without buffering, so the record of a killed or blocked process
// still shows the calls in flight.
//
// It is safe for concurrent use. The mutex is never held during a recorded call.
type Recorder struct {
	clock   Clock
	process int

	mutex    sync.Mutex
	file     *os.File
	lastID   uint64
	writeErr error
}

// NewRecorder creates the record at path, which must not exist.
func NewRecorder(path string, clock Clock) (*Recorder, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	return &Recorder{clock: clock, process: os.Getpid(), file: file}, nil
}

// Record runs call, which fills in the results of operation, and returns the completed operation.
// An error from call is recorded as an unknown outcome.
func (r *Recorder) Record(operation Operation, call func(*Operation) error) Operation {
	operation.ID, operation.Process = r.allocateID(), r.process
	operation.Return, operation.Error = Never, NoReturn
	operation.Call, _ = r.clock()
	r.writeLine(operation)
	operation.Error = ""
	operation.Call, _ = r.clock()
	err := call(&operation)
	_, operation.Return = r.clock()
	var errno unix.Errno
	if errors.As(err, &errno) {
		operation.Error = unix.ErrnoName(errno)
	} else if err != nil {
		operation.Error = err.Error()
	}
	r.writeLine(operation)
	return operation
}

func (r *Recorder) allocateID() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastID++
	return r.lastID
}

func (r *Recorder) writeLine(operation Operation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.writeErr == nil {
		r.writeErr = json.NewEncoder(r.file).Encode(operation)
	}
}

// Close closes the record, and returns the first error in writing it.
func (r *Recorder) Close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return errors.Join(r.writeErr, r.file.Close())
}
