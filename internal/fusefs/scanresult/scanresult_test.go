package scanresult

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func openTable(t *testing.T, path string) *Table {
	table, err := Open(path)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Close(table.file)) })
	return table
}

func TestOnlyALaterIntactScanOfTheProcessProvesAbsence(t *testing.T) {
	const process, startTime, openInode, closedInode = 7, 100, 5, 6
	path := t.TempDir() + "/scans"
	scanner, closer := openTable(t, path), openTable(t, path)
	require.False(t, closer.ProvesAbsence(process, 0, closedInode), "an empty file")
	var result Result
	result.AddInode(openInode)
	scanner.Publish(process, startTime, &result)

	require.True(t, closer.ProvesAbsence(process, startTime-1, closedInode))
	require.False(t, closer.ProvesAbsence(process, startTime-1, openInode))
	require.False(t, closer.ProvesAbsence(process, startTime, closedInode), "a scan that can have begun earlier")
	require.False(t, closer.ProvesAbsence(process+slotCount, 0, closedInode), "another process in the same slot")
	require.False(t, (&Table{closer.file, closer.scope + 1}).ProvesAbsence(process, 0, closedInode), "another namespace")

	index, _ := locateBit(openInode)
	_, err := unix.Pwrite(scanner.file, []byte{0}, getSlotOffset(process)+int64(index))
	require.NoError(t, err)
	require.False(t, closer.ProvesAbsence(process, 0, openInode), "a torn result")
}

func TestStartIsRecentOnlyWithinBothBounds(t *testing.T) {
	table := openTable(t, t.TempDir()+"/scans")
	require.False(t, table.HasRecentStart(7, 0, time.Hour))
	startTime := table.NoteStart(7)
	require.True(t, table.HasRecentStart(7, startTime-1, time.Hour))
	require.False(t, table.HasRecentStart(7, startTime, time.Hour))
	require.False(t, table.HasRecentStart(7, 0, 0))
	require.False(t, table.HasRecentStart(8, 0, time.Hour))
}

func TestOpenRefusesAFileThatOthersCanWrite(t *testing.T) {
	for name, change := range map[string]func(path string) error{
		"mode":      func(path string) error { return os.Chmod(path, 0o666) },
		"hard link": func(path string) error { return os.Link(path, path+".link") },
		"owner":     func(path string) error { return os.Chown(path, 1001, 1001) },
	} {
		t.Run(name, func(t *testing.T) {
			if name == "owner" && os.Geteuid() != 0 {
				t.Skip("chown(2) needs root")
			}
			path := t.TempDir() + "/scans"
			openTable(t, path)
			require.NoError(t, change(path))
			_, err := Open(path)
			require.Error(t, err)
		})
	}
}
