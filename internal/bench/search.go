package bench

import (
	"context"
	"math"
	"time"
)

// searchPrecision is the ratio of a failing to a passing rate at which a search stops.
const searchPrecision = 1.05

// minSearchRate is the rate in files/s below which a search reports no passing rate.
const minSearchRate = 10

// PublishSeries runs Publish at several rates. Run n uses the seed Options.Seed+n.
type PublishSeries struct {
	Options  Options
	Workload Publish
	// OnResult is called after each run.
	OnResult func(*Result)
	Report   Report
}

// RunRate runs the workload at rate and adds the result to the report.
func (s *PublishSeries) RunRate(ctx context.Context, rate float64) error {
	options, workload := s.Options, s.Workload
	options.Seed += uint64(len(s.Report.Results))
	workload.Rate = rate
	result, err := Run(ctx, options, workload)
	if len(result.Operations) > 0 || err == nil {
		s.Report.Results = append(s.Report.Results, result)
		s.OnResult(&result)
	}
	return err
}

// SearchRate finds the highest rate with writer and reader p99 at most limit, starting at
// initialRate, and sets Report.HighestRate.
func (s *PublishSeries) SearchRate(ctx context.Context, initialRate float64, limit time.Duration) error {
	if err := checkRequirements(
		requireAtLeast("initial rate", initialRate, minSearchRate),
		requireAtLeast("p99 limit", limit, time.Microsecond),
		requirement{s.Options.Group == nil, "a distributed run cannot search; pass a list of rates"},
	); err != nil {
		return err
	}
	highest, err := bisectRate(initialRate, func(rate float64) (bool, error) {
		if err := s.RunRate(ctx, rate); err != nil {
			return false, err
		}
		return s.Report.Results[len(s.Report.Results)-1].meetsLimit(limit), nil
	})
	s.Report.HighestRate = &highest
	return err
}

func (r *Result) meetsLimit(limit time.Duration) bool {
	errorCount, wrongAnswerCount := r.CountFailures()
	return errorCount+wrongAnswerCount+r.MissedArrivals == 0 && r.GetOperation(OperationRead).Count > 0 &&
		r.GetOperation(OperationWrite).Latency.GetPercentile(99) <= limit &&
		r.GetOperation(OperationRead).Latency.GetPercentile(99) <= limit
}

// bisectRate doubles or halves rate until the outcome of tryRate changes, then bisects. It returns
// the highest rate that passed, or 0.
func bisectRate(rate float64, tryRate func(rate float64) (bool, error)) (float64, error) {
	passing, failing := 0.0, math.Inf(1)
	for rate >= minSearchRate && failing > passing*searchPrecision {
		passed, err := tryRate(rate)
		if err != nil {
			return passing, err
		}
		if passed {
			passing = rate
		} else {
			failing = rate
		}
		rate = min(2*rate, (passing+failing)/2)
	}
	return passing, nil
}
