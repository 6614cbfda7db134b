package main

import (
	"fmt"
	"time"

	"github.com/leasefs/leasefs/internal/store/slowness"
)

const (
	budgetInterval = 2 * time.Second
	// maxStealRatio is the steal time for each unit of busy time above which the budget shrinks.
	maxStealRatio = 0.2
	// minBudgetCores is the first budget, and bounds the duration of a run on a host whose steal time does not depend on this machine's load.
	minBudgetCores = 10
	// shrinkShare and growthShare are the steps in each budgetInterval, as shares of the highest budget.
	shrinkShare, growthShare = 0.05, 0.02
)

// budget is the limit of the running tests' expected CPU use. An oversubscribed host stops the CPUs of a virtual machine for longer,
// the more of them are busy.
type budget struct {
	maxCores, cores       float64
	readTimes             func() (slowness.CPUTimes, error)
	firstTimes, lastTimes slowness.CPUTimes
	lastReadTime          time.Time
}

func newBudget(maxCores float64, readTimes func() (slowness.CPUTimes, error)) *budget {
	times, _ := readTimes() // Zeros count as no steal time.
	return &budget{maxCores, min(minBudgetCores, maxCores), readTimes, times, times, time.Now()}
}

func (b *budget) getCores() float64 {
	if time.Since(b.lastReadTime) < budgetInterval {
		return b.cores
	}
	times, _ := b.readTimes()
	if computeStealRatio(b.lastTimes, times) > maxStealRatio {
		b.cores = max(b.cores-shrinkShare*b.maxCores, min(minBudgetCores, b.maxCores))
	} else {
		b.cores = min(b.cores+growthShare*b.maxCores, b.maxCores)
	}
	b.lastTimes, b.lastReadTime = times, time.Now()
	return b.cores
}

func computeStealRatio(start, end slowness.CPUTimes) float64 {
	return (end.Steal - start.Steal).Seconds() / max(end.Busy-start.Busy, budgetInterval).Seconds()
}

func (b *budget) String() string {
	return fmt.Sprintf("Steal time was %.0f%% of the busy time, and the last budget was %.1f cores", 100*computeStealRatio(b.firstTimes, b.lastTimes), b.cores)
}
