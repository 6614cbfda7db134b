package faults

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/localcluster"
)

// waitTimeout bounds every wait for something that must happen. It detects a hang, and is no
// target for speed.
const waitTimeout = 90 * time.Second

func waitUntil(description string, timeout time.Duration, condition func() bool) error {
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			return fmt.Errorf("timeout after %v: %s", timeout, description)
		}
	}
	return nil
}

// daemon is a process that can be started again after its exit.
//
// Faults overlap, so each method is safe for concurrent use and accepts a daemon in any state.
// The mutex orders starts and kills. Signals do not take it, because a start can block for as long
// as another daemon is stopped; see runInOwnProcess.
type daemon struct {
	name      string
	logPath   string
	arguments []string
	env       []string
	// mount is empty unless the daemon is a node.
	mount string

	mutex      sync.Mutex
	process    atomic.Pointer[localcluster.Process]
	isDisabled atomic.Bool
}

func (d *daemon) getProcess() *localcluster.Process {
	return cmp.Or(d.process.Load(), &localcluster.Process{})
}

// start starts the daemon unless it is running.
func (d *daemon) start() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isDisabled.Load() {
		return fmt.Errorf("start %s: the test has ended", d.name)
	}
	if d.getProcess().IsAlive() {
		return nil
	}
	command := exec.Command(d.arguments[0], d.arguments[1:]...)
	command.Env = append(os.Environ(), d.env...)
	process := &localcluster.Process{Name: d.name, Log: d.logPath}
	defer d.process.Store(process)
	return process.Start(command)
}

// kill sends SIGKILL and waits for the exit. A node leaves a dead mount, which its successor has to replace.
func (d *daemon) kill() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	err := d.getProcess().Signal(syscall.SIGKILL)
	return errors.Join(err, waitUntil("exit of "+d.name, waitTimeout, func() bool { return !d.getProcess().IsAlive() }))
}

func (d *daemon) pause() error { return d.getProcess().Signal(syscall.SIGSTOP) }

func (d *daemon) resume() error { return d.getProcess().Signal(syscall.SIGCONT) }

// pendingCall is a call on a mount, which may block for as long as a fault lasts.
type pendingCall struct {
	done chan struct{}
	err  error
}

func startCall(call func() error) *pendingCall {
	pending := &pendingCall{done: make(chan struct{})}
	go func() {
		defer close(pending.done)
		pending.err = call()
	}()
	return pending
}

func (p *pendingCall) hasReturned(timeout time.Duration) bool {
	select {
	case <-p.done:
		return true
	case <-time.After(timeout):
		return false
	}
}

var errNoReturn = errors.New("the call did not return")

// wait returns the error of the call, or errNoReturn.
func (p *pendingCall) wait() error {
	if !p.hasReturned(waitTimeout) {
		return fmt.Errorf("%w within %v", errNoReturn, waitTimeout)
	}
	return p.err
}
