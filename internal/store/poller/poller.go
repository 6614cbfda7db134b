// Package poller runs the readers of many sockets on a few threads.
//
// With the runtime's poller, each request wakes one thread for its reader and another that looks for
// more work, and costs a second read(2) that finds nothing. Here a few goroutines block in epoll_wait(2)
// and resume each reader as a coroutine, which bypasses the scheduler. A
// reader must therefore wait for nothing but its socket and short critical sections.
// See journal/store-request-path.md.
package poller

import (
	"errors"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// ThreadCount is the number of goroutines that wait for events. Each holds a processor while it does.
const ThreadCount = 3

// maxEventCount bounds the sockets that one thread takes at once, so that the threads share a burst.
const maxEventCount = 4

// Poller dispatches the events of the sockets that it serves.
type Poller struct {
	epollDescriptor, stopDescriptor int
	threads                         sync.WaitGroup

	mutex   sync.Mutex
	sockets map[int32]*Socket // by descriptor
}

// Start returns a running Poller.
func Start() (*Poller, error) {
	epollDescriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	poller := &Poller{epollDescriptor: epollDescriptor, sockets: map[int32]*Socket{}}
	if poller.stopDescriptor, err = unix.Eventfd(1, unix.EFD_CLOEXEC); err != nil {
		return nil, errors.Join(os.NewSyscallError("eventfd", err), unix.Close(epollDescriptor))
	}
	for range ThreadCount {
		poller.threads.Go(poller.dispatchEvents)
	}
	return poller, nil
}

// Close stops the poller. All calls of Socket.Serve must have returned.
func (poller *Poller) Close() error {
	if err := poller.watchDescriptor(poller.stopDescriptor, unix.EPOLLIN); err != nil { // it is always readable
		return err
	}
	poller.threads.Wait()
	return errors.Join(unix.Close(poller.stopDescriptor), unix.Close(poller.epollDescriptor))
}

func (poller *Poller) watchDescriptor(descriptor int, events uint32) error {
	event := &unix.EpollEvent{Events: events, Fd: int32(descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(poller.epollDescriptor, unix.EPOLL_CTL_ADD, descriptor, event))
}

// addSocket causes a first event, because a new socket is writable.
func (poller *Poller) addSocket(descriptor int, socket *Socket) error {
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	if err := poller.watchDescriptor(descriptor, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP|unix.EPOLLET); err != nil {
		return err
	}
	poller.sockets[int32(descriptor)] = socket
	return nil
}

func (poller *Poller) removeSocket(descriptor int) error {
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	delete(poller.sockets, int32(descriptor))
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(poller.epollDescriptor, unix.EPOLL_CTL_DEL, descriptor, nil))
}

// dispatchEvents may pass a socket an event of an earlier one with the same descriptor, which costs only a read.
func (poller *Poller) dispatchEvents() {
	var events [maxEventCount]unix.EpollEvent
	var yielder Yielder
	for {
		yielder.YieldIfDue()
		count, err := unix.EpollWait(poller.epollDescriptor, events[:], -1)
		if errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil {
			panic(os.NewSyscallError("epoll_wait", err)) // all other errors mean invalid arguments
		}
		for _, event := range events[:count] {
			if int(event.Fd) == poller.stopDescriptor {
				return
			}
			poller.mutex.Lock()
			socket := poller.sockets[event.Fd]
			poller.mutex.Unlock()
			if socket != nil {
				socket.handleEvent(event.Events)
			}
		}
	}
}
