package procinfo

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// exhaustDescriptors makes each open of this process fail with EMFILE until restoreLimit is called.
func exhaustDescriptors(t *testing.T) (restoreLimit func()) {
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Max: limit.Max}))
	return func() { assert.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &limit)) }
}

func TestCallIsKnownAfterALackOfDescriptors(t *testing.T) {
	reader := createFake(t, map[string]string{
		"7/syscall":   "4 0x3 0x0 0x2000 0x0 0x0 0x0 0xffc00000 0xf7000000\n",
		"7/auxv":      "\x20\x00\x00\x00\x70\x05\xf0\xf7",
		"7/task/7/io": "syscw: 5\n",
	})
	synctest.Test(t, func(t *testing.T) {
		time.AfterFunc(time.Minute, exhaustDescriptors(t))
		call, _ := reader.ReadCall(t.Context(), 7)
		assert.True(t, call.Is32Bit)

		time.AfterFunc(time.Minute, exhaustDescriptors(t))
		is32Bit, _ := reader.Is32Bit(t.Context(), 7)
		assert.True(t, is32Bit)

		time.AfterFunc(time.Minute, exhaustDescriptors(t))
		count, _ := reader.ReadWriteCount(t.Context(), 7)
		assert.EqualValues(t, 5, count)
	})
}

func TestWaitForDescriptorsEndsWithItsContext(t *testing.T) {
	reader := createFake(t, map[string]string{"7/syscall": "running"})
	synctest.Test(t, func(t *testing.T) {
		defer exhaustDescriptors(t)()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorIs(t, reader.CheckAccess(ctx, 7), context.DeadlineExceeded)
	})
}
