package procinfo

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestIdleTimeCountsOnlyTheGivenCPUs(t *testing.T) {
	const content = "cpu  1 1 1 7000 700 0\ncpu0 1 1 1 1000 100 0\ncpu1 1 1 1 2000 200 0\ncpu12 1 1 1 4000 400 0\nintr 1 2 3 4 5 6\n"
	var cpus unix.CPUSet
	cpus.Set(1)
	cpus.Set(12)
	require.Equal(t, 66*time.Second, sumIdleTime(content, &cpus))
}
