package bench

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var testTree = Tree{FileCount: 25, FilesPerDirectory: 10, Sizes: DefaultSizes()}

func newTestAppend(sync, rotate string, tailerCount int) Append {
	return Append{
		Rate: 500, WorkerCount: 2, RecordSize: 100, Sync: sync, TailerCount: tailerCount,
		TailInterval: time.Millisecond, Rotate: rotate, RotateInterval: 40 * time.Millisecond,
	}
}

func TestWorkloadsPassOnALocalFileSystem(t *testing.T) {
	if testing.Short() {
		t.Skip("-short omits the slowest tests")
	}
	for index, test := range []struct {
		workload   Workload
		operations []string
	}{
		{newTestAppend(SyncFsync, RotateNone, 2), []string{"append", "close", "tail", "read-log"}},
		{newTestAppend(SyncNone, RotateNone, 1), []string{"append", "close", "tail", "read-log"}},
		{newTestAppend(SyncClose, MethodRename, 0), []string{"append", "rotate", "read-log"}},
		{newTestAppend(SyncNone, MethodRename, 0), []string{"append", "close", "rotate", "read-log"}},
		{newTestAppend(SyncClose, MethodTruncate, 0), []string{"append", "rotate", "read-log"}},
		{Overwrite{SlotSize: 700_000}, []string{"write", "read", "verify"}},
		{Rewrite{Size: 9000, Method: MethodTruncate}, []string{"write", "read"}},
		{Rewrite{Size: 9000, Method: MethodOverwrite}, []string{"write", "read"}},
		{Rewrite{Size: 9000, Method: MethodRename}, []string{"write", "read"}},
		{Flock{}, []string{"locked-update"}},
		{LockWaiters{WaiterCount: 20}, []string{"create-before", "create-during", "grant"}},
		{LockSignals{WorkerCount: 3, SignalInterval: time.Millisecond}, []string{"lock-signaled", "lock-others"}},
		{Recreate{WorkerCount: 4}, []string{"open", "append", "close", "unlink"}},
		{Renames{WorkerCount: 4, DirectoryCount: 3, EntryCount: 4}, []string{"rename", "verify"}},
		{ColdRead{PassCount: 1, WorkerCount: 2, TotalSize: 7 << 20, CallSize: 64 << 10}, []string{"write", "read"}},
		{Stream{Size: 3 << 20, CallSize: 1 << 20}, []string{"write", "read"}},
		{Reread{Size: 2 << 20}, []string{"create", "first-read", "read-4k", "read-1m", "mmap"}},
		{Random{Size: 2 << 20, WorkerCount: 3}, []string{"create", "read-4k", "write-4k", "reread-4k", "verify"}},
		{Disk{Random{Size: 2 << 20, WorkerCount: 3}, 64 << 10}, []string{"create", "write", "read", "read-4k", "write-4k", "reread-4k", "verify"}},
		{Untar{testTree}, []string{"extract", "verify"}},
		{Metadata{testTree}, []string{"create", "find", "ls-l", "du", "chmod-R", "mv", "verify-mv", "verify", "rm-rf", "verify-rm"}},
	} {
		t.Run(fmt.Sprint(index, test.workload.getName()), func(t *testing.T) {
			extendDurationUntil(t, fmt.Sprint("operations ", test.operations), func(duration time.Duration) bool {
				options := newTestOptions(t, 3)
				options.Duration = duration
				var names []string
				for _, operation := range requireCleanRun(t, options, test.workload).Operations {
					names = append(names, operation.Name)
				}
				require.Subset(t, test.operations, names)
				return slices.Equal(test.operations, names)
			})
		})
	}
}

func TestColdReadRepeatsItsPassesWithinTheReadRate(t *testing.T) {
	workload := ColdRead{WorkerCount: 1, TotalSize: 3 << 20, CallSize: 64 << 10, PassCount: 2, ReadRate: 60 << 20}
	reads := requireCleanRun(t, newTestOptions(t, 3), workload).GetOperation(OperationRead)
	require.EqualValues(t, 2*workload.TotalSize/workload.CallSize, reads.Count)
	require.Less(t, reads.BytesPerSecond, 1.1*float64(workload.ReadRate), "a slow machine only lowers the rate")
}

// Two unrelated directories behave as mounts that never see each other's changes.
func TestWorkloadsReportAnIncoherentMount(t *testing.T) {
	if testing.Short() {
		t.Skip("-short omits the slowest tests")
	}
	for _, test := range []struct {
		workload Workload
		// The second mount starts with this file, which has staleSize bytes of content key 0.
		staleName string
		staleSize int64
		operation string
	}{
		{newTestAppend(SyncClose, RotateNone, 0), logName, 0, "read-log"},
		{newTestAppend(SyncClose, RotateNone, 2), logName, 0, "tail"},
		{Overwrite{SlotSize: 100}, hotName, 200, "read"},
		{Rewrite{Size: 100, Method: MethodTruncate}, hotName, 100, "read"},
		{Flock{}, hotName, flockDataSize, "locked-update"},
		{ColdRead{PassCount: 1, WorkerCount: 1, TotalSize: 2 << 20, CallSize: 1 << 20}, "data0", 100, "read"},
		{Stream{Size: 1 << 20, CallSize: 1 << 20}, "data0", 100, "read"},
		{Reread{Size: 1 << 20}, dataName, 100, "read-1m"},
		{Random{Size: 1 << 20, WorkerCount: 1}, dataName, 1 << 20, "verify"},
		{Untar{testTree}, "unrelated", 0, "verify"},
	} {
		t.Run(test.workload.getName()+"-"+test.operation, func(t *testing.T) {
			extendDurationUntil(t, "a wrong answer", func(duration time.Duration) bool {
				options := newTestOptions(t, 1)
				options.Duration = duration
				options.Mounts, options.Keep = append(options.Mounts, newIncoherentMount(t)), true
				stalePath := newCPath(filepath.Join(options.Mounts[1], "leasefs-bench-1", test.staleName))
				require.NoError(t, newContent(options.Seed).createFile(stalePath, 0, test.staleSize, false))
				result, err := Run(t.Context(), options, test.workload)
				require.NoError(t, err)
				return result.GetOperation(test.operation).WrongAnswers > 0
			})
		})
	}
}

func newTestRun(t *testing.T) *run {
	return &run{content: newContent(1), recorder: &recorder{labels: []string{"mount"}}, roots: []string{t.TempDir()}}
}

func TestLogVerificationDetectsEachDeviation(t *testing.T) {
	current := newTestRun(t)
	getRecord := func(writer int, sequence uint64) []byte {
		record := make([]byte, 40)
		current.content.formatRecord(record, writer, sequence)
		return record
	}
	first, second, other := getRecord(0, 0), getRecord(0, 1), getRecord(1, 0)
	verifyLog := func(firstRecord sequenceRange, records ...[]byte) error {
		state := &appendRun{
			Append: Append{RecordSize: 40}, run: current, firstRecords: []sequenceRange{firstRecord, {}},
			started: make([]atomic.Uint64, 2), durable: make([]atomic.Uint64, 2),
		}
		state.durable[0].Store(2)
		state.durable[1].Store(1)
		require.NoError(t, os.WriteFile(current.getPath(0, logName).String(), slices.Concat(records...), 0o644))
		_, err := state.verifyLog(0)
		return err
	}
	require.NoError(t, verifyLog(sequenceRange{}, first, other, second))
	for name, records := range map[string][][]byte{
		"lost first":     {other, second},
		"lost last":      {first, other},
		"duplicated":     {first, other, second, second},
		"reordered":      {second, other, first},
		"interleaved":    {first[:20], other, first[20:], second},
		"corrupted":      {first, other, flipByte(second, 39)},
		"partial":        {first, other, second, first[:10]},
		"unknown writer": {first, other, second, getRecord(2, 0)},
	} {
		require.ErrorIs(t, verifyLog(sequenceRange{}, records...), errWrongAnswer, name)
	}
	require.NoError(t, verifyLog(sequenceRange{1, 1}, other, second))
	require.ErrorIs(t, verifyLog(sequenceRange{1, 1}, first, other, second), errWrongAnswer, "survived a truncation")
	require.ErrorIs(t, verifyLog(sequenceRange{1, 1}, other), errWrongAnswer, "lost after a truncation")
}

func TestVersionVerificationAcceptsOnlyPossibleStates(t *testing.T) {
	generator := newContent(1)
	getVersion := func(version uint64) []byte { return generator.getBytes(version, 0, 100) }
	mixed := slices.Concat(getVersion(1)[:50], getVersion(2)[50:])
	for name, test := range map[string]struct {
		method   string
		data     []byte
		versions sequenceRange
		isValid  bool
	}{
		"current":                   {MethodRename, getVersion(2), sequenceRange{1, 2}, true},
		"stale":                     {MethodTruncate, getVersion(1), sequenceRange{2, 3}, false},
		"mixed during an overwrite": {MethodOverwrite, mixed, sequenceRange{1, 2}, true},
		"mixed after an overwrite":  {MethodOverwrite, mixed, sequenceRange{2, 2}, false},
		"mixed during a rename":     {MethodRename, mixed, sequenceRange{1, 2}, false},
		"empty during a truncation": {MethodTruncate, nil, sequenceRange{1, 2}, true},
		"empty after a truncation":  {MethodTruncate, nil, sequenceRange{2, 2}, false},
		"short during an overwrite": {MethodOverwrite, mixed[:99], sequenceRange{1, 2}, false},
		"too long":                  {MethodTruncate, generator.getBytes(2, 0, 101), sequenceRange{1, 2}, false},
	} {
		err := Rewrite{Size: 100, Method: test.method}.verifyVersion(generator, newCPath(hotName), test.data, test.versions)
		require.Equal(t, test.isValid, err == nil, "%s: %v", name, err)
	}
}

func TestSecondFlockHolderIsAWrongAnswer(t *testing.T) {
	state := &flockRun{run: newTestRun(t)}
	state.holderCount.Add(1)
	require.ErrorContains(t, state.updateData(file{path: newCPath(hotName)}), "exclusive flock has 2 holders")
}

func TestRangeAndMappingVerificationDetectCorruption(t *testing.T) {
	current := newTestRun(t)
	path := current.getPath(0, dataName)
	require.NoError(t, current.createData(t.Context(), blockSize))
	require.NoError(t, withFile(path, unix.O_RDWR, func(opened file) error {
		require.NoError(t, current.content.verifyMapping(opened, 0, blockSize))
		require.NoError(t, opened.writeAt(flipByte(current.content.getBytes(0, 5000, 1), 0), 5000))
		require.ErrorContains(t, current.content.verifyMapping(opened, 0, blockSize), "offset 5000")
		current.readRange(t.Context(), current.startPhase("read"), transfer{name: dataName, end: blockSize, callSize: pageSize}, blockSize)
		require.NoError(t, os.Truncate(path.String(), 0))
		require.ErrorContains(t, current.content.verifyMapping(opened, 0, blockSize), "read the mapping")
		return nil
	}))
	result := current.takeSnapshot()
	require.EqualValues(t, 1, result.GetOperation("read").Count)
	require.EqualValues(t, 1, result.GetOperation("read").WrongAnswers)
}

func TestTreeVerificationDetectsEachDeviation(t *testing.T) {
	for name, modify := range map[string]func(path string) error{
		"missing": os.Remove,
		"extra":   func(path string) error { return os.WriteFile(path+"0", nil, 0o644) },
		"type":    func(path string) error { return errors.Join(os.Remove(path), os.Mkdir(path, 0o755)) },
		"mode":    func(path string) error { return os.Chmod(path, 0o600) },
		"mtime":   func(path string) error { return os.Chtimes(path, time.Time{}, time.Unix(1, 0)) },
		"data": func(path string) error {
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			return errors.Join(os.WriteFile(path, flipByte(data, 0), 0), os.Chtimes(path, time.Time{}, time.Unix(initialTime+24, 0)))
		},
	} {
		model := newTreeModel(testTree, newTestRun(t))
		require.NoError(t, model.createConcurrently(t.Context()))
		require.True(t, model.verifyTree(t.Context(), 0))
		require.NoError(t, modify(model.getDirectoryPath(0, 2)+"/"+getEntryName(24)))
		require.False(t, model.verifyTree(t.Context(), 0), name)
		require.False(t, model.verifyAbsence("verify-mv", treeName))
		result := model.takeSnapshot()
		errorCount, wrongAnswerCount := result.CountFailures()
		require.Equal(t, []int64{0, 2}, []int64{errorCount, wrongAnswerCount}, name)
	}
}

func TestBlockedCallEndsTheRunAfterTheTimeout(t *testing.T) {
	options := newTestOptions(t, 1)
	options.Mounts, options.Keep, options.Timeout = append(options.Mounts, newIncoherentMount(t)), true, 2*time.Second
	// Opening a FIFO for reading blocks until it has a writer.
	fifo := filepath.Join(options.Mounts[1], "leasefs-bench-1", "data0")
	require.NoError(t, unix.Mkfifo(fifo, 0o644))
	_, err := Run(t.Context(), options, Stream{Size: pageSize, CallSize: pageSize})
	require.ErrorContains(t, err, "no call completed within the timeout of 2s")
	require.NoError(t, withFile(newCPath(fifo), unix.O_RDWR, func(file) error { return nil }))
}
