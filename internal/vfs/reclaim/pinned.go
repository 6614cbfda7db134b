package reclaim

import (
	"context"
	"errors"
	"slices"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// pinsPerRead bounds the cost of a pass in which no pinned orphan has been closed.
const pinsPerRead = 1024

var errPinned = errors.New("the orphan is open")

func (r *Reclaimer) addPinned(number uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pinned = append(r.pinned, number)
}

// requeueUnpinned continues a cyclic scan of the pins, up to the first page in which all orphans are still pinned.
func (r *Reclaimer) requeueUnpinned(ctx context.Context) error {
	if len(r.unscanned) == 0 {
		r.mutex.Lock()
		r.unscanned, r.pinned = r.pinned, nil
		r.mutex.Unlock()
		slices.Sort(r.unscanned)
	}
	for hasRequeued := true; hasRequeued && len(r.unscanned) > 0; {
		scanned := numberRange{r.unscanned[0], r.unscanned[len(r.unscanned)-1]}
		snapshot, err := r.incarnation.Client.ReadAlone(ctx, kv.Query{Span: scanned.getSpan(meta.ClassPin), Limit: pinsPerRead, KeysOnly: true})
		if err != nil {
			return err
		}
		pins := make([]uint64, len(snapshot.Results[0].Pairs))
		for index, pair := range snapshot.Results[0].Pairs {
			pins[index] = meta.GetKeyNumber(pair.Key, 0)
		}
		if snapshot.Results[0].More {
			scanned.last = pins[len(pins)-1]
		}
		for hasRequeued = false; len(r.unscanned) > 0 && r.unscanned[0] <= scanned.last; r.unscanned = r.unscanned[1:] {
			if _, isPinned := slices.BinarySearch(pins, r.unscanned[0]); isPinned {
				r.addPinned(r.unscanned[0])
			} else {
				r.AddKeyed(r.unscanned[0], 0)
				hasRequeued = true
			}
		}
	}
	return nil
}
