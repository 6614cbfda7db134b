package check

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/history"
)

func TestHistoryNeedsAnAcceptedRingAppend(t *testing.T) {
	accepted := operation{Workload: history.SplitAppends, Action: history.Write, Name: history.RingMethod}
	refused := accepted
	refused.Name = history.RefusedRingMethod
	refusals := slices.Repeat([]operation{refused}, minRingRefusalCount)
	require.Len(t, checkRingRefusals(refusals), 1)
	require.Empty(t, checkRingRefusals(refusals[1:]))
	require.Empty(t, checkRingRefusals(append(refusals, accepted)))
}
