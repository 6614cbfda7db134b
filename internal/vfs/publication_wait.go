package vfs

import "context"

// waitForSubscribers follows publishBeforeChange for a file that gets a new name, and requires that t has no ticket.
//
// A subscriber may need a directory's kernel lock to refresh its copy, and its own rename can hold that. So the change
// waits only for its stall timeout, and then in Reserve. One without a stall policy does not wait.
func (t *transaction) waitForSubscribers(n *inode) error {
	for n.kernel.notifier.isDue() {
		timeout, err := t.checkStall()
		if timeout == 0 {
			return err
		}
		ctx, cancel := context.WithTimeout(t.ctx, timeout)
		err = t.session.notifyAfterChange(ctx, n)
		isStalled := err != nil && ctx.Err() != nil
		if cancel(); !isStalled {
			return err
		} else if t.ctx.Err() != nil {
			return t.ctx.Err()
		}
	}
	return nil
}
