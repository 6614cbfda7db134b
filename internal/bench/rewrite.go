package bench

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// MethodOverwrite is the value of Rewrite.Method that writes in place.
const MethodOverwrite = "overwrite"

// Rewrite has the first mount replace the content of one file while each other mount reads it.
type Rewrite struct {
	Size int64
	// Method is MethodTruncate, MethodOverwrite or MethodRename.
	Method string
	// Interval is the pause between two rewrites.
	Interval time.Duration
}

func (Rewrite) getName() string { return "rewrite" }

func (w Rewrite) validate() error {
	return checkRequirements(
		requireRange("size", w.Size, 1, blockSize),
		requireChoice("method", w.Method, MethodTruncate, MethodOverwrite, MethodRename),
		requireAtLeast("interval", w.Interval, 0),
	)
}

// rewriteRun is the state of one Rewrite run. A version is its content key. The writer advances
// started before a version's first call and closed after its last, so a read may return the versions
// from closed, loaded before the read, to started, loaded after it.
type rewriteRun struct {
	Rewrite
	*run
	started, closed atomic.Uint64
}

func (w Rewrite) execute(ctx context.Context, current *run) error {
	state := &rewriteRun{Rewrite: w, run: current}
	if err := current.content.createFile(current.getPath(0, hotName), 0, w.Size, current.Fsync); err != nil {
		return err
	}
	return current.runTimed(func(measured window) error {
		writes, reads := current.addOperation(OperationWrite, measured), current.addOperation(OperationRead, measured)
		return runWorkers(max(2, len(current.roots)), func(index int) error {
			mountIndex := index % len(current.roots)
			path, buffer := current.getPath(mountIndex, hotName), make([]byte, w.Size+1)
			for measured.isActive(ctx) {
				start := readClock()
				if index > 0 {
					reads.record(mountIndex, start, w.Size, state.readVersion(path, buffer))
				} else {
					writes.record(mountIndex, start, w.Size, state.writeVersion(path))
					current.sleepUntil(ctx, min(readClock()+w.Interval, measured.end))
				}
			}
			return nil
		})
	})
}

func (w *rewriteRun) writeVersion(path cPath) error {
	version, target, flags := w.started.Add(1), path, unix.O_WRONLY
	switch w.Method {
	case MethodTruncate:
		flags |= unix.O_TRUNC
	case MethodRename:
		target, flags = w.getPath(0, hotName+temporarySuffix), flags|unix.O_CREAT|unix.O_TRUNC
	}
	err := withFile(target, flags, func(output file) error { return w.content.writeSequence(output, version, w.Size, w.Fsync) })
	if err == nil && w.Method == MethodRename {
		err = renamePath(target, path)
	}
	if err == nil {
		w.closed.Store(version)
	}
	return err
}

func (w *rewriteRun) readVersion(path cPath, buffer []byte) error {
	oldest := w.closed.Load()
	var count int
	err := withFile(path, unix.O_RDONLY, func(input file) (err error) {
		count, err = input.readAt(buffer, 0)
		return err
	})
	if err != nil {
		return requireExistence(err)
	}
	return w.verifyVersion(w.content, path, buffer[:count], sequenceRange{oldest, w.started.Load()})
}

// verifyVersion requires data to be one of versions. A read that overlaps a write in place is not
// atomic on Linux, so then each byte may come from a different one, or from the truncated file.
func (w Rewrite) verifyVersion(generator *content, path cPath, data []byte, versions sequenceRange) error {
	for version := versions.low; version <= versions.high; version++ {
		if bytes.Equal(data, generator.getBytes(version, 0, w.Size)) {
			return nil
		}
	}
	isTruncated := w.Method == MethodTruncate
	isValid := versions.low < versions.high && w.Method != MethodRename &&
		(int64(len(data)) == w.Size || (isTruncated && int64(len(data)) < w.Size))
	for offset := 0; isValid && offset < len(data); offset++ {
		isValid = isTruncated && data[offset] == 0
		for version := versions.low; !isValid && version <= versions.high; version++ {
			isValid = data[offset] == generator.getBytes(version, int64(offset), 1)[0]
		}
	}
	if !isValid {
		return newWrongAnswer(path, "read %d bytes that are not of versions %d to %d, of %d bytes each",
			len(data), versions.low, versions.high, w.Size)
	}
	return nil
}
