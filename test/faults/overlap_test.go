package faults

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/history"
	"github.com/leasefs/leasefs/test/history/check"
)

// errSetupTimeout marks a probe whose first calls stayed blocked. They can wait for any node or replica.
var errSetupTimeout = errors.New("the setup timed out")

// tolerateOverlap turns the error of a probe into errNotInjected if another fault may fail calls on one of nodes.
func (in *injector) tolerateOverlap(err error, nodes ...*node) error {
	if err == nil || errors.Is(err, errViolation) || errors.Is(err, errNoReturn) || errors.Is(err, errNotInjected) {
		return err
	}
	if !in.hasOverlappingFault(func(fault history.Operation) bool {
		if errors.Is(err, errSetupTimeout) {
			return mayBlockCalls(fault) && check.MayFailCalls(fault, fault.Node, in.fault.Call)
		}
		return errors.Is(err, unix.EDQUOT) == (fault.Action == check.QuotaLimit) &&
			slices.ContainsFunc(nodes, func(n *node) bool { return check.MayFailCalls(fault, n.index, in.fault.Call) })
	}) {
		return fmt.Errorf("no other fault explains: %w", err)
	}
	return fmt.Errorf("%w: %w", errNotInjected, err)
}

// hasOverlappingFault reports whether isOverlapping accepts another fault of the round.
func (in *injector) hasOverlappingFault(isOverlapping func(fault history.Operation) bool) bool {
	faults, err := history.MergeRecords([]string{in.round.getRecordPath("faults")}, 0)
	assert.NoError(in.t, err)
	return slices.ContainsFunc(faults, func(fault history.Operation) bool {
		return fault.Workload == history.Faults && fault.ID != in.fault.ID && isOverlapping(fault)
	})
}

func isStoreFault(fault history.Operation) bool {
	return slices.ContainsFunc(storeFaults, func(kind faultKind) bool { return kind.name == fault.Action })
}

func mayBlockCalls(fault history.Operation) bool {
	return fault.Node != history.NoNode || isStoreFault(fault) ||
		slices.Contains([]history.Action{"slow_disk", "stall_watches", "compact_watches", "starve_callers"}, fault.Action)
}

func TestErrorOfAProbeNeedsAnOverlappingFault(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		action      history.Action
		nodeIndex   int
		err         error
		isTolerated bool
	}{
		{"kill_node", 0, unix.EIO, true},
		{"kill_node", 1, unix.EIO, false},
		{"kill_node", 0, errViolation, false},
		{"kill_node", 0, errNoReturn, false},
		{"kill_node", 1, errSetupTimeout, true},
		{"kill_leader", history.NoNode, errSetupTimeout, true},
		{"kill_leader", history.NoNode, unix.EIO, false},
		{slowCommitReplies.name, history.NoNode, errSetupTimeout, false},
		{check.QuotaLimit, history.AllNodes, unix.EDQUOT, true},
		{check.QuotaLimit, history.AllNodes, unix.EIO, false},
	} {
		r := &round{cluster: &cluster{t: t, directory: t.TempDir()}}
		require.NoError(t, os.Mkdir(filepath.Join(r.directory, "records"), 0o755))
		recorder, err := history.NewRecorder(r.getRecordPath("faults"), history.ReadMonotonicClock)
		require.NoError(t, err)
		other := injector{cluster: r.cluster, recorder: recorder, round: r}
		probe := other
		err = other.recordFault(testCase.action, testCase.nodeIndex, func() error {
			return probe.recordFault("probe", 0, func() error { return probe.tolerateOverlap(testCase.err, &node{}) })
		})
		require.NoError(t, recorder.Close())
		require.ErrorIs(t, err, testCase.err)
		require.Equal(t, testCase.isTolerated, errors.Is(err, errNotInjected), "%+v", testCase)
	}
}
