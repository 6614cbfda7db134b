package replica

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// The caller of SubmitAll fills the slice with its next proposals at once.
func TestRejectionFlushesNoLaterProposalOfItsSlice(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // The goroutines of flushResponses then start after the slice's reuse.
	var flushes sync.WaitGroup
	var laterFlushCount atomic.Int64
	proposals := make([]*Proposal, 10*maxSerialResponses)
	for index := range proposals {
		flushes.Add(1)
		proposals[index] = &Proposal{Finish: func() {}, Flush: flushes.Done}
	}
	rejectProposals(proposals, ErrNotLeader)
	for index := range proposals {
		proposals[index] = &Proposal{Flush: func() { laterFlushCount.Add(1); flushes.Done() }}
	}
	flushes.Wait()
	require.Zero(t, laterFlushCount.Load())
}
