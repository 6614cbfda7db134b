package txn

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/leasefs/leasefs/internal/vfs/metacache"
)

// ErrStalled reports that a change has had no effect, because a lock stayed with another node for
// StallPolicy.Timeout.
var ErrStalled = errors.New("another node has not released a lock")

// StallPolicy moves a change's wait for other nodes' locks into a call of namespace.Namespace.Reserve.
type StallPolicy struct {
	// Timeout, if not 0, limits the wait.
	Timeout time.Duration
	// IsRetriable, if not nil, is called at the timeout. If it reports false, the wait continues.
	IsRetriable func() bool
}

type stallPolicyKey struct{}

// WithStallPolicy returns a context for one change that follows policy.
func WithStallPolicy(ctx context.Context, policy *StallPolicy) context.Context {
	return context.WithValue(ctx, stallPolicyKey{}, policy)
}

// CheckStall returns the rest of the stall timeout, which starts with its first call, or 0 if none applies.
func (t *Transaction) CheckStall() (remaining time.Duration, _ error) {
	policy, now := t.stallPolicy, t.manager.incarnation.Now()
	if policy == nil || policy.Timeout == 0 {
		return 0, nil
	} else if t.stallsAt = cmp.Or(t.stallsAt, now+policy.Timeout); now < t.stallsAt {
		return t.stallsAt - now, nil
	}
	if t.stallPolicy = nil; policy.IsRetriable == nil || policy.IsRetriable() {
		return 0, ErrStalled
	}
	return 0, nil
}

// WaitUntilStall runs a wait for subscribers, and requires that t has no ticket.
//
// A subscriber may need a directory's kernel lock to refresh its copy, and its own rename can hold that. So the change
// waits only for its stall timeout, and then in Reserve. One without a stall policy does not wait.
func (t *Transaction) WaitUntilStall(waitForKernels func(context.Context) error) error {
	for {
		timeout, err := t.CheckStall()
		if timeout == 0 {
			return err
		}
		ctx, cancel := context.WithTimeout(t.ctx, timeout)
		err = waitForKernels(ctx)
		isStalled := err != nil && ctx.Err() != nil
		if cancel(); !isStalled {
			return err
		} else if t.ctx.Err() != nil {
			return t.ctx.Err()
		}
	}
}

// HasStallPolicy reports whether a StallPolicy applies. It ends with its timeout.
func (t *Transaction) HasStallPolicy() bool { return t.stallPolicy != nil }

// ticketWait describes this node's changes of an inode that wait for a ticket.
type ticketWait struct {
	count int
	// startedAt is the boot time since which count has been positive.
	startedAt time.Duration
}

func (m *Manager) countTicketWait(inodes []*metacache.Inode) (endWait func()) {
	m.addTicketWaits(inodes, 1)
	return func() { m.addTicketWaits(inodes, -1) }
}

func (m *Manager) addTicketWaits(inodes []*metacache.Inode, delta int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, n := range inodes {
		waits, exists := m.ticketWaits[n.GetNumber()]
		if !exists {
			waits.startedAt = m.incarnation.Now()
		}
		if waits.count += delta; waits.count > 0 {
			m.ticketWaits[n.GetNumber()] = waits
		} else {
			delete(m.ticketWaits, n.GetNumber())
		}
	}
}

// HasStalledChange reports whether this node's changes of an inode have been waiting for locks for at least timeout.
func (m *Manager) HasStalledChange(number uint64, timeout time.Duration) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	waits, exists := m.ticketWaits[number]
	return exists && m.incarnation.Now()-waits.startedAt >= timeout
}
