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

// probeThreadTimeout is how long a probeThread keeps its descriptors without a task, and an unused one in any case.
const probeThreadTimeout = 100 * time.Millisecond

var errUnreachableInode = errors.New("the kernel's inode is not reachable")

// probeThread is runOnProbeDescriptor for frequent tasks. It runs them one at a time, and keeps its descriptors open.
// Those are on clones of the mount, so that they do not make it busy. The zero value is idle.
type probeThread struct {
	// mutex is a leaf. tasks is nil while there is no thread, and userCount keeps that from ending.
	mutex     sync.Mutex
	tasks     chan probeTask
	userCount int
}

type probeTask struct {
	inode uint64
	// path, unless it is "", is opened if the thread has no descriptor of inode.
	path   string
	run    func(descriptor int) error
	result chan error
}

// run waits for the result of task, even after the end of ctx.
func (p *probeThread) run(ctx context.Context, s *Server, inode uint64, task func(descriptor int) error) error {
	tasks := p.addUser()
	defer p.removeUser()
	send := func(path string) error {
		t := probeTask{inode, path, task, make(chan error, 1)}
		tasks <- t
		return <-t.result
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

func (p *probeThread) addUser() chan<- probeTask {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.userCount++; p.tasks == nil {
		tasks := make(chan probeTask)
		p.tasks = tasks
		isolation.RunOnDisposableThread(func() { p.serveTasks(tasks) })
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
func (p *probeThread) serveTasks(tasks <-chan probeTask) {
	isolationErr := isolation.DetachDescriptors()
	ticker := time.NewTicker(probeThreadTimeout)
	defer ticker.Stop()
	// used has the descriptors with a task since the last tick.
	descriptors, used := map[uint64]int{}, map[uint64]bool{}
	for {
		select {
		case t := <-tasks:
			descriptor, isOpen := descriptors[t.inode]
			err := isolationErr
			if err == nil && !isOpen {
				descriptor, err = openForProbe(t.path, t.inode)
			}
			if err == nil {
				descriptors[t.inode], used[t.inode] = descriptor, true
				err = t.run(descriptor)
			}
			t.result <- err
		case <-ticker.C:
			for inode, descriptor := range descriptors {
				if !used[inode] {
					_ = unix.Close(descriptor)
					delete(descriptors, inode)
				}
			}
			if clear(used); len(descriptors) == 0 && p.tryStop() {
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
