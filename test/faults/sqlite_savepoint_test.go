package faults

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// Before 3.50.2, SQLite commits the frames of the row "saved" without checksums.
const commitAfterSavepoint = `BEGIN; SAVEPOINT batch; INSERT INTO results SELECT 'abandoned', randomblob(3000) FROM generate_series(1, 200);
	UPDATE results SET value = randomblob(3000) WHERE rowid BETWEEN 4250 AND 4350; ROLLBACK TO batch;
	INSERT INTO results VALUES ('saved', 0); COMMIT; INSERT INTO results VALUES ('saved', 1);`

func startSQLiteAfterSavepoint(t *testing.T, statements string) sqliteTransaction {
	// These 4,200 rows fill the first segment of the index. Each script has its own timeout.
	padding := slices.Repeat([]string{"INSERT INTO results SELECT 'padding', randomblob(3000) FROM generate_series(1, 300);"}, 14)
	s := startSQLiteTransaction(t, slices.Concat(
		[]string{"PRAGMA wal_autocheckpoint = 0; PRAGMA cache_size = 10; BEGIN;"}, padding, []string{"COMMIT;", commitAfterSavepoint + statements})...)
	log, err := readFile(s.nodes[1].getPath("test.db-wal"))
	require.NoError(t, err)
	const logHeaderBytes, frameBytes, saltOffset = 32, 24 + 4096, 8
	for offset := logHeaderBytes; offset+frameBytes <= len(log); offset += frameBytes {
		if binary.BigEndian.Uint64(log[offset+saltOffset:]) == 0 {
			return s
		}
	}
	t.Skip("this SQLite writes no frame without a checksum")
	return s
}

func (s sqliteTransaction) waitForWritersFence() error {
	_, err := readFile(s.nodes[1].getPath("test.db-shm"))
	return err
}

func requireSavedRows(t *testing.T, connection *testfs.Interpreter) {
	for _, statements := range []string{"", "INSERT INTO results VALUES ('later', 0);", "PRAGMA wal_checkpoint(TRUNCATE);"} {
		require.Equal(t, "ok\n2", connection.Execute(".output /dev/null\n"+statements+
			"\n.output\nPRAGMA integrity_check; SELECT count(*) FROM results WHERE name = 'saved';"), "after %q", statements)
	}
}

func TestSQLiteKeepsFramesWithoutChecksumsAfterACrash(t *testing.T) {
	t.Parallel()
	for name, crash := range map[string]func(*testing.T) (survivor *testfs.Interpreter){
		"reader": func(t *testing.T) *testfs.Interpreter {
			s := startSQLiteAfterSavepoint(t, "")
			require.Equal(t, "2", s.reader.Execute("SELECT count(*) FROM results WHERE name = 'saved';"))
			require.NoError(t, s.nodes[1].kill())
			return s.writer
		},
		"writer in a transaction": func(t *testing.T) *testfs.Interpreter {
			s := startSQLiteAfterSavepoint(t, insertRow)
			require.NoError(t, s.nodes[0].kill())
			return s.reader
		},
		"writer before its index": func(t *testing.T) *testfs.Interpreter {
			s := startSQLiteAfterSavepoint(t, insertRow)
			s.requireRow(s.commitWithFault("-shm", func() error { return errors.Join(s.nodes[0].kill(), s.waitForWritersFence()) }))
			return s.reader
		},
		"fence of the writer before its index": func(t *testing.T) *testfs.Interpreter {
			s := startSQLiteAfterSavepoint(t, insertRow)
			s.requireRow(s.commitWithFault("-shm", func() error { return errors.Join(s.nodes[0].pause(), s.waitForWritersFence(), s.nodes[0].resume()) }))
			return s.reader
		},
	} {
		t.Run(name, func(t *testing.T) {
			if !runInOwnProcess(t) {
				requireSavedRows(t, crash(t))
			}
		})
	}
}

// Without the watchdog nobody kills SQLite, which ignores the error of its unlock.
func TestSQLiteReportsNoLostCommitAfterFramesWithoutChecksums(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	s := startSQLiteAfterSavepoint(t, insertRow)
	isCommitted := s.commitWithFault("-shm", func() error {
		err := s.nodes[0].pause()
		for child := range strings.FieldsSeq(readThreadFiles(s.nodes[0].getProcess().PID, "children")) {
			pid, parseErr := strconv.Atoi(child)
			if err = errors.Join(err, parseErr); parseErr == nil {
				_ = unix.Kill(pid, unix.SIGKILL) // A child that makes one system call can have exited.
			}
		}
		return errors.Join(err, s.nodes[0].kill(), s.waitForWritersFence())
	})
	var violation error
	if count := s.reader.Execute("SELECT count(*) FROM results WHERE name = 'first';"); isCommitted && count != "1" {
		violation = fmt.Errorf("the reported commit has %s rows", count)
	}
	requireSavedRows(t, s.reader)
	knownbug.ExpectViolation(t, "L22", "has 0 rows", violation)
}
