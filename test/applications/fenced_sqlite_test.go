package applications

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// A connection is in a write transaction while its node is fenced. It is killed, because its COMMIT would overwrite the
// successor's committed transaction, or remove the journal of the successor's open one.
func TestFencedSQLiteWriterChangesNothing(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "sqlite3")
	for _, journalMode := range []string{"DELETE", "TRUNCATE", "PERSIST", "WAL"} {
		t.Run(journalMode, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
			connect := func(nodeIndex int) *testfs.Interpreter {
				connection := testfs.StartSQLite(t, cluster.GetMount(nodeIndex, "test.db"))
				connection.Execute("PRAGMA journal_mode = " + journalMode + "; PRAGMA cache_size = 5;")
				return connection
			}
			fenced := connect(0)
			require.Empty(t, fenced.Execute(`CREATE TABLE writers (name); CREATE TABLE results (version, padding);
				INSERT INTO results SELECT 'committed', randomblob(2000) FROM generate_series(1, 100);
				BEGIN IMMEDIATE; INSERT INTO writers VALUES ('fenced');`))
			testfs.RunScript(t, cluster.GetMount(0), "sync test.db*")

			cluster.GetNode(0).Pause()
			testfs.RunScript(t, cluster.GetMount(1), "touch test.db") // It waits for the fence.
			successor := connect(1)
			require.Empty(t, successor.Execute("INSERT INTO writers VALUES ('successor');"))
			cluster.GetNode(0).Resume()
			testfs.WaitForService(t, cluster.GetMount(0))
			if journalMode == "WAL" {
				require.Equal(t, "successor", connect(0).Execute("SELECT name FROM writers;"))
			} else {
				require.Empty(t, successor.Execute("BEGIN IMMEDIATE; UPDATE results SET version = 'abandoned';"))
			}
			fenced.RequireKilled()
			successor.Kill()

			require.Equal(t, "ok\nsuccessor\ncommitted|100", connect(1).Execute(
				"PRAGMA integrity_check; SELECT name FROM writers; SELECT version, count(*) FROM results GROUP BY version;"))
		})
	}
}
