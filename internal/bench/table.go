package bench

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
)

// TableOptions select the rows that follow each operation's total.
type TableOptions struct {
	PerSecond, PerMount bool
}

// WriteTable writes the result as text.
func (r *Result) WriteTable(output io.Writer, options TableOptions) error {
	var text strings.Builder
	fmt.Fprintf(&text, "%s, seed %d", r.Workload, r.Seed)
	if r.OfferedRate > 0 {
		fmt.Fprintf(&text, ", open loop at %.0f/s", r.OfferedRate)
	}
	text.WriteString("\noperation\tcount\tper second\tMB/s\tp50 ms\tp99 ms\tp99.9 ms\tmax ms\terrors\twrong answers\tseconds\tmin count per mount\n")
	for index := range r.Operations {
		operation := &r.Operations[index]
		operation.writeRow(&text, operation.Name, fmt.Sprintf("%.3f\t%d", operation.Seconds, operation.getMinMountCount()))
		for second := 0; options.PerSecond && second < len(operation.Series); second++ {
			operation.Series[second].writeRow(&text, "  second "+strconv.Itoa(second), "\t")
		}
		for mount := 0; options.PerMount && mount < len(operation.Mounts); mount++ {
			operation.Mounts[mount].writeRow(&text, "  "+strconv.Quote(operation.Mounts[mount].Mount), "\t")
		}
	}
	if r.MissedArrivals > 0 {
		fmt.Fprintf(&text, "OVERLOAD: %d arrivals never started; the write latency is a lower bound\n", r.MissedArrivals)
	}
	if r.CPUSeconds > 0 && len(r.Operations) > 0 && r.Operations[0].Count > 0 {
		first := &r.Operations[0]
		fmt.Fprintf(&text, "generator CPU, kernel included: %.2f cores, %.1f µs per %s\n",
			r.CPUSeconds/first.Seconds, r.CPUSeconds*1e6/float64(first.Count), first.Name)
	}
	for _, message := range r.Failures {
		fmt.Fprintf(&text, "failure: %q\n", message)
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if _, err := io.WriteString(table, text.String()+"\n"); err != nil {
		return err
	}
	return table.Flush()
}

func (s *Statistics) writeRow(text *strings.Builder, label, lastColumns string) {
	fmt.Fprintf(text, "%s\t%d\t%.1f\t%.1f", label, s.Count, s.PerSecond, s.BytesPerSecond/1e6)
	for _, percentile := range []float64{50, 99, 99.9, 100} {
		fmt.Fprintf(text, "\t%.3f", toMilliseconds(s.Latency.GetPercentile(percentile)))
	}
	fmt.Fprintf(text, "\t%d\t%d\t%s\n", s.Errors, s.WrongAnswers, lastColumns)
}

// getMinMountCount returns the count of the mount with the fewest operations, which shows starvation.
func (o *Operation) getMinMountCount() int64 {
	count := o.Count
	for index := range o.Mounts {
		count = min(count, o.Mounts[index].Count)
	}
	return count
}
