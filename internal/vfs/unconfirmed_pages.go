package vfs

// The kernel serves cached pages without a request. A node that is cut off from the store learns of its fence only when it
// returns, so it drops its pages as soon as its locks are no longer valid, which is seconds before they can pass on.

// dropUnconfirmedPages runs in each maintenance pass.
func (s *session) dropUnconfirmedPages(n *inode) {
	if n.hasKernelPages() && s.Now() >= s.GetValidUntil() {
		s.runInBackground(n, &n.kernel.isDroppingUnconfirmed, func() {
			if s.lockInodeWithoutAnyPages(n) == nil {
				n.mutex.Unlock()
			}
		})
	}
}
