package transport

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// watchdogScript aborts the connection on SIGUSR1, and exits at the end of its input. It outlasts the
// signals with which a service manager asks all of a node's processes to stop.
const watchdogScript = `trap '' HUP INT TERM; trap 'echo 1 >&3; exit' USR1; echo; read line`

// watchdog is a child process that aborts the FUSE connection when this process dies.
//
// An invalidation of pages waits uninterruptibly for pages whose requests only this process answers. If
// the process is killed then, that thread never exits and keeps all descriptors open: the mount hangs,
// and the file fence can neither reach the write buffers nor see the disk closed.
type watchdog struct {
	startOnce sync.Once
	abortFile *os.File
	openErr   error
}

// bindConnection must run while the mount exists. Afterwards the kernel gives deviceNumber to another mount,
// whereas an open abort file never refers to another connection.
func (w *watchdog) bindConnection(deviceNumber uint64) {
	w.abortFile, w.openErr = openAbortFile(deviceNumber)
}

// start returns once the watchdog runs. A node that never caches pages needs none.
func (w *watchdog) start() {
	w.startOnce.Do(func() {
		started := make(chan struct{})
		go func() {
			// The signal is sent when this thread ends, which SIGKILL achieves whatever other threads wait for.
			runtime.LockOSThread()
			command, err := w.startProcess()
			if close(started); err == nil {
				err = command.Wait()
			}
			slog.Warn("the FUSE watchdog is not running; if this node is killed, its mount may need umount -f", "error", err)
		}()
		<-started
	})
}

func (w *watchdog) startProcess() (*exec.Cmd, error) {
	if w.openErr != nil {
		return nil, w.openErr
	}
	defer w.abortFile.Close()
	command := exec.Command("/bin/sh", "-c", watchdogScript) //nolint:noctx // It lives as long as this process.
	command.Dir, command.ExtraFiles = "/", []*os.File{w.abortFile}
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGUSR1}
	_, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	err := errors.Join(inputErr, outputErr)
	if err == nil {
		err = command.Start()
	}
	if err == nil {
		_, err = output.Read(make([]byte, 1)) // The traps are set.
	}
	return command, err
}

func openAbortFile(deviceNumber uint64) (*os.File, error) {
	directory := "/sys/fs/fuse/connections"
	if os.Geteuid() == 0 { // A container seldom has fusectl mounted.
		control, err := createDetachedMount("fusectl", nil, 0)
		if err != nil {
			return nil, err
		}
		defer unix.Close(control)
		directory = fmt.Sprintf("/proc/self/fd/%d", control)
	}
	return os.OpenFile(fmt.Sprintf("%s/%d/abort", directory, unix.Minor(deviceNumber)), os.O_WRONLY, 0)
}
