package watchdog

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/mountstate"
	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/wait"
)

// sizeUseTime lets a caller that has got a short page fill read the kernel's size. A lease outlasts the validity by 3 s.
const sizeUseTime = time.Second

// maxSearchedOpeners bounds the searches of openers that precede one of all processes. Many can be threads of one process.
const maxSearchedOpeners = 8

// lastPageCalls has an element for each running invalidation of tryBlockLastPage, which occupies a thread.
var lastPageCalls = make(chan struct{}, maxCallCount)

// watchValidity acts once for each period without valid locks, in which the node answers no page fill.
func (c *child) watchValidity(nodeLifetime context.Context) {
	c.state.FinishSizeRaise()
	c.state.NoteFreeze(false)
	var handledValidUntil time.Duration
	var raising sync.Mutex
	for delay := validityPollInterval; wait.Sleep(nodeLifetime, delay) == nil; {
		validUntil := c.state.GetValidUntil()
		remaining := validUntil - wait.GetBootTime()
		if delay = validityPollInterval; remaining > 0 {
			delay = min(delay, remaining)
			continue
		} else if validUntil == handledValidUntil {
			continue
		}
		handledValidUntil = validUntil
		go c.dropACLs(validUntil)
		isNeeded := func() bool { return c.state.GetValidUntil() == validUntil && !c.state.IsStandby() }
		// A node that has joined again drops its old pages in the background, so stopped users wait for the end of this drop.
		needsDrop := func() bool {
			return (wait.GetBootTime() >= c.state.GetValidUntil() || c.state.IsFreezing()) && !c.state.IsStandby()
		}
		backlog, dropped := new(backlog), make(chan struct{})
		go func() {
			defer close(dropped)
			var drops sync.WaitGroup
			for _, inodes := range c.listInodesByAccess() {
				drops.Go(func() { dropPages(c.connection.InvalidatePages, inodes, needsDrop, backlog) })
			}
			drops.Wait()
		}()
		go c.freezeUsers(backlog, dropped)
		go func() {
			raising.Lock()
			defer raising.Unlock()
			c.raiseReadOnlySizes(isNeeded)
		}()
	}
}

// listInodesByAccess returns the open files with a writable handle, and the others. Those have no dirty pages, and need a drop of their
// own: their users would be stopped while they wait for the threads that dirty pages occupy.
func (c *child) listInodesByAccess() [2]map[uint64]bool {
	writable, readOnly := map[uint64]bool{}, map[uint64]bool{}
	for _, file := range c.state.ListFiles() {
		if file.IsWritable {
			writable[file.Inode] = true
			delete(readOnly, file.Inode)
		} else if !writable[file.Inode] {
			readOnly[file.Inode] = true
		}
	}
	return [...]map[uint64]bool{writable, readOnly}
}

// dropACLs makes a read of an ACL through any descriptor send a request, until the lapse at validUntil ends.
//
// An overload causes lapses, and a search of all processes for each would prolong it. So each search of the watchdog ends with its lapse.
func (c *child) dropACLs(validUntil time.Duration) {
	if !c.state.MayHaveCachedACLs() {
		return
	}
	for _, process := range procinfo.Host.ListProcesses() {
		if c.state.GetValidUntil() > validUntil {
			return
		}
		for _, node := range procinfo.Host.ListUsedNodes(process, c.state.GetDevice(), false) {
			c.connection.InvalidatePages(node, -1, 0) // A negative offset selects no page.
		}
	}
}

// raiseReadOnlySizes is raiseSizes for a node that can come back, and then lowers them again.
func (c *child) raiseReadOnlySizes(isNeeded func() bool) {
	isRaised := map[uint64]bool{}
	for earlier := c.state.ListFiles(); len(earlier) > 0; {
		time.Sleep(sizeUseTime)
		files := c.state.ListFiles()
		inodes := listRaisableInodes(earlier, files)
		omitRunningSeeks(inodes, files)
		if maps.DeleteFunc(inodes, func(inode uint64, _ bool) bool { return isRaised[inode] }); !isNeeded() {
			return
		} else if sizes := c.readKernelSizes(inodes, isNeeded); len(sizes) > 0 && isNeeded() {
			c.state.StartSizeRaise()
			for inode := range listRaisableInodes(earlier, c.state.ListFiles()) {
				// A cached last page would be read up to its end. The node repeats a fill that has it locked.
				if size, isKnown := sizes[inode]; isKnown && c.tryBlockLastPage(inode, size) && !c.state.IsStandby() {
					c.connection.RaiseSize(inode, size+sizeIncrement)
				}
			}
			c.state.FinishSizeRaise()
		}
		for inode := range listRaisableInodes(earlier, c.state.ListFiles()) {
			isRaised[inode] = isRaised[inode] || inodes[inode]
		}
		earlier = c.state.ListFiles()
	}
}

// listRaisableInodes omits the files whose size the kernel may be about to use, and those with a writable handle. The kernel would give their
// appends a wrong position, which no reply corrects.
func listRaisableInodes(earlier, files []mountstate.File) map[uint64]bool {
	earlierByHandle, isRaisable := map[uint64]mountstate.File{}, map[uint64]bool{}
	for _, file := range earlier {
		earlierByHandle[file.Handle] = file
	}
	for _, file := range files {
		isRaisable[file.Inode] = true
	}
	for _, file := range files {
		if file.IsWritable || file.HasSizeReplySince(earlierByHandle[file.Handle]) {
			delete(isRaisable, file.Inode)
		}
	}
	return isRaisable
}

// tryBlockLastPage returns once that page is dropped, or its invalidation is seen to wait for its lock. It reports false if too many already wait.
func (c *child) tryBlockLastPage(inode, size uint64) bool {
	select {
	case lastPageCalls <- struct{}{}:
	default:
		return false
	}
	threads, returned := make(chan uint32), make(chan struct{})
	go func() {
		defer close(returned)
		defer func() { <-lastPageCalls }()
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		threads <- uint32(unix.Gettid())
		c.connection.InvalidatePages(inode, int64(max(size, 1)-1), int64(os.Getpagesize()))
	}()
	for thread := <-threads; ; {
		select {
		case <-returned:
			return true
		case <-time.After(time.Millisecond):
		}
		if call, state := procinfo.Host.PollCall(context.Background(), thread, procinfo.ShortRunTime); state == procinfo.BlockedInCall && call.Number == unix.SYS_WRITEV {
			return true
		}
	}
}

// readKernelSizes returns the kernel's size of each of inodes of which some process has a descriptor. It ends early once isNeeded reports false.
func (c *child) readKernelSizes(inodes map[uint64]bool, isNeeded func() bool) map[uint64]uint64 {
	sizes := map[uint64]uint64{}
	var failures error
	search := func(processes []uint32) {
		for index := len(processes) - 1; index >= 0 && len(sizes) < len(inodes) && isNeeded(); index-- {
			files, err := procinfo.Host.ListOpenFiles(processes[index], c.state.GetDevice(), inodes)
			failures = errors.Join(failures, err)
			for _, file := range files {
				sizes[file.Inode] = file.Size
			}
		}
	}
	openerCount := 0
	for _, file := range c.state.ListFiles() {
		if _, isKnown := sizes[file.Inode]; inodes[file.Inode] && !isKnown && file.Opener != 0 && openerCount < maxSearchedOpeners {
			openerCount++
			search([]uint32{file.Opener})
		}
	}
	if len(sizes) < len(inodes) {
		processes, err := procinfo.Host.ListAllProcesses()
		failures = errors.Join(failures, err)
		search(processes)
	}
	if failures != nil {
		slog.Error("cannot list the open files of the mount", "error", failures)
	}
	return sizes
}
