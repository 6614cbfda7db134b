package applications

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/testfs"
)

func TestSQLiteWriters(t *testing.T) {
	testfs.SkipWithoutPrograms(t, "sqlite3")
	const mountCount, transactionCount = 3, 40
	suite := testfs.NewSuite(t, mountCount)
	const runSQL = `sqlite3 -bail -cmd '.timeout 120000' test.db <<< "$1"`
	for _, journalMode := range []string{"DELETE", "TRUNCATE", "PERSIST", "WAL"} {
		suite.RunOnAllMounts(journalMode, func(t *testing.T, directories []string) {
			testfs.RunScript(t, directories[0], runSQL, "PRAGMA journal_mode = "+journalMode+`; CREATE TABLE counter (value); INSERT INTO counter VALUES (0);
				CREATE TABLE records (sequence INTEGER PRIMARY KEY, writer, payload); CREATE INDEX by_payload ON records (payload);`)
			start := time.Now()
			testfs.RunConcurrently(t, mountCount, func(writer int) error {
				// A stale read of the counter would violate the primary key.
				transaction := fmt.Sprintf(`BEGIN IMMEDIATE; UPDATE counter SET value = value + 1;
					INSERT INTO records SELECT value, %d, randomblob(3000) FROM counter; COMMIT;`, writer)
				statements := "PRAGMA journal_mode = " + journalMode + ";" + strings.Repeat(transaction, transactionCount)
				_, err := testfs.TryScript(t.Context(), directories[writer], runSQL, statements)
				return err
			})
			t.Logf("sqlite %s took %.3f s", journalMode, time.Since(start).Seconds())
			for _, directory := range directories {
				output := testfs.RunScript(t, directory, runSQL, "PRAGMA integrity_check; SELECT count(*), max(sequence) FROM records;")
				require.Equal(t, fmt.Sprintf("ok\n%[1]d|%[1]d\n", mountCount*transactionCount), output)
			}
		})
	}
}
