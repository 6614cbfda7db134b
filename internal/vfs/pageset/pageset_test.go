package pageset

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/wait"
)

const filePageCount = 5 * pagesPerGroup

// pageCache locks pages as the kernel does.
type pageCache struct {
	set     Set
	locks   [filePageCount]*wait.Mutex
	isValid [filePageCount]atomic.Bool
	// slots limits the fills that the set can see. Further ones wait with their pages locked.
	slots chan struct{}
}

func newPageCache(slotCount int) *pageCache {
	c := &pageCache{slots: make(chan struct{}, slotCount)}
	for page := range c.locks {
		c.locks[page] = new(wait.Mutex)
	}
	return c
}

func (c *pageCache) invalidate(r Range) {
	for page := r.Offset / PageBytes; page < (r.Offset+r.Length)/PageBytes; page++ {
		time.Sleep(10 * time.Microsecond)
		c.locks[page].MustLock()
		c.isValid[page].Store(false)
		c.locks[page].Unlock()
	}
}

// refill evicts and fills up to count pages.
func (c *pageCache) refill(first, count uint64) {
	end := first
	for ; end < min(first+count, filePageCount) && c.locks[end].TryLock(); end++ {
		c.isValid[end].Store(false)
	}
	r := Range{first * PageBytes, (end - first) * PageBytes}
	c.slots <- struct{}{}
	time.Sleep(20 * time.Microsecond)
	c.set.NoteFill(r)
	for suspension := c.set.TryAdd(r, nil); suspension != nil; suspension = c.set.TryAdd(r, suspension) {
		_ = suspension.Wait(context.Background())
	}
	<-c.slots
	for page := first; page < end; page++ {
		c.isValid[page].Store(true)
		c.locks[page].Unlock()
	}
}

func TestDropLeavesNoPageWhileThreadsRefill(t *testing.T) {
	const threadCount = 8
	for slotCount, timeout := range map[int]time.Duration{threadCount: 10 * time.Millisecond, 2: 100 * maxStallTimeout} {
		for seed := range uint64(20) {
			synctest.Test(t, func(t *testing.T) {
				c := newPageCache(slotCount)
				var threads sync.WaitGroup
				var isFinished atomic.Bool
				defer time.Sleep(time.Second) // Abandoned invalidations end.
				defer threads.Wait()
				defer c.set.ResumeFills()
				defer isFinished.Store(true)
				for thread := range uint64(threadCount) {
					threads.Go(func() {
						for source := rand.New(rand.NewPCG(seed, thread)); !isFinished.Load(); {
							c.refill(source.Uint64N(filePageCount), 1+source.Uint64N(1+5*seed))
						}
					})
				}
				for range 5 {
					time.Sleep(time.Millisecond)
					ctx, cancel := context.WithTimeout(t.Context(), timeout)
					require.NoError(t, c.set.Drop(ctx, RangeFrom(0), c.invalidate), "%d slots, seed %d", slotCount, seed)
					cancel()
					for page := range c.isValid {
						require.False(t, c.isValid[page].Load(), "%d slots, seed %d, page %d", slotCount, seed, page)
					}
					c.set.ResumeFills()
				}
			})
		}
	}
}
