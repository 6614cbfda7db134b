package fusefs

import (
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/isolation"
	"github.com/leasefs/leasefs/internal/vfs"
)

// probeCleanupInterval is how often a probeThread closes the descriptors of files that have lost their writable mappings.
const probeCleanupInterval = 100 * time.Millisecond

var errUnreachableInode = errors.New("the kernel's inode is not reachable")

// probeThread is runOnProbeDescriptor for frequent tasks on mapped files. It runs them one at a time, and keeps its descriptors open.
// Those are on clones of the mount, so that they do not make it busy. The zero value is idle.
type probeThread struct {
	// mutex is a leaf. tasks is nil while there is no thread, and userCount keeps that from ending.
	mutex     sync.Mutex
	tasks     chan probeTask
	userCount int
}

// probeTask gets the descriptors of its thread, by inode. It can add one if isolationErr is nil.
type probeTask func(descriptors map[uint64]int, isolationErr error)

// runWithDescriptors returns after task.
func (p *probeThread) runWithDescriptors(s *Server, task probeTask) {
	tasks, finished := p.addUser(s), make(chan struct{})
	defer p.removeUser()
	tasks <- func(descriptors map[uint64]int, isolationErr error) {
		defer close(finished)
		task(descriptors, isolationErr)
	}
	<-finished
}

// run waits for the result of task, even after the end of ctx.
func (p *probeThread) run(ctx context.Context, s *Server, inode uint64, task func(descriptor int) error) error {
	// path, unless it is "", is opened if the thread has no descriptor of inode.
	send := func(path string) (err error) {
		p.runWithDescriptors(s, func(descriptors map[uint64]int, isolationErr error) {
			descriptor, isOpen := descriptors[inode]
			if err = isolationErr; err == nil && !isOpen {
				descriptor, err = openForProbe(path, inode)
			}
			if err == nil {
				descriptors[inode] = descriptor
				err = task(descriptor)
			}
		})
		return err
	}
	if err := send(""); !errors.Is(err, errUnreachableInode) {
		return err
	}
	path, release := s.findInodePath(ctx, 0, inode)
	defer release()
	if clone, err := unix.OpenTree(unix.AT_FDCWD, path, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC); err == nil {
		defer unix.Close(clone)
		path = s.proc.GetDescriptorPath(uint32(os.Getpid()), clone)
	}
	return send(path)
}

func (p *probeThread) addUser(s *Server) chan<- probeTask {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.userCount++; p.tasks == nil {
		tasks := make(chan probeTask)
		p.tasks = tasks
		isolation.RunOnDisposableThread(func() { p.serveTasks(s, tasks) })
	}
	return p.tasks
}

func (p *probeThread) removeUser() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.userCount--
}

func (p *probeThread) tryStop() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.userCount == 0 {
		p.tasks = nil
	}
	return p.tasks == nil
}

// serveTasks isolates its thread as runOnIsolatedThread does.
func (p *probeThread) serveTasks(s *Server, tasks <-chan probeTask) {
	isolationErr := isolation.DetachDescriptors()
	ticker := time.NewTicker(probeCleanupInterval)
	defer ticker.Stop()
	for descriptors := map[uint64]int{}; ; {
		select {
		case task := <-tasks:
			task(descriptors, isolationErr)
		case <-ticker.C:
			for inode, descriptor := range descriptors {
				if s.stores.files.Get(inode) == nil {
					_ = unix.Close(descriptor)
					delete(descriptors, inode)
				}
			}
			if len(descriptors) == 0 && p.tryStop() {
				return
			}
		}
	}
}

// openForProbe requires an isolated thread. It returns a descriptor that vfs never sees.
func openForProbe(path string, inode uint64) (descriptor int, _ error) {
	if path == "" {
		return 0, errUnreachableInode
	}
	thread := uint32(unix.Gettid())
	stat := &ownStat{ignoredReply: &vfs.Attributes{Inode: inode, Mode: readKernelCopy(path).mode, Links: 1}, isWritebackProbe: true}
	ownStats.Set(thread, stat)
	defer ownStats.Remove(thread, stat)
	return unix.Open(path, unix.O_RDONLY, 0)
}
