// Package watchdog runs a child process that does for a mount what its node cannot do while it is paused, or after its end.
//
// The kernel serves cached pages without a request, so the child drops them when the node's locks are no longer valid. When the node
// ends, the child takes over its connection and fails every request. It kills the holders of advisory locks, drops the pages, and
// keeps calls from ending at the kernel's old file sizes. Then it aborts the connection.
//
// That abort also frees a killed node. An invalidation of pages waits uninterruptibly for requests that only the node answers. Such
// a thread keeps all descriptors open, so the mount would hang, and the file fence would not see the disk closed.
package watchdog

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/fusefs/mountstate"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// processName is the child's argv[0]. It does not contain "leasefs", so that a kill by that pattern spares the child.
	processName  = "fuse-watchdog"
	restartDelay = time.Second
	// nodeDeathSignal is sent when the thread that has started the child ends, which SIGKILL achieves whatever other threads wait for.
	nodeDeathSignal = syscall.SIGUSR1
)

// The child's descriptors.
const (
	connectionDescriptor = 3 + iota
	abortDescriptor
	stateDescriptor
)

// Watchdog keeps the child running.
type Watchdog struct {
	device    *transport.Device
	state     *mountstate.State
	abortFile *os.File
	stop      context.CancelFunc
	running   sync.WaitGroup
}

// Start returns once the child runs. The mount must still exist, because the kernel reuses its device number afterwards.
func Start(device *transport.Device, state *mountstate.State) (*Watchdog, error) {
	abortFile, err := device.OpenAbortFile()
	if errors.Is(err, syscall.EPERM) { // The child's exit also ends the connection, unless a thread of the node is left.
		slog.Warn("a user namespace cannot abort FUSE connections; if this node is killed, its mount may need umount -f")
		abortFile, err = os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	}
	if err != nil {
		return nil, fmt.Errorf("start the watchdog: %w", err)
	}
	ctx, stop := context.WithCancel(context.Background())
	w, started := &Watchdog{device: device, state: state, abortFile: abortFile, stop: stop}, make(chan error, 1)
	w.running.Go(func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer abortFile.Close()
		command, err := w.startChild(ctx)
		if started <- err; err != nil {
			return
		}
		for {
			if err == nil {
				err = command.Wait()
			}
			if ctx.Err() != nil {
				return
			}
			slog.Error("the watchdog is not running; starting it again", "error", err)
			_ = wait.Sleep(ctx, restartDelay) // startChild fails if ctx has ended.
			command, err = w.startChild(ctx)
		}
	})
	if err := <-started; err != nil {
		stop()
		return nil, fmt.Errorf("start the watchdog: %w", err)
	}
	return w, nil
}

// Finish has the child treat the node as ended, and waits for its exit. The node must read no more requests.
func (w *Watchdog) Finish() {
	w.stop()
	w.running.Wait()
}

func (w *Watchdog) startChild(ctx context.Context) (*exec.Cmd, error) {
	connection, err := w.device.CloneConnection()
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	_, logsJSON := slog.Default().Handler().(*slog.JSONHandler)
	command := exec.CommandContext(ctx, "/proc/self/exe")
	command.Args = []string{processName, w.state.GetFile().Name(), strconv.FormatBool(logsJSON)}
	command.Dir, command.Stderr, command.ExtraFiles = "/", os.Stderr, []*os.File{connection, w.abortFile, w.state.GetFile()}
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: nodeDeathSignal}
	command.Cancel = func() error { return command.Process.Signal(nodeDeathSignal) }
	// The end of the input covers a death before the child has its signal handler.
	_, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	} else if err := command.Start(); err != nil {
		return nil, err
	} else if _, err := io.ReadFull(output, make([]byte, 1)); err != nil {
		return nil, errors.Join(err, command.Wait())
	}
	return command, nil
}
