package faults

import (
	"cmp"
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/faults/proxy"
	"github.com/leasefs/leasefs/test/testfs"
)

// sqliteTransaction is an uncommitted insert on the first node. The connection on the second keeps SQLite from
// rebuilding its index at the next open.
type sqliteTransaction struct {
	*cluster
	writer, reader *testfs.Interpreter
}

func startSQLiteTransaction(t *testing.T, scripts ...string) sqliteTransaction {
	testfs.SkipWithoutPrograms(t, "sqlite3")
	c := startCluster(t, clusterOptions{nodeCount: 2, diskSize: 64 << 20})
	writer := testfs.StartSQLite(t, c.nodes[0].getPath("test.db"))
	require.Equal(t, "wal", writer.Execute("PRAGMA journal_mode = WAL; CREATE TABLE results (name, value);"))
	reader := testfs.StartSQLite(t, c.nodes[1].getPath("test.db"))
	require.Equal(t, "0", reader.Execute("SELECT count(*) FROM results;"))
	for _, statements := range scripts {
		require.Equal(t, "started", writer.Execute(".output /dev/null\n"+statements+"\n.output\nSELECT 'started';"))
	}
	return sqliteTransaction{c, writer, reader}
}

// commit reports whether SQLite has reported success.
func (s sqliteTransaction) commit() bool {
	return s.writer.Execute("COMMIT; SELECT 'committed';") == "committed"
}

// commitWithFault calls injectFault in place of the first publication of the file with name suffix.
func (s sqliteTransaction) commitWithFault(suffix string, injectFault func() error) bool {
	var isSelected atomic.Bool
	faultErrors := make(chan error, 1)
	remove := s.nodes[0].proxy.InterceptCommits(func(ctx context.Context, request *pb.TxnRequest, send proxy.Sender) (*pb.TxnResponse, error) {
		if strings.Contains(request.String(), "test.db"+suffix) && !isSelected.Swap(true) {
			faultErrors <- injectFault()
		}
		return send(ctx)
	})
	defer remove()
	isCommitted := s.commit()
	require.True(s.t, isSelected.Load(), "the file was not published")
	require.NoError(s.t, <-faultErrors)
	return isCommitted
}

// requireRow checks before and after a write, which would overwrite the frames that the index lacks.
func (s sqliteTransaction) requireRow(isCommitted bool) {
	for _, statements := range []string{"", "INSERT INTO results VALUES ('later', 0);"} {
		require.Equal(s.t, "ok", s.reader.Execute(statements+"PRAGMA integrity_check;"))
		if isCommitted {
			require.Equal(s.t, "1", s.reader.Execute("SELECT count(*) FROM results WHERE name = 'first';"), "rows of the reported commit")
		}
	}
}

// With the small cache, the log has frames before the COMMIT, so its first commit to the store is a publication.
const (
	insertRow          = "PRAGMA cache_size = 10; BEGIN; INSERT INTO results VALUES ('first', randomblob(100000));"
	insertUnsyncedRow  = "PRAGMA synchronous = NORMAL; " + insertRow
	rewriteSpilledRows = `PRAGMA synchronous = OFF; PRAGMA cache_size = 10; BEGIN;
		WITH RECURSIVE numbers (value) AS (SELECT 1 UNION ALL SELECT value + 1 FROM numbers LIMIT 100)
		INSERT INTO results SELECT iif(value = 1, 'first', 'other'), randomblob(3000) FROM numbers;
		UPDATE results SET value = randomblob(3000);`
)

// SQLite ignores the error of the unlock that publishes its index.
func TestSQLiteCommitSurvivesTheLossOfItsNode(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		statements, suffix string
		pauses             bool
	}{
		"kill before the index":         {insertRow, "-shm", false},
		"pause before an unsynced log":  {insertUnsyncedRow, "-wal", true},
		"kill before rewritten frames":  {rewriteSpilledRows, "-wal", false},
		"pause after an unsynced write": {insertUnsyncedRow, "-shm", true},
	} {
		t.Run(name, func(t *testing.T) {
			if runInOwnProcess(t) {
				return
			}
			s := startSQLiteTransaction(t, testCase.statements)
			s.requireRow(s.commitWithFault(testCase.suffix, func() error {
				stop, restart := s.nodes[0].kill, func() error { return nil }
				if testCase.pauses {
					stop, restart = s.nodes[0].pause, s.nodes[0].resume
				}
				if err := stop(); err != nil {
					return err
				}
				_, err := readFile(s.nodes[1].getPath("test.db-shm")) // It waits for the fence.
				return cmp.Or(restart(), err)
			}))
		})
	}
}

func TestSQLiteCommitSurvivesAFailedWriteOfItsIndex(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	s := startSQLiteTransaction(t, insertRow)
	cleared := make(chan struct{})
	isCommitted := s.commitWithFault("-wal", func() error {
		clearHook, err := s.setHook(s.nodes[0], hook.DiskWriteError, "")
		if err == nil {
			time.AfterFunc(chunkio.RetryTimeout+2*time.Second, func() { clearHook(); close(cleared) })
		}
		return err
	})
	require.True(t, isCommitted)
	<-cleared
	s.requireRow(isCommitted)
}

func TestSQLiteReportsNoCommitThatAFullVolumeHasLost(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	// After the checkpoint, the frames overwrite old ones, for which no write is refused in advance.
	s := startSQLiteTransaction(t, `INSERT INTO results VALUES ('old', randomblob(3000000)); PRAGMA wal_checkpoint;
		PRAGMA synchronous = NORMAL; BEGIN; INSERT INTO results VALUES ('first', randomblob(1500000));`)
	filler := s.nodes[1].getPath("filler")
	require.NoError(t, fillVolume(t.Context(), filler))
	isCommitted := s.commit()
	s.writer.Kill() // Until a failed writer has closed the log, its loss also fails one commit of another connection.
	require.NoError(t, writeFile(filler, nil))
	s.requireRow(isCommitted)
}
