package bench

import (
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// clockEpoch is the origin of all instants in this package, which are offsets on the monotonic clock.
var clockEpoch = time.Now()

func readClock() time.Duration { return time.Since(clockEpoch) }

// window is the interval in which completed operations count toward a rate.
type window struct {
	start, end time.Duration
}

// unbounded is the end of a window that lasts until its last operation completes.
const unbounded = time.Duration(math.MaxInt64)

// recorder collects the statistics of one run. It is safe for concurrent use; mutex is never held
// during I/O, so a snapshot is possible while calls are blocked on a mount.
type recorder struct {
	labels       []string     // One for each mount index.
	lastProgress atomic.Int64 // The instant of the last completed call, for the timeout.

	mutex      sync.Mutex
	result     Result // All fields except Operations.
	operations []*operationRecorder
}

// operationRecorder accumulates one Operation. Until the snapshot, PerSecond and BytesPerSecond
// hold the totals within the window. Its fields are guarded by recorder.mutex.
type operationRecorder struct {
	recorder       *recorder
	name           string
	window         window
	lastCompletion time.Duration
	mounts         []MountStatistics
	series         []Statistics
}

func (r *recorder) noteProgress() { r.lastProgress.Store(int64(readClock())) }

func (r *recorder) update(modify func(*Result)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	modify(&r.result)
}

// addOperation registers an operation that is measured in interval.
func (r *recorder) addOperation(name string, interval window) *operationRecorder {
	operation := &operationRecorder{recorder: r, name: name, window: interval, lastCompletion: interval.start}
	for _, label := range r.labels {
		operation.mounts = append(operation.mounts, MountStatistics{Mount: label})
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.operations) == 0 {
		r.result.StartTime = clockEpoch.Add(interval.start)
	}
	r.operations = append(r.operations, operation)
	return operation
}

// startPhase registers an operation that is measured from now until its last completion.
func (r *recorder) startPhase(name string) *operationRecorder {
	return r.addOperation(name, window{readClock(), unbounded})
}

// record notes an operation that started at start and completes now, and returns err == nil.
func (o *operationRecorder) record(mountIndex int, start time.Duration, byteCount int64, err error) bool {
	end := readClock()
	o.recordLatency(mountIndex, end, end-start, byteCount, err)
	return err == nil
}

// recordLatency notes an operation that completed at end. Before the window only failures count.
// After the window the latency counts, so that the slowest operations are not omitted.
func (o *operationRecorder) recordLatency(mountIndex int, end, latency time.Duration, byteCount int64, err error) {
	o.recorder.lastProgress.Store(int64(end))
	if err == nil && end < o.window.start {
		return
	}
	second := int(max(0, end-o.window.start) / time.Second)
	o.recorder.mutex.Lock()
	defer o.recorder.mutex.Unlock()
	mount := &o.mounts[mountIndex]
	o.series, mount.Series = extendTo(o.series, second), extendTo(mount.Series, second)
	o.lastCompletion = max(o.lastCompletion, end)
	mount.count(latency, byteCount, end < o.window.end, err)
	o.series[second].count(latency, byteCount, true, err)
	mountSecond := &mount.Series[second]
	mountSecond.MaxMs = max(mountSecond.MaxMs, toMilliseconds(latency))
	if err == nil {
		mountSecond.Count++
		return
	}
	mountSecond.Failures++
	if result := &o.recorder.result; len(result.Failures) < maxFailureMessages {
		result.Failures = append(result.Failures, o.name+": "+err.Error())
	}
}

// recordMissed notes an arrival that never started, with its waiting time so far as its latency.
func (o *operationRecorder) recordMissed(mountIndex int, waitingTime time.Duration) {
	o.recorder.update(func(result *Result) {
		result.MissedArrivals++
		o.mounts[mountIndex].Latency.record(waitingTime)
	})
}

func (s *Statistics) count(latency time.Duration, byteCount int64, inWindow bool, err error) {
	s.Latency.record(latency)
	switch {
	case errors.Is(err, errWrongAnswer):
		s.WrongAnswers++
	case err != nil:
		s.Errors++
	default:
		s.Count++
		if inWindow {
			s.PerSecond++
			s.BytesPerSecond += float64(byteCount)
		}
	}
}

// takeSnapshot returns a deep copy of the statistics, without unused operations and mounts.
func (r *recorder) takeSnapshot() Result {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	result := r.result
	result.Failures = append([]string{}, result.Failures...)
	for _, source := range r.operations {
		end := source.window.end
		if end == unbounded {
			end = source.lastCompletion
		}
		operation := Operation{
			Name:    source.name,
			Seconds: max(end-source.window.start, time.Microsecond).Seconds(),
			Series:  addSeries(nil, source.series),
		}
		for _, mount := range source.mounts {
			if mount.Latency.values != nil {
				mount.PerSecond /= operation.Seconds
				mount.BytesPerSecond /= operation.Seconds
				operation.addMount(&mount)
				operation.add(&mount.Statistics)
			}
		}
		if len(operation.Mounts) > 0 {
			result.Operations = append(result.Operations, operation)
		}
	}
	return result
}
