package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	hdrhistogram "github.com/HdrHistogram/hdrhistogram-go"
)

// maxFailureMessages bounds Result.Failures.
const maxFailureMessages = 20

// Result is the outcome of one run of one workload.
type Result struct {
	Workload string `json:"workload"`
	Seed     uint64 `json:"seed,string"`
	// StartTime is the start of second 0 of the first operation's series.
	StartTime time.Time `json:"start_time"`
	// OfferedRate is the arrival rate of an open loop, and 0 for a closed loop.
	OfferedRate float64 `json:"offered_rate"`
	// MissedArrivals counts arrivals that overload prevented from starting.
	MissedArrivals int64 `json:"missed_arrivals"`
	// CPUSeconds is the user and system time of the generator during the first operation, if timed.
	CPUSeconds float64     `json:"generator_cpu_seconds"`
	Operations []Operation `json:"operations"`
	// Failures holds the first error and wrong-answer messages.
	Failures []string `json:"failures"`
}

// Operation holds the statistics of one kind of operation: in total, per second and per mount.
type Operation struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`
	Statistics
	Series []Statistics      `json:"series,omitempty"`
	Mounts []MountStatistics `json:"mounts,omitempty"`
}

// MountStatistics holds the part of an Operation that ran on one mount.
type MountStatistics struct {
	Mount string `json:"mount"`
	Statistics
	Series []MountSecond `json:"series,omitempty"`
}

// MountSecond summarizes the operations that one mount completed in one second.
type MountSecond struct {
	Count    int64   `json:"count"`
	Failures int64   `json:"failures"`
	MaxMs    float64 `json:"max_ms"`
}

// Statistics summarizes a set of operations. Count and the rates include only correct ones.
type Statistics struct {
	Count          int64     `json:"count"`
	PerSecond      float64   `json:"per_second"`
	BytesPerSecond float64   `json:"bytes_per_second"`
	Errors         int64     `json:"errors"`
	WrongAnswers   int64     `json:"wrong_answers"`
	Latency        Histogram `json:"latency"`
}

// Histogram is a latency distribution in microseconds with a relative error under 1%.
// The zero value is empty.
type Histogram struct {
	values *hdrhistogram.Histogram
}

const maxLatencyMicroseconds = int64(time.Hour / time.Microsecond)

func (h *Histogram) getValues() *hdrhistogram.Histogram {
	if h.values == nil {
		h.values = hdrhistogram.New(1, maxLatencyMicroseconds, 2)
	}
	return h.values
}

func (h *Histogram) record(latency time.Duration) {
	// The value is clamped to the histogram's range, so RecordValue cannot fail.
	_ = h.getValues().RecordValue(min(max(latency.Microseconds(), 1), maxLatencyMicroseconds))
}

// GetPercentile returns the latency at percentile, from 0 to 100.
func (h *Histogram) GetPercentile(percentile float64) time.Duration {
	if h.values == nil {
		return 0
	}
	return time.Duration(h.values.ValueAtPercentile(percentile)) * time.Microsecond
}

func toMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}

type histogramJSON struct {
	P50Ms   float64 `json:"p50_ms"`
	P99Ms   float64 `json:"p99_ms"`
	P999Ms  float64 `json:"p999_ms"`
	MaxMs   float64 `json:"max_ms"`
	Encoded string  `json:"histogram,omitempty"`
}

// MarshalJSON writes the percentiles, and the distribution in the HdrHistogram V2 encoding.
func (h *Histogram) MarshalJSON() ([]byte, error) {
	var encoded []byte
	if h.values != nil {
		var err error
		if encoded, err = h.values.Encode(hdrhistogram.V2CompressedEncodingCookieBase); err != nil {
			return nil, fmt.Errorf("encode latency histogram: %w", err)
		}
	}
	get := func(percentile float64) float64 { return toMilliseconds(h.GetPercentile(percentile)) }
	return json.Marshal(histogramJSON{get(50), get(99), get(99.9), get(100), string(encoded)})
}

// UnmarshalJSON restores the distribution that MarshalJSON wrote.
func (h *Histogram) UnmarshalJSON(data []byte) error {
	var decoded histogramJSON
	err := json.Unmarshal(data, &decoded)
	if err == nil && decoded.Encoded != "" {
		h.values, err = hdrhistogram.Decode([]byte(decoded.Encoded))
	}
	return err
}

func (s *Statistics) add(other *Statistics) {
	s.Count += other.Count
	s.PerSecond += other.PerSecond
	s.BytesPerSecond += other.BytesPerSecond
	s.Errors += other.Errors
	s.WrongAnswers += other.WrongAnswers
	if other.Latency.values != nil {
		s.Latency.getValues().Merge(other.Latency.values)
	}
}

func addSeries(total, other []Statistics) []Statistics {
	for second := range other {
		total = extendTo(total, second)
		total[second].add(&other[second])
	}
	return total
}

// extendTo appends zero values to values until index is valid.
func extendTo[T any](values []T, index int) []T {
	return append(values, make([]T, max(0, index+1-len(values)))...)
}

// GetOperation returns the named operation, or an empty one if the result has none.
func (r *Result) GetOperation(name string) *Operation {
	if index := r.findOperation(name); index >= 0 {
		return &r.Operations[index]
	}
	return &Operation{Name: name}
}

func (r *Result) findOperation(name string) int {
	return slices.IndexFunc(r.Operations, func(operation Operation) bool { return operation.Name == name })
}

// CountFailures returns the totals of errors and wrong answers over all operations.
func (r *Result) CountFailures() (errorCount, wrongAnswerCount int64) {
	for index := range r.Operations {
		errorCount += r.Operations[index].Errors
		wrongAnswerCount += r.Operations[index].WrongAnswers
	}
	return errorCount, wrongAnswerCount
}

// Report is the JSON document of one command: one result for each rate, in the order of execution.
type Report struct {
	Results []Result `json:"results"`
	// HighestRate is set by a search: the highest offered rate that met the limit, or 0.
	HighestRate *float64 `json:"highest_rate,omitempty"`
}

// CheckFailures returns an error if any result has an error or a wrong answer.
func (r *Report) CheckFailures() error {
	var failures []error
	for index := range r.Results {
		result := &r.Results[index]
		if errorCount, wrongAnswerCount := result.CountFailures(); errorCount+wrongAnswerCount > 0 {
			failures = append(failures, fmt.Errorf("%s with seed %d: %d wrong answers and %d errors",
				result.Workload, result.Seed, wrongAnswerCount, errorCount))
		}
	}
	return errors.Join(failures...)
}

// Merge adds the report of another process of the same distributed run.
func (r *Report) Merge(other *Report) error {
	if len(r.Results) != len(other.Results) {
		return fmt.Errorf("report has %d results, expected %d", len(other.Results), len(r.Results))
	}
	for index := range r.Results {
		if err := r.Results[index].merge(&other.Results[index]); err != nil {
			return err
		}
	}
	return nil
}

func (r *Result) merge(other *Result) error {
	if r.Workload != other.Workload || r.Seed != other.Seed {
		return fmt.Errorf("result is of %s with seed %d, expected %s with seed %d",
			other.Workload, other.Seed, r.Workload, r.Seed)
	}
	r.OfferedRate += other.OfferedRate
	r.MissedArrivals += other.MissedArrivals
	r.CPUSeconds += other.CPUSeconds
	r.Failures = append(r.Failures, other.Failures...)
	for index := range other.Operations {
		source := &other.Operations[index]
		if r.findOperation(source.Name) < 0 {
			r.Operations = append(r.Operations, Operation{Name: source.Name})
		}
		target := r.GetOperation(source.Name)
		target.Seconds = max(target.Seconds, source.Seconds)
		target.add(&source.Statistics)
		target.Series = addSeries(target.Series, source.Series)
		for mountIndex := range source.Mounts {
			target.addMount(&source.Mounts[mountIndex])
		}
	}
	return nil
}

func (o *Operation) addMount(source *MountStatistics) {
	index := slices.IndexFunc(o.Mounts, func(mount MountStatistics) bool { return mount.Mount == source.Mount })
	if index < 0 {
		index = len(o.Mounts)
		o.Mounts = append(o.Mounts, MountStatistics{Mount: source.Mount})
	}
	target := &o.Mounts[index]
	target.add(&source.Statistics)
	for second, value := range source.Series {
		target.Series = extendTo(target.Series, second)
		total := &target.Series[second]
		*total = MountSecond{total.Count + value.Count, total.Failures + value.Failures, max(total.MaxMs, value.MaxMs)}
	}
}
