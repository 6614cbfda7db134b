package scenario

import (
	"fmt"
	"io"
	"sync"
	"time"
)

type event struct {
	at        time.Duration
	format    string
	arguments []any
}

// trace is the log of a run. Events are formatted only if it is printed.
type trace struct {
	start time.Time

	mutex  sync.Mutex
	events []event
}

func (t *trace) logf(format string, arguments ...any) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.events = append(t.events, event{time.Since(t.start), format, arguments})
}

// computeDigest hashes the time and kind of every event, to compare two runs of a seed.
func (t *trace) computeDigest() (digest uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, e := range t.events {
		digest = (digest ^ uint64(e.at) ^ uint64(len(e.format))<<48) * 0x100000001b3
	}
	return digest
}

func (t *trace) print(output io.Writer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, e := range t.events {
		fmt.Fprintf(output, "%11.6f %s\n", e.at.Seconds(), fmt.Sprintf(e.format, e.arguments...))
	}
}
