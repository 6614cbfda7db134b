package namespace

import (
	"context"
	"slices"
	"sync"

	"github.com/leasefs/leasefs/internal/wait"
)

// Creation is the outcome of a deferred create, whose name the kernel has before the commit. Its exported methods accept a nil receiver.
type Creation struct {
	incarnation, parent uint64
	// err is set before finished is closed.
	finished chan struct{}
	err      error
}

// Creations has the deferred creates without an outcome. It outlives an incarnation, because its creates end after that.
type Creations struct {
	mutex   sync.Mutex
	running []*Creation
}

// Start precedes the reply to a create in parent.
func (r *Creations) Start(incarnation, parent uint64) *Creation {
	c := &Creation{incarnation: incarnation, parent: parent, finished: make(chan struct{})}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.running = append(r.running, c)
	return c
}

// Finish sets the outcome of c.
func (r *Creations) Finish(c *Creation, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := slices.Index(r.running, c)
	r.running, c.err = slices.Delete(r.running, index, index+1), err
	close(c.finished)
}

// waitInDirectory returns once the creates that have begun in parent have their outcome. The kernel has reported them to inotify.
func (r *Creations) waitInDirectory(ctx context.Context, parent uint64) error {
	r.mutex.Lock()
	awaited := slices.DeleteFunc(slices.Clone(r.running), func(c *Creation) bool { return c.parent != parent })
	r.mutex.Unlock()
	for _, c := range awaited {
		if err := c.WaitForOutcome(ctx); err != nil {
			return err
		}
	}
	return nil
}

// WaitForOutcome fails only with ctx.
func (c *Creation) WaitForOutcome(ctx context.Context) error {
	if c == nil {
		return nil
	}
	select {
	case <-c.finished:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// WaitForError returns the outcome for a call of incarnation. It ignores a failure in an earlier one: that create may have
// committed, and the store now has its final outcome.
func (c *Creation) WaitForError(incarnation uint64) error {
	if c != nil {
		if <-c.finished; c.incarnation >= incarnation {
			return c.err
		}
	}
	return nil
}

// FindRunning returns a channel that is closed at the outcome, or nil if that is known.
func (c *Creation) FindRunning() <-chan struct{} {
	if c != nil && !wait.IsClosed(c.finished) {
		return c.finished
	}
	return nil
}
