package calltrace_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/calltrace"
)

func TestHeldCallKeepsAResultOtherThanEIO(t *testing.T) {
	c := startCaller(t)
	held, err := calltrace.Hold(c.call, func() {})
	require.NoError(t, err)
	<-held.Stopped
	time.Sleep(100 * time.Millisecond)
	require.Empty(t, c.results)
	held.Release(0)
	require.Equal(t, fmt.Sprint(-1, " ", unix.EINTR), <-c.results)
}
