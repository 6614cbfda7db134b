package storetime_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/fusefs/storetime"
)

func TestOnlyNewStoresSetTheTime(t *testing.T) {
	type step struct {
		run      func(*storetime.File)
		setsTime bool
	}
	scan := func(results ...storetime.Counts) func(*storetime.File) {
		return func(f *storetime.File) {
			index := -1
			require.NoError(t, f.Scan(func() (storetime.Counts, error) {
				index = min(index+1, len(results)-1)
				return results[index], nil
			}))
		}
	}
	dirty := func(count uint64) func(*storetime.File) { return scan(storetime.Counts{Dirty: count}) }
	arrive := func(f *storetime.File) { f.NoteArrival(1) }
	answer := func(f *storetime.File) { f.Answer(1, func() {}) }
	oneOfEach := storetime.Counts{Dirty: 1, Writeback: 1}
	for name, c := range map[string]struct {
		copiesPages bool
		steps       []step
	}{
		"covered writeback":        {false, []step{{dirty(0), false}, {dirty(1), true}, {dirty(1), false}, {arrive, false}, {answer, false}, {dirty(1), true}}},
		"writeback without a scan": {false, []step{{arrive, true}, {scan(storetime.Counts{Writeback: 1}), false}, {answer, false}, {dirty(0), false}}},
		"writeback in the queue":   {false, []step{{scan(storetime.Counts{Writeback: 1}), true}, {arrive, false}}},
		"store beside a writeback": {false, []step{{dirty(1), true}, {scan(oneOfEach), true}, {arrive, false}, {arrive, false}}},
		"page with both tags":      {false, []step{{dirty(1), true}, {scan(oneOfEach, storetime.Counts{Writeback: 1}), false}}},
		"discard":                  {false, []step{{dirty(1), true}, {(*storetime.File).NoteDiscard, false}, {arrive, true}}},
		"discard after a scan":     {false, []step{{dirty(1), true}, {dirty(0), false}, {arrive, true}}},
		"copy in the queue":        {true, []step{{dirty(1), true}, {dirty(0), false}, {arrive, false}}},
		"store beside a copy":      {true, []step{{arrive, true}, {dirty(1), true}, {answer, false}, {arrive, false}}},
	} {
		t.Run(name, func(t *testing.T) {
			var hasSetTime bool
			file := storetime.NewFile(c.copiesPages, func() { hasSetTime = true })
			for index, s := range c.steps {
				hasSetTime = false
				s.run(file)
				require.Equal(t, s.setsTime, hasSetTime, "step %d", index)
			}
		})
	}
}
