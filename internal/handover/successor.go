package handover

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/wait"
)

const stopPollInterval = 100 * time.Millisecond

// Successor is the new process and its connection.
type Successor struct {
	*Peer
	process *os.Process
}

// StartSuccessor runs program with this process's arguments, and gives it descriptors, which it closes.
func StartSuccessor(program string, descriptors transport.Descriptors) (*Successor, error) {
	var files []*os.File
	for _, descriptor := range descriptors {
		file := os.NewFile(uintptr(descriptor), "connection")
		defer file.Close()
		files = append(files, file)
	}
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	remote := os.NewFile(uintptr(sockets[1]), "handover")
	defer remote.Close()
	peer, err := newPeer(sockets[0])
	if err != nil {
		return nil, err
	}
	command := &exec.Cmd{
		Path: program, Args: os.Args, Env: append(os.Environ(), fmt.Sprint(successorVariable, "=", len(files))),
		Stdout: os.Stdout, Stderr: os.Stderr, ExtraFiles: append([]*os.File{remote}, files...),
	}
	// systemd does not wait for a main process that had another parent at its MAINPID message, so a stop would send SIGKILL right
	// after SIGTERM. Other parents do not expect a second child.
	if os.Getppid() == 1 {
		command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_PARENT}
	}
	if err := command.Start(); err != nil {
		return nil, errors.Join(err, peer.Close())
	}
	return &Successor{peer, command.Process}, nil
}

// GetPID returns the id of the new process.
func (s *Successor) GetPID() int { return s.process.Pid }

// WaitUntilStopped returns nil once a signal or a debugger has kept the new process stopped for duration, or the error of ctx.
func (s *Successor) WaitUntilStopped(ctx context.Context, duration time.Duration) error {
	for stoppedFor := time.Duration(0); stoppedFor < duration; {
		if err := wait.Sleep(ctx, stopPollInterval); err != nil {
			return err
		} else if stoppedFor += stopPollInterval; !s.isStopped() {
			stoppedFor = 0
		}
	}
	return nil
}

func (s *Successor) isStopped() bool {
	process, err := procfs.NewProc(s.GetPID())
	if err != nil {
		return false
	}
	status, err := process.Stat()
	return err == nil && (status.State == "T" || status.State == "t")
}

// Kill returns once the new process has exited.
func (s *Successor) Kill() {
	_ = s.process.Kill() // It may have exited.
	_ = s.process.WithHandle(func(pidfd uintptr) {
		for {
			if _, err := unix.Poll([]unix.PollFd{{Fd: int32(pidfd), Events: unix.POLLIN}}, -1); !errors.Is(err, unix.EINTR) {
				return
			}
		}
	})
	_, _ = s.process.Wait() // It fails at once for a child of init.
}
