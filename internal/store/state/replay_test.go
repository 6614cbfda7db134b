package state

import (
	"flag"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/kvproto/wire"
	"github.com/leasefs/leasefs/internal/store/raftlog"
)

var replayedLog = flag.String("replay-log", "", "copy of the log directory of a new replica, taken before it has reused a segment")

// readLoggedEntries returns the commands of replayedLog in entries of entryBytes, and their total size.
func readLoggedEntries(b *testing.B, entryBytes int) (entries []Entry, size int) {
	const batchIDBytes = 8
	if *replayedLog == "" {
		b.Skip("pass -replay-log")
	}
	log, contents, err := raftlog.Open(*replayedLog, 0)
	require.NoError(b, err)
	require.NoError(b, log.Close())
	require.EqualValues(b, 1, contents.Entries[0].GetIndex())
	for _, logged := range contents.Entries {
		if logged.GetType() != raftpb.EntryNormal || len(logged.Data) <= batchIDBytes {
			continue
		}
		if len(entries) == 0 || len(entries[len(entries)-1].Commands) >= entryBytes {
			entries = append(entries, Entry{Index: uint64(len(entries) + 1)})
		}
		last := &entries[len(entries)-1]
		last.Commands, size = append(last.Commands, logged.Data[batchIDBytes:]...), size+len(logged.Data)
	}
	return entries, size
}

func getThreadTime(b *testing.B) time.Duration {
	var used unix.Timespec
	require.NoError(b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used))
	return time.Duration(used.Nano())
}

// replayEntries returns the CPU time of Apply. A leader gets parsed requests, encodes responses and publishes views.
func replayEntries(b *testing.B, entries []Entry, isLeader bool) (used time.Duration) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	engine, err := Open(Options{Directory: b.TempDir(), RecordCacheBytes: 256 << 20, HistoryBytes: 16 << 20})
	require.NoError(b, err)
	defer engine.Close()
	var parser wire.Parser
	for index, entry := range entries {
		parser.Reset()
		for remaining := entry.Commands; isLeader && len(remaining) > 0; {
			var command Command
			command, remaining, _ = cutCommand(remaining)
			request, err := parser.ParseNext(command.Kind, command.Payload, "")
			if err != nil {
				request = nil
			}
			entry.Results, engine.eagerPublishes = append(entry.Results, &Result{Request: request, Response: make([]byte, 0, len(command.Payload))}), 1
		}
		start := getThreadTime(b)
		require.NoError(b, engine.Apply([]Entry{entry}))
		used += getThreadTime(b) - start
		if isLeader {
			entries[index].Outcomes = string(entry.AppendOutcomes(nil))
		}
	}
	return used
}

// BenchmarkReplay measures the state machine alone on recorded requests.
func BenchmarkReplay(b *testing.B) {
	entries, size := readLoggedEntries(b, 24<<10)
	replayEntries(b, entries, true) // It sets the outcomes.
	for _, role := range []string{"leader", "follower"} {
		b.Run(role, func(b *testing.B) {
			var used time.Duration
			for b.Loop() {
				used += replayEntries(b, entries, role == "leader")
			}
			b.ReportMetric(float64(used)/float64(b.N*size), "cpu-ns/B")
		})
	}
}
