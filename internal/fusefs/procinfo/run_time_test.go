package procinfo

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWatchStarvation(t *testing.T) {
	reader := createFake(t, map[string]string{"7/status": ""})
	isStarved := reader.WatchStarvation(7, 20*time.Millisecond)
	for index, sample := range []struct {
		state    string
		runTime  time.Duration
		expected bool
	}{
		{"R (running)", time.Second, true},
		{"D (disk sleep)", time.Second, false},
		{"R (running)", time.Second + time.Millisecond, true},
		{"R (running)", 2 * time.Second, false},
	} {
		require.NoError(t, os.WriteFile(reader.getThreadPath(7, "status"), []byte("Name:\tR\nState:\t"+sample.state+"\n"), 0o600))
		require.NoError(t, os.WriteFile(reader.getThreadPath(7, "schedstat"), fmt.Append(nil, sample.runTime.Nanoseconds(), " 0 0"), 0o600))
		require.Equal(t, sample.expected, isStarved(), "sample %d", index)
	}
	require.False(t, reader.WatchStarvation(0, time.Second)(), "a hidden thread")
}
