package fusefs

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitForWritebackOutlastsAStallOfTheStorage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const detectionDelay, stallDuration = time.Second, 45 * time.Second
		start, result := time.Now(), make(chan error, 1)
		time.AfterFunc(stallDuration+time.Second, func() { result <- nil })
		require.NoError(t, waitWhileAdvancing(t.Context(), result, func() bool { return time.Since(start) >= detectionDelay && time.Since(start) < stallDuration }))
		start = time.Now()
		require.ErrorIs(t, waitWhileAdvancing(t.Context(), result, func() bool { return false }), errStalledWriteback)
		require.Equal(t, stalledWritebackTimeout, time.Since(start))
	})
}
