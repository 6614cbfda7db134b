package fence

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlotIsFreeAfterItsReleaseOrMaxSlotTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		method, start := &agentMethod{agent: &agentProgram{slots: make(slotSet, 1)}}, time.Now()
		for _, expectedTime := range []time.Duration{0, maxSlotTime, 2 * maxSlotTime} {
			release, err := AcquireSlot(t.Context(), method)
			require.NoError(t, err)
			require.Equal(t, expectedTime, time.Since(start))
			release()
			_, err = AcquireSlot(t.Context(), method)
			require.NoError(t, err)
			release() // It must not free the other's slot.
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := AcquireSlot(ctx, method)
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}
