package top

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	dto "github.com/prometheus/client_model/go"
)

const (
	requestDurationMetric = "leasefs_request_duration_seconds"
	commitDurationMetric  = "leasefs_store_commit_duration_seconds"
)

// interval is two successful samples of the same process.
type interval struct {
	previous, current *Sample
}

// intervals are summed into one row.
type intervals []interval

// sumHistogram returns the new observations of a histogram. If operation is not empty, it selects
// the series with that label.
func (all intervals) sumHistogram(name, operation string) histogram {
	sum := histogram{}
	for _, interval := range all {
		for sample, sign := range map[*Sample]float64{interval.current: 1, interval.previous: -1} {
			for _, metric := range sample.families[name].GetMetric() {
				if operation == "" || getOperation(metric) == operation {
					sum.addMetric(metric, sign)
				}
			}
		}
	}
	return sum
}

func (all intervals) getMeanSeconds() (seconds float64) {
	for _, interval := range all {
		seconds += interval.current.time.Sub(interval.previous.time).Seconds()
	}
	return seconds / float64(len(all))
}

func (all intervals) sumRate(name string) (increase float64) {
	for _, interval := range all {
		increase += interval.current.getValue(name) - interval.previous.getValue(name)
	}
	return increase / all.getMeanSeconds()
}

func (all intervals) sumGauge(name string) (sum float64) {
	for _, interval := range all {
		sum += interval.current.getValue(name)
	}
	return sum
}

// WriteReport writes the activity between two results of Scrape for the same targets. Each table has at
// most rowLimit rows, the busiest first.
func WriteReport(output io.Writer, previous, current []Sample, rowLimit int) error {
	var all intervals
	for index := range current {
		before, after := &previous[index], &current[index]
		const startTime = "process_start_time_seconds"
		switch {
		case after.Err != nil:
			fmt.Fprintf(output, "%s is unreachable: %v\n", after.name, after.Err)
		case before.Err != nil || before.getValue(startTime) != after.getValue(startTime):
			fmt.Fprintf(output, "%s has just started\n", after.name)
		default:
			all = append(all, interval{before, after})
		}
	}
	if len(all) == 0 {
		return nil
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	writeNodeTable(table, all, rowLimit)
	writeOperationTable(table, all, rowLimit)
	writeInodeTable(table, all, rowLimit)
	return table.Flush()
}

// row is a line of a table with its sort key.
type row struct {
	activity float64
	text     string
}

func writeBusiestRows(table io.Writer, rows []row, rowLimit int) {
	slices.SortStableFunc(rows, func(a, b row) int { return cmp.Compare(b.activity, a.activity) })
	for _, row := range rows[:min(len(rows), rowLimit)] {
		fmt.Fprintln(table, row.text)
	}
}

func writeNodeTable(table io.Writer, all intervals, rowLimit int) {
	fmt.Fprintln(table, "NODE\tREQUESTS/S\tP99\tREAD/S\tWRITTEN/S\tCOMMITS/S\tCOMMIT P99\tRECALLS/S\tLOCKS\tDIRTY")
	fmt.Fprintln(table, buildNodeRow(fmt.Sprintf("total (%d)", len(all)), all).text)
	var rows []row
	for _, interval := range all {
		rows = append(rows, buildNodeRow(interval.current.name, intervals{interval}))
	}
	writeBusiestRows(table, rows, rowLimit)
}

func buildNodeRow(name string, all intervals) row {
	requests, commits := all.sumHistogram(requestDurationMetric, ""), all.sumHistogram(commitDurationMetric, "")
	seconds := all.getMeanSeconds()
	return row{requests.getCount(), fmt.Sprintf("%s\t%.0f\t%s\t%s\t%s\t%.0f\t%s\t%.0f\t%.0f\t%s", name,
		requests.getCount()/seconds, requests.formatQuantile(0.99),
		humanize.IBytes(uint64(all.sumRate("leasefs_disk_read_bytes_total"))),
		humanize.IBytes(uint64(all.sumRate("leasefs_disk_written_bytes_total"))),
		commits.getCount()/seconds, commits.formatQuantile(0.99), all.sumRate("leasefs_recalls_total"),
		all.sumGauge("leasefs_locks_held"), humanize.IBytes(uint64(all.sumGauge("leasefs_dirty_bytes"))))}
}

func writeOperationTable(table io.Writer, all intervals, rowLimit int) {
	operations := map[string]bool{}
	for _, interval := range all {
		for _, metric := range interval.current.families[requestDurationMetric].GetMetric() {
			operations[getOperation(metric)] = true
		}
	}
	var rows []row
	for _, operation := range slices.Sorted(maps.Keys(operations)) {
		if requests := all.sumHistogram(requestDurationMetric, operation); requests.getCount() > 0 {
			rows = append(rows, row{requests.getCount(), fmt.Sprintf("%s\t%.0f\t%s\t%s", operation,
				requests.getCount()/all.getMeanSeconds(), requests.formatQuantile(0.5), requests.formatQuantile(0.99))})
		}
	}
	fmt.Fprintln(table, "\nOPERATION\tREQUESTS/S\tP50\tP99")
	writeBusiestRows(table, rows, rowLimit)
}

func writeInodeTable(table io.Writer, all intervals, rowLimit int) {
	counts, nodeCounts := map[uint64]uint64{}, map[uint64]int{}
	for _, interval := range all {
		for _, hot := range interval.current.hotInodes {
			counts[hot.Inode] += hot.Count
			nodeCounts[hot.Inode]++
		}
	}
	var rows []row
	for _, inode := range slices.Sorted(maps.Keys(counts)) {
		rows = append(rows, row{float64(counts[inode]), fmt.Sprintf("%d\t%d\t%d", inode, counts[inode], nodeCounts[inode])})
	}
	fmt.Fprintln(table, "\nINODE\tREQUESTS\tNODES")
	writeBusiestRows(table, rows, rowLimit)
}

func getOperation(metric *dto.Metric) string {
	for _, label := range metric.GetLabel() {
		if label.GetName() == "operation" {
			return label.GetValue()
		}
	}
	return ""
}
