package applications

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// connectInWALMode returns an open connection on each node, so that none rebuilds the mapped index from the log.
func connectInWALMode(t *testing.T) (cluster *harness.Cluster, writer, reader *testfs.Interpreter) {
	t.Helper()
	testfs.SkipWithoutPrograms(t, "sqlite3")
	cluster = harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	writer = testfs.StartSQLite(t, cluster.GetMount(0, "test.db"))
	require.Equal(t, "wal", writer.Execute(`PRAGMA journal_mode = WAL; CREATE TABLE results (version); CREATE TABLE other (value);
		INSERT INTO results VALUES ('old');`))
	writer.Execute("PRAGMA wal_checkpoint;")
	reader = testfs.StartSQLite(t, cluster.GetMount(1, "test.db"))
	require.Equal(t, "0", reader.Execute("SELECT count(*) FROM other;"))
	return cluster, writer, reader
}

func TestSQLiteReadsAnUnsyncedLogOfAnotherNode(t *testing.T) {
	t.Parallel()
	_, writer, reader := connectInWALMode(t)
	require.Empty(t, writer.Execute("PRAGMA synchronous = NORMAL; UPDATE results SET version = 'new';"))
	require.Equal(t, "new", reader.Execute("SELECT version FROM results;"))
}

// The open transaction limits the checkpoint, which then does not sync the database.
func TestSQLiteReadsAPartialCheckpointOfAnotherNode(t *testing.T) {
	t.Parallel()
	_, writer, reader := connectInWALMode(t)
	require.Empty(t, writer.Execute("UPDATE results SET version = 'new';"))
	require.Equal(t, "0", reader.Execute("BEGIN; SELECT count(*) FROM other;"))
	require.Equal(t, "0|2|1", writer.Execute("INSERT INTO other VALUES (1); PRAGMA wal_checkpoint;"))
	require.Equal(t, "new", reader.Execute("COMMIT; SELECT version FROM results;"))
}

func TestSQLiteCommitSurvivesACrashBesideAnotherConnection(t *testing.T) {
	t.Parallel()
	cluster, writer, reader := connectInWALMode(t)
	require.Empty(t, writer.Execute("UPDATE results SET version = 'new';"))
	cluster.GetNode(0).Kill()
	require.Equal(t, "new", reader.Execute("SELECT version FROM results;"))
}

// SQLite ignores the error of the unlock that publishes its index, and then reports the commit.
func TestSQLiteReportsNoCommitThatACrashHasLost(t *testing.T) {
	t.Parallel()
	cluster, _, reader := connectInWALMode(t)
	const insertRows = `yes "INSERT INTO other VALUES (1); SELECT 'committed';" | head -n 5000 | sqlite3 -bail test.db 2>/dev/null || true`
	outputPath := t.TempDir() + "/output"
	testfs.WriteFile(t, outputPath, "")
	countCommits := func() int {
		output, err := os.ReadFile(outputPath)
		require.NoError(t, err)
		return strings.Count(string(output), "committed\n")
	}
	workloadErr := make(chan error, 1)
	go func() {
		_, err := testfs.TryScript(t.Context(), filepath.Dir(outputPath), `cd "$1"; exec >"$2"; `+insertRows, cluster.GetMount(0), outputPath)
		workloadErr <- err
	}()
	harness.WaitUntil(t, "SQLite reports a commit", func() bool { return countCommits() > 0 })
	time.Sleep(time.Second)
	cluster.GetNode(0).Kill()
	require.NoError(t, <-workloadErr)
	rowCount, err := strconv.Atoi(reader.Execute("SELECT count(*) FROM other;"))
	require.NoError(t, err)
	require.GreaterOrEqual(t, rowCount, countCommits(), "rows of the reported commits")
}
