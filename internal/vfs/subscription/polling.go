package subscription

import (
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/lock"
	"github.com/leasefs/leasefs/internal/wait"
)

// If each of N subscribers also changes the file, as the appenders of a shared log do, each change takes N notifications and
// acknowledgements. So a node that many others notify, and that waits for them too, polls instead; see lock.SubscriberPollInterval.

const (
	// pollingSenderCount distinct senders within senderWindow start the polling.
	pollingSenderCount = 8
	senderWindow       = 250 * time.Millisecond
	// pollingIdleTimeout ends it, from the end of this node's last round.
	pollingIdleTimeout = 250 * time.Millisecond
)

// poller is guarded by subscription.mutex.
type poller struct {
	senders     []uint64
	windowStart time.Duration
	// isPolling counts as a reader, so that a key with a polled revision never outlives the polling.
	isPolling bool
}

func (m *Manager) isSending(n *File) bool {
	endedAt := time.Duration(n.notifier.roundEndedAt.Load())
	return n.notifier.rounds.IsRunning() || (endedAt != 0 && m.incarnation.Now()-endedAt < pollingIdleTimeout)
}

// noteSender follows the arrival of a notification from the incarnation sender.
func (m *Manager) noteSender(n *File, sender uint64) {
	u, p, now := &n.subscription, &n.poller, m.incarnation.Now()
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if p.isPolling || u.manager != m || !m.isSending(n) {
		return
	} else if now-p.windowStart > senderWindow {
		p.senders, p.windowStart = p.senders[:0], now
	}
	if !slices.Contains(p.senders, sender) {
		p.senders = append(p.senders, sender)
	}
	if len(p.senders) >= pollingSenderCount {
		p.senders, p.isPolling, u.readerCount = nil, true, u.readerCount+1
		m.config.Table.Retain(n.inode)
		go m.pollFile(n)
	}
}

func (m *Manager) pollFile(n *File) {
	defer m.config.Table.Release(n.inode)
	ctx, u := m.incarnation.Lifetime, &n.subscription
	// Revision 0 acknowledges nothing, and spares the senders their notifications during the first refresh.
	for err := m.replaceKeyValue(n, lock.EncodePolledRevision(0)); err == nil && m.isSending(n); {
		revision := m.incarnation.Client.GetRevision()
		if err = m.files.RefreshKernelCopy(ctx, n.inode); err == nil {
			err = m.replaceKeyValue(n, lock.EncodePolledRevision(revision))
		}
		if err == nil {
			err = wait.Sleep(ctx, lock.SubscriberPollInterval)
		}
	}
	for attempt := 0; m.replaceKeyValue(n, nil) != nil && wait.Backoff(ctx, attempt) == nil; {
		attempt++
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	n.poller.isPolling, u.readerCount = false, u.readerCount-1
	u.releaseIfClosed(n)
}
