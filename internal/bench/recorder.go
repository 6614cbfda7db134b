package bench

import (
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"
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

// recorder collects the statistics of one run. It is safe for concurrent use. Workers append to a
// batch per mount and operation, and take mutex once per batch, after the batch's own mutex. No
// mutex is held during I/O, so a snapshot is possible while calls are blocked on a mount.
type recorder struct {
	labels       []string     // One for each mount index.
	lastProgress atomic.Int64 // The instant of the last completed call, for the timeout.

	mutex      sync.Mutex
	result     Result // All fields except Operations.
	operations []*operationRecorder
}

// operationRecorder accumulates one Operation. Until the snapshot, PerSecond and BytesPerSecond
// hold the totals within the window. lastCompletion, mounts and series are guarded by recorder.mutex.
type operationRecorder struct {
	recorder       *recorder
	name           string
	window         window
	lastCompletion time.Duration
	mounts         []MountStatistics
	series         []Statistics
	batches        []sampleBatch // One for each mount index.
}

const batchSize = 64

type sample struct {
	end, latency time.Duration
	byteCount    int64
	err          error
}

type sampleBatch struct {
	mutex   sync.Mutex
	samples []sample
	_       cpu.CacheLinePad
}

func (r *recorder) noteProgress() { r.noteProgressAt(readClock()) }

func (r *recorder) noteProgressAt(now time.Duration) {
	const resolution = 10 * time.Millisecond // Keeps the cache line shared between cores.
	if int64(now-resolution) > r.lastProgress.Load() {
		r.lastProgress.Store(int64(now))
	}
}

func (r *recorder) update(modify func(*Result)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	modify(&r.result)
}

// addOperation registers an operation that is measured in interval.
func (r *recorder) addOperation(name string, interval window) *operationRecorder {
	operation := &operationRecorder{recorder: r, name: name, window: interval, lastCompletion: interval.start}
	operation.batches = make([]sampleBatch, len(r.labels))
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

// measure calls and records step, and returns whether it succeeded.
func (o *operationRecorder) measure(mountIndex int, step func() (byteCount int64, err error)) bool {
	start := readClock()
	byteCount, err := step()
	return o.record(mountIndex, start, byteCount, err)
}

// recordLatency notes an operation that completed at end. Before the window only failures count.
// After the window the latency counts, so that the slowest operations are not omitted.
func (o *operationRecorder) recordLatency(mountIndex int, end, latency time.Duration, byteCount int64, err error) {
	o.recorder.noteProgressAt(end)
	if err == nil && end < o.window.start {
		return
	}
	batch := &o.batches[mountIndex]
	batch.mutex.Lock()
	defer batch.mutex.Unlock()
	batch.samples = append(batch.samples, sample{end, latency, byteCount, err})
	if len(batch.samples) == batchSize || err != nil {
		o.flushBatch(mountIndex)
	}
}

// flushBatch requires the batch's mutex.
func (o *operationRecorder) flushBatch(mountIndex int) {
	o.recorder.mutex.Lock()
	defer o.recorder.mutex.Unlock()
	batch := &o.batches[mountIndex]
	for _, value := range batch.samples {
		o.addSample(&o.mounts[mountIndex], value)
	}
	batch.samples = batch.samples[:0]
}

func (o *operationRecorder) addSample(mount *MountStatistics, value sample) {
	second := int(max(0, value.end-o.window.start) / time.Second)
	o.series, mount.Series = extendTo(o.series, second), extendTo(mount.Series, second)
	o.lastCompletion = max(o.lastCompletion, value.end)
	mount.countSample(value, value.end < o.window.end)
	o.series[second].countSample(value, true)
	mountSecond := &mount.Series[second]
	mountSecond.MaxMs = max(mountSecond.MaxMs, toMilliseconds(value.latency))
	if value.err == nil {
		mountSecond.Count++
		return
	}
	mountSecond.Failures++
	if result := &o.recorder.result; len(result.Failures) < maxFailureMessages {
		result.Failures = append(result.Failures, o.name+": "+value.err.Error())
	}
}

// overloadGracePeriod is how long after the window an arrival may still start. Only tests change it.
var overloadGracePeriod = time.Second

// recordIfMissed reports whether it is too late to start an arrival. If so, the arrival is counted
// as missed, with its waiting time as its latency.
func (o *operationRecorder) recordIfMissed(mountIndex int, scheduled, now time.Duration) bool {
	if now-overloadGracePeriod <= o.window.end {
		return false
	}
	o.recorder.update(func(result *Result) {
		result.MissedArrivals++
		o.mounts[mountIndex].Latency.record(now - scheduled)
	})
	return true
}

func (s *Statistics) countSample(value sample, inWindow bool) {
	s.Latency.record(value.latency)
	switch {
	case errors.Is(value.err, errWrongAnswer):
		s.WrongAnswers++
	case value.err != nil:
		s.Errors++
	default:
		s.Count++
		if inWindow {
			s.PerSecond++
			s.BytesPerSecond += float64(value.byteCount)
		}
	}
}

func (r *recorder) flushBatches() {
	r.mutex.Lock()
	operations := r.operations
	r.mutex.Unlock()
	for _, operation := range operations {
		for mountIndex := range operation.batches {
			operation.batches[mountIndex].mutex.Lock()
			operation.flushBatch(mountIndex)
			operation.batches[mountIndex].mutex.Unlock()
		}
	}
}

// takeSnapshot returns a deep copy of the statistics, without unused operations and mounts.
func (r *recorder) takeSnapshot() Result {
	r.flushBatches()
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
