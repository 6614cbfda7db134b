package promises

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// SQLite syncs a hot journal before a rollback, and its log before a checkpoint, through descriptors that have written nothing.
func TestSQLiteRecoversFromALossInAFence(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "sqlite3")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	suffixes := map[string]string{"DELETE": "-journal", "TRUNCATE": "-journal", "PERSIST": "-journal", "WAL": "-wal"}
	writers := map[string]*testfs.Interpreter{}
	for mode := range suffixes {
		writers[mode] = testfs.StartSQLite(t, cluster.GetMount(0, mode))
		writers[mode].Execute("PRAGMA journal_mode = " + mode + ";")
		require.Empty(t, writers[mode].Execute(`CREATE TABLE results (version, padding);
			INSERT INTO results SELECT 'committed', randomblob(2000) FROM generate_series(1, 100);
			PRAGMA cache_size = 5; BEGIN; UPDATE results SET version = 'abandoned' WHERE rowid <= 50;`))
	}
	for mode, writer := range writers { // The last writes follow all others, because the node publishes a buffer after 5 s.
		if mode != "WAL" {
			require.Empty(t, writer.Execute("PRAGMA cache_size = 1000;"))
		}
		require.Empty(t, writer.Execute("UPDATE results SET version = 'abandoned';"))
	}
	cluster.GetNode(0).Pause()
	testfs.RunScript(t, cluster.GetMount(1), "touch ./*") // It waits for the fence.
	cluster.GetNode(0).Resume()
	testfs.WaitForService(t, cluster.GetMount(0))
	for mode, suffix := range suffixes {
		require.Equal(t, "writer-died", listLossCauses(t, cluster)["/"+mode+suffix])
		writers[mode].Kill()
		for _, nodeIndex := range []int{1, 0} {
			require.Equal(t, "ok\ncommitted|100", testfs.StartSQLite(t, cluster.GetMount(nodeIndex, mode)).Execute(`.output /dev/null
PRAGMA journal_mode = `+mode+`; PRAGMA wal_checkpoint; UPDATE results SET padding = randomblob(2000);
.output
PRAGMA integrity_check; SELECT version, count(*) FROM results GROUP BY version;`), mode)
		}
	}
}
