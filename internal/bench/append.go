package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Values of Append.Sync and Append.Rotate.
const (
	SyncFsync      = "fsync"
	SyncClose      = "close"
	SyncNone       = "none"
	RotateNone     = "none"
	MethodRename   = "rename"
	MethodTruncate = "truncate"
)

// Append has all mounts append fixed-size records to one file opened with O_APPEND.
type Append struct {
	// Rate is the total Poisson arrival rate in records/s. 0 selects a closed loop.
	Rate float64
	// WorkerCount is the number of writers per mount.
	WorkerCount int
	RecordSize  int64
	// Sync selects what follows each record: SyncFsync, SyncClose or SyncNone.
	Sync string
	// TailerCount readers each read to the end of the file, then sleep for TailInterval.
	TailerCount  int
	TailInterval time.Duration
	// Rotate is RotateNone, or MethodRename or MethodTruncate applied every RotateInterval.
	Rotate         string
	RotateInterval time.Duration
}

const logName = "log"

func requireChoice(name, value string, choices ...string) requirement {
	return requirement{slices.Contains(choices, value), fmt.Sprintf("%s is %q, must be one of %q", name, value, choices)}
}

func (Append) getName() string { return "append" }

func (a Append) validate() error {
	return checkRequirements(
		requireRange("rate", a.Rate, 0, 1e8),
		requireRange("record size", a.RecordSize, recordHeaderSize, blockSize),
		requireChoice("sync", a.Sync, SyncFsync, SyncClose, SyncNone),
		requireRange("tailers", a.TailerCount, 0, 1024),
		requireAtLeast("tail interval", a.TailInterval, 0),
		requireChoice("rotate", a.Rotate, RotateNone, MethodRename, MethodTruncate),
		requirement{a.Rotate == RotateNone || a.TailerCount == 0, "rotate requires tailers to be 0"},
		requirement{a.Rotate == RotateNone || a.RotateInterval > 0, "rotate requires a positive rotate interval"},
	)
}

// appendRun is the state of one Append run. Each writer alone advances its two counters: started
// before a record's write, and durable after the fsync or close that covers it. The rotator alone
// writes renameCount and firstRecords; the latter is read only after it has returned.
type appendRun struct {
	Append
	*run
	measured         window
	appends, closes  *operationRecorder
	started, durable []atomic.Uint64
	renameCount      atomic.Int64
	firstRecords     []sequenceRange // What each writer's first record may be after the last truncation.
}

func (a Append) execute(ctx context.Context, current *run) error {
	if err := current.checkThreadCount(a.WorkerCount); err != nil {
		return err
	}
	writerCount := a.WorkerCount * len(current.roots)
	state := &appendRun{
		Append: a, run: current, firstRecords: make([]sequenceRange, writerCount),
		started: make([]atomic.Uint64, writerCount), durable: make([]atomic.Uint64, writerCount),
	}
	if err := current.content.createFile(current.getPath(0, logName), 0, 0, current.Fsync); err != nil {
		return err
	}
	if err := current.runTimed(func(measured window) error { return state.generateLoad(ctx, measured) }); err != nil {
		return err
	}
	mountIndex := len(current.roots) - 1
	current.startPhase("read-log").measure(mountIndex, func() (int64, error) { return state.verifyLog(mountIndex) })
	return nil
}

func (a *appendRun) generateLoad(ctx context.Context, measured window) error {
	a.measured = measured
	a.update(func(result *Result) { result.OfferedRate = a.Rate })
	a.appends, a.closes = a.addOperation("append", measured), a.addOperation("close", measured)
	tails, rotations := a.addOperation("tail", measured), a.addOperation("rotate", measured)
	return runWorkers(len(a.started)+a.TailerCount+1, func(index int) error {
		switch tailerIndex := index - len(a.started); {
		case tailerIndex < 0:
			a.appendRecords(ctx, index)
		case tailerIndex < a.TailerCount:
			return a.tailLog(ctx, tails, tailerIndex%len(a.roots))
		case a.Rotate != RotateNone:
			for a.sleepUntil(ctx, min(readClock()+a.RotateInterval, measured.end)) && measured.isActive(ctx) {
				if !rotations.measure(0, func() (int64, error) { return 0, a.rotateLog() }) {
					break
				}
			}
		}
		return nil
	})
}

// logWriter is the state of one appending thread.
type logWriter struct {
	*appendRun
	index       int
	path        cPath
	record      []byte
	output      file
	isOpen      bool
	writeCount  uint64
	openedAfter int64 // The value of renameCount before the last open.
}

// appendRecords stops at the first error, because the failed record may or may not be in the log.
func (a *appendRun) appendRecords(ctx context.Context, writerIndex int) {
	mountIndex := writerIndex % len(a.roots)
	writer := logWriter{appendRun: a, index: writerIndex, path: a.getPath(mountIndex, logName), record: make([]byte, a.RecordSize)}
	random, scheduled := a.newRandom(writerIndex), a.measured.start-a.Warmup
	for {
		if a.Rate > 0 {
			scheduled += drawInterval(random, a.Rate/float64(len(a.started)))
		} else {
			scheduled = readClock()
		}
		if scheduled >= a.measured.end || !a.sleepUntil(ctx, scheduled) {
			break
		}
		if !a.appends.recordIfMissed(mountIndex, scheduled, readClock()) &&
			!a.appends.record(mountIndex, scheduled, a.RecordSize, writer.appendRecord()) {
			break
		}
	}
	if writer.isOpen {
		a.closes.measure(mountIndex, func() (int64, error) { return 0, writer.closeLog() })
	}
}

func (w *logWriter) appendRecord() error {
	if err := w.openLog(); err != nil {
		return err
	}
	w.content.formatRecord(w.record, w.index, w.writeCount)
	w.started[w.index].Store(w.writeCount + 1)
	if err := w.output.write(w.record); err != nil {
		return err
	}
	w.writeCount++
	switch w.Sync {
	case SyncFsync:
		return w.acknowledge(w.output.sync())
	case SyncClose:
		return w.closeLog()
	}
	return nil
}

// openLog opens the log if it is closed, and reopens it after a rotation by rename.
func (w *logWriter) openLog() (err error) {
	renameCount := w.renameCount.Load()
	if w.isOpen && renameCount != w.openedAfter {
		err = w.closeLog()
	}
	if err == nil && !w.isOpen {
		w.output, err = openFile(w.path, unix.O_WRONLY|unix.O_APPEND|unix.O_CREAT)
		w.isOpen, w.openedAfter = err == nil, renameCount
	}
	return err
}

func (w *logWriter) closeLog() error {
	var syncErr error
	if w.Fsync {
		syncErr = w.output.sync()
	}
	w.isOpen = false
	return w.acknowledge(errors.Join(syncErr, w.output.close()))
}

func (w *logWriter) acknowledge(err error) error {
	if err == nil {
		w.durable[w.index].Store(w.writeCount)
	}
	return err
}

func loadCounts(counters []atomic.Uint64) []uint64 {
	counts := make([]uint64, len(counters))
	for index := range counters {
		counts[index] = counters[index].Load()
	}
	return counts
}

// tailLog requires each poll to see every record that was durable when the poll started.
func (a *appendRun) tailLog(ctx context.Context, tails *operationRecorder, mountIndex int) error {
	reader := newLogReader(a.content, int(a.RecordSize), len(a.started))
	return withFile(a.getPath(mountIndex, logName), unix.O_RDONLY, func(input file) error {
		poll := func() (int64, error) {
			durable := loadCounts(a.durable)
			byteCount, err := reader.readToEnd(input, a.noteProgress)
			if err == nil {
				err = reader.verifyCounts(input.path, durable)
			}
			return byteCount, err
		}
		for a.measured.isActive(ctx) && tails.measure(mountIndex, poll) {
			a.sleepUntil(ctx, min(readClock()+a.TailInterval, a.measured.end))
		}
		return nil
	})
}

func getSegmentName(index int64) string { return logName + "." + strconv.FormatInt(index, 10) }

func (a *appendRun) rotateLog() error {
	path := a.getPath(0, logName)
	if a.Rotate == MethodRename {
		if err := renamePath(path, a.getPath(0, getSegmentName(a.renameCount.Load()))); err != nil {
			return err
		}
		a.renameCount.Add(1)
		return withFile(path, unix.O_WRONLY|unix.O_CREAT, func(file) error { return nil })
	}
	// Records durable before the call are removed, and records started after it remain.
	durable := loadCounts(a.durable)
	err := wrapError("truncate", path, unix.Truncate(path.String(), 0))
	for writer, started := range loadCounts(a.started) {
		if a.firstRecords[writer].high = started; err == nil {
			a.firstRecords[writer].low = durable[writer]
		}
	}
	return err
}

// verifyLog reads all segments in order after the writers have closed them.
func (a *appendRun) verifyLog(mountIndex int) (int64, error) {
	reader := newLogReader(a.content, int(a.RecordSize), len(a.started))
	copy(reader.next, a.firstRecords)
	var total int64
	for segment := range a.renameCount.Load() + 1 {
		name := logName
		if segment < a.renameCount.Load() {
			name = getSegmentName(segment)
		}
		if err := withFile(a.getPath(mountIndex, name), unix.O_RDONLY, func(input file) error {
			byteCount, err := reader.readToEnd(input, a.noteProgress)
			total += byteCount
			if err != nil {
				return err
			}
			return errors.Join(reader.verifyComplete(input.path), verifySize(input, byteCount))
		}); err != nil {
			return total, requireExistence(err)
		}
	}
	return total, reader.verifyCounts(a.getPath(mountIndex, logName), loadCounts(a.durable))
}
