package fusefs

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/leasefs/leasefs/internal/wait"
)

// maxFollowerTurn is how long one renameFollower excludes the others. A longer one waits for a kernel lock, whose holder can be blocked
// indefinitely. Each move is checked against the store when the kernel asks for it, so an overlap only wastes attempts.
const maxFollowerTurn = 250 * time.Millisecond

// runningFollowers has the attempts that move dentries after a broadcast, and their exchanges.
type runningFollowers struct {
	// turn is taken before the kernel's locks. No request waits for it.
	turn  wait.Mutex
	count atomic.Int32
	// mutex is a leaf, and serializes the replacements of exchanges, which every request reads.
	mutex     sync.Mutex
	exchanges atomic.Pointer[[]*dentryExchange]
}

// runAttempt calls attempt once the earlier ones have ended or stalled.
func (r *runningFollowers) runAttempt(ctx context.Context, attempt func() error) error {
	if err := r.turn.Lock(ctx); err != nil {
		return err
	}
	r.count.Add(1)
	defer r.count.Add(-1)
	endTurn := sync.OnceFunc(r.turn.Unlock)
	defer endTurn()
	defer time.AfterFunc(maxFollowerTurn, endTurn).Stop()
	return attempt()
}

// suspend returns nil once no attempt runs. None starts until resume is called.
func (r *runningFollowers) suspend(ctx context.Context) (resume func(), err error) {
	if err := r.turn.Lock(ctx); err != nil {
		return nil, err
	} else if err := waitForIdleness(ctx, func() bool { return r.count.Load() == 0 }); err != nil {
		r.turn.Unlock()
		return nil, err
	}
	return r.turn.Unlock, nil
}

func (r *runningFollowers) listExchanges() []*dentryExchange {
	if exchanges := r.exchanges.Load(); exchanges != nil {
		return *exchanges
	}
	return nil
}

// tryAddExchange reports false if a running exchange has one of the directories of swap.
func (r *runningFollowers) tryAddExchange(swap *dentryExchange) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if slices.ContainsFunc(r.listExchanges(), func(other *dentryExchange) bool {
		return other.hasDirectory(swap.sides[0].inode) || other.hasDirectory(swap.sides[1].inode)
	}) {
		return false
	}
	r.exchanges.Store(new(append(slices.Clone(r.listExchanges()), swap)))
	return true
}

func (r *runningFollowers) removeExchange(swap *dentryExchange) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.exchanges.Store(new(slices.DeleteFunc(slices.Clone(r.listExchanges()), func(other *dentryExchange) bool { return other == swap })))
}
