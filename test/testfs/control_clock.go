package testfs

import (
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
)

const (
	controlInterval = 40 * time.Millisecond
	// idleStepTime is a little more than controlInterval and two commits take on an idle machine, with the race detector.
	idleStepTime = 55 * time.Millisecond
)

// ControlClock measures time in steps of a small load on a cluster of its own. It runs about as fast as the wall clock on an idle
// machine, and more slowly on a starved one. No stall of the cluster under test affects it.
type ControlClock struct{ stepCount atomic.Int64 }

// StartControlClock returns a clock that runs until the end of t and its subtests.
func StartControlClock(t *testing.T) *ControlClock {
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	path, clock, result := cluster.GetMount(0, "control"), new(ControlClock), make(chan error, 1)
	WriteFile(t, path, "")
	var isStopped atomic.Bool
	go func() {
		var err error
		for ; err == nil && !isStopped.Load(); clock.stepCount.Add(1) {
			time.Sleep(controlInterval)
			err = errors.Join(os.Chmod(path, 0o600), os.Chmod(path, 0o644))
		}
		result <- err
	}()
	t.Cleanup(func() {
		isStopped.Store(true)
		require.NoError(t, <-result, "the load of the control clock")
	})
	return clock
}

// Now returns the time since the start of c.
func (c *ControlClock) Now() time.Duration { return time.Duration(c.stepCount.Load()) * idleStepTime }
