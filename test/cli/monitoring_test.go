package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/monitoring"
	"github.com/leasefs/leasefs/test/harness"
)

var metricNamePattern = regexp.MustCompile(`\bleasefs_[a-z0-9_]+`)

func TestDashboardAlertsAndDocsUseExportedMetrics(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1, Store: "builtin"})
	writeFile(t, cluster.GetMount(0, "file"), "content")
	exported := map[string]bool{}
	for _, process := range []*harness.Process{cluster.GetNode(0), cluster.GetReplica(0)} {
		body, err := monitoring.Fetch(t.Context(), process.MetricsAddress, "/metrics")
		require.NoError(t, err)
		require.NotContains(t, string(body), "\netcd_")
		for _, name := range metricNamePattern.FindAllString(string(body), -1) {
			exported[name] = true
		}
	}

	root := harness.GetModuleRoot(t)
	for _, path := range []string{"packaging/monitoring/dashboard.json", "packaging/monitoring/alerts.yaml", "docs/monitoring.md"} {
		content := readFile(t, filepath.Join(root, path))
		require.True(t, filepath.Ext(path) != ".json" || json.Valid([]byte(content)))
		names := metricNamePattern.FindAllString(content, -1)
		require.NotEmpty(t, names)
		for _, name := range names {
			require.True(t, exported[name], "%s uses %s, which no process exports", path, name)
		}
	}
}

func TestHealthProfilesAndJSONLogs(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1, Env: []string{"LEASEFS_LOG_FORMAT=json"}})
	fetch := func(path string) error {
		_, err := monitoring.Fetch(t.Context(), cluster.GetNode(0).MetricsAddress, path)
		return err
	}
	require.NoError(t, fetch("/health"))
	require.ErrorContains(t, fetch("/debug/pprof/heap"), "404")

	cluster.GetReplica(0).Pause()
	harness.WaitUntil(t, "an unhealthy node", func() bool { return strings.Contains(fmt.Sprint(fetch("/health")), "503") })
	cluster.GetReplica(0).Resume()
	harness.WaitUntil(t, "a healthy node", func() bool { return fetch("/health") == nil })

	cluster.GetNode(0).Terminate()
	cluster.Up("LEASEFS_PPROF=true")
	require.NoError(t, fetch("/debug/pprof/heap"))
	log := cluster.GetNode(0).ReadLog()
	require.NotEmpty(t, log)
	for line := range strings.Lines(log) {
		require.True(t, json.Valid([]byte(line)), line)
	}
}

func TestTopShowsLiveActivity(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 3, Replicas: 1})
	cluster.GetNode(2).Terminate()
	writeFile(t, cluster.GetMount(0, "hot"), "content")
	info, err := os.Stat(cluster.GetMount(0, "hot"))
	require.NoError(t, err)

	top := harness.StartProcess(t, nil, "top", "--dir", cluster.Directory, "--refresh", "200ms")
	expected := regexp.MustCompile(fmt.Sprintf(`(?s)node2 is unreachable.*total \(2\) +[1-9].*\nwrite +[1-9].*\n%d +[1-9]`, info.Sys().(*syscall.Stat_t).Ino))
	harness.WaitUntil(t, "activity in the output of top", func() bool {
		writeFile(t, cluster.GetMount(0, "hot"), "content")
		readFile(t, cluster.GetMount(1, "hot"))
		return expected.MatchString(top.ReadLog())
	})
	top.Terminate()

	cluster.Down()
	cluster.Run("top").RequireFailure(t, "no node answers")
}
