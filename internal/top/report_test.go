package top

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startFakeNode serves counters that grow with each scrape: 90 requests below 1 ms, 10 below 2 ms and 2 MiB read.
func startFakeNode(t *testing.T, name string, restarts bool) Target {
	var scrapeCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path == HotInodesPath {
			fmt.Fprint(response, `[{"inode": 7, "count": 3}, {"inode": 9, "count": 5}]`)
			return
		}
		count := scrapeCount.Add(1)
		if restarts {
			fmt.Fprintf(response, "# TYPE process_start_time_seconds gauge\nprocess_start_time_seconds %d\n", count)
		}
		fmt.Fprintf(response, `# TYPE leasefs_request_duration_seconds histogram
leasefs_request_duration_seconds_bucket{operation="lookup",le="0.001"} %d
leasefs_request_duration_seconds_bucket{operation="lookup",le="0.002"} %d
leasefs_request_duration_seconds_bucket{operation="lookup",le="+Inf"} %[2]d
# TYPE leasefs_disk_read_bytes_total counter
leasefs_disk_read_bytes_total %d
# TYPE leasefs_locks_held gauge
leasefs_locks_held 4
`, 90*count, 100*count, count<<21)
	}))
	t.Cleanup(server.Close)
	return Target{Name: name, Address: server.Listener.Addr().String()}
}

func TestReportSumsTheIncreaseOfRunningNodes(t *testing.T) {
	closed := httptest.NewServer(nil)
	closed.Close()
	targets := []Target{
		startFakeNode(t, "a", false), startFakeNode(t, "b", false), startFakeNode(t, "restarted", true),
		{Name: "dead", Address: closed.Listener.Addr().String()},
	}
	previous, current := Scrape(t.Context(), targets, time.Minute), Scrape(t.Context(), targets, time.Minute)
	for index := range current {
		current[index].time = previous[index].time.Add(2 * time.Second)
	}

	var output strings.Builder
	require.NoError(t, WriteReport(&output, previous, current, 1))
	lines := strings.Split(regexp.MustCompile(` {2,}`).ReplaceAllString(output.String(), "|"), "\n")
	require.Equal(t, "restarted has just started", lines[0])
	require.Contains(t, lines[1], "dead is unreachable")
	require.Equal(t, []string{
		"total (2)|100|1.9ms|2.0 MiB|0 B|0|-|0|8|0 B",
		"a|50|1.9ms|1.0 MiB|0 B|0|-|0|4|0 B",
		"", "OPERATION|REQUESTS/S|P50|P99", "lookup|100|560µs|1.9ms",
		"", "INODE|REQUESTS|NODES", "9|10|2", "",
	}, lines[3:])
}
