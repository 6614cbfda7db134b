package procinfo

import (
	"os"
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

func TestCallIsKnownAfterABriefLackOfDescriptors(t *testing.T) {
	reader := createFake(t, map[string]string{
		"7/syscall":   "4 0x3 0x0 0x2000 0x0 0x0 0x0 0xffc00000 0xf7000000\n",
		"7/auxv":      "\x20\x00\x00\x00\x70\x05\xf0\xf7",
		"7/task/7/io": "syscw: 5\n",
	})
	synctest.Test(t, func(t *testing.T) {
		time.AfterFunc(900*time.Millisecond, exhaustDescriptors(t))
		call, _ := reader.ReadCall(t.Context(), 7)
		assert.True(t, call.Is32Bit)
		time.Sleep(time.Second)

		time.AfterFunc(900*time.Millisecond, exhaustDescriptors(t))
		is32Bit, _ := reader.Is32Bit(7)
		assert.True(t, is32Bit)
		time.Sleep(time.Second)

		time.AfterFunc(900*time.Millisecond, exhaustDescriptors(t))
		count, _ := reader.ReadWriteCount(7)
		assert.EqualValues(t, 5, count)
		time.Sleep(time.Second)
	})
}

func TestLastingLackOfDescriptorsDelaysOnlyTheFirstRead(t *testing.T) {
	reader := createFake(t, map[string]string{"7/task/7/io": "syscw: 5\n"})
	synctest.Test(t, func(t *testing.T) {
		defer exhaustDescriptors(t)()
		for range 2 {
			start := time.Now()
			for range 100 {
				_, isKnown := reader.ReadWriteCount(7)
				require.False(t, isKnown)
			}
			require.Equal(t, time.Second, time.Since(start))
			time.Sleep(11 * time.Second)
		}
	})
}

func TestPreviousABIAppliesOnlyToTheSameProgramCounter(t *testing.T) {
	const linePrefix = "4 0x3 0x0 0x2000 0x0 0x0 0x0 0xffc00000 "
	reader := createFake(t, map[string]string{"7/syscall": linePrefix + "0xf7000000", "7/auxv": "\x20\x00\x00\x00\x70\x05\xf0\xf7"})
	expected, _ := reader.ReadCall(t.Context(), 7)
	require.True(t, expected.Is32Bit)
	require.NoError(t, os.Remove(reader.getThreadPath(7, "auxv")))
	call, _ := reader.ReadCall(t.Context(), 7)
	require.Equal(t, expected, call)
	require.NoError(t, os.WriteFile(reader.getThreadPath(7, "syscall"), []byte(linePrefix+"0x401000"), 0o600))
	_, isKnown := reader.ReadCall(t.Context(), 7)
	require.False(t, isKnown)
}
