package history_test

import (
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/history"
)

func TestDecodeAttributesEachByte(t *testing.T) {
	encoding := history.Encoding(history.Positional)
	data := append(encoding.Encode(7, 16, 24), make([]byte, 11)...)
	expected := []history.Run{{7, 24}, {history.HoleStamp, 8}, {history.FragmentStamp, 3}}
	require.Equal(t, expected, encoding.Decode(data, 16))
	for _, run := range encoding.Decode(data[:24], 24) {
		require.NotEqual(t, uint64(7), run.Stamp, "data at a wrong offset must not decode")
	}
}

func TestMergeWidensReturnsAndKeepsCallsInFlight(t *testing.T) {
	directory := t.TempDir()
	paths := []string{filepath.Join(directory, "0"), filepath.Join(directory, "1")}
	recorder, err := history.NewRecorder(paths[0], func() (int64, int64) { return 100, 102 })
	require.NoError(t, err)
	recorder.Record(history.Operation{Action: history.Write}, func(*history.Operation) error {
		// This is the record of a process that is killed during the call, in the middle of a line.
		partial, err := os.ReadFile(paths[0])
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(paths[1], append(partial, `{"id":1,"no`...), 0o644))
		return &os.PathError{Err: unix.EIO}
	})
	require.NoError(t, recorder.Close())

	operations, err := history.MergeRecords(paths, 5)
	require.NoError(t, err)
	require.ElementsMatch(t, []history.Operation{
		{ID: 1, Process: os.Getpid(), Action: history.Write, Call: 100, Return: 107, Error: "EIO"},
		{ID: 1, Process: os.Getpid(), Action: history.Write, Call: 100, Return: history.Never, Error: history.NoReturn},
	}, operations)
}

func TestReferenceClockBoundsTheServerTime(t *testing.T) {
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	defer server.Close()
	go func() { _ = history.ServeClock(server) }()
	clock, err := history.DialClock(t.Context(), server.LocalAddr().String())
	require.NoError(t, err)
	before, _ := history.ReadMonotonicClock()
	earliest, latest := clock()
	after, _ := history.ReadMonotonicClock()
	require.LessOrEqual(t, earliest, after)
	require.GreaterOrEqual(t, latest, before)
	require.InDelta(t, earliest, latest, 5e9)
}

func TestMergeRejectsOtherFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record")
	require.NoError(t, os.WriteFile(path, []byte(`{"disk": "a"}`), 0o644))
	_, err := history.MergeRecords([]string{path}, 0)
	require.ErrorContains(t, err, path)
}
