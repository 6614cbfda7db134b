// Package watchdog runs a child process that does for a mount what its node cannot do while it is paused, or after its end.
//
// The kernel serves cached pages without a request, so the child drops them when the node's locks are no longer valid. When the node
// ends, the child takes over its connection and fails every request. It kills the holders of advisory locks, drops the pages, and
// keeps calls from ending at the kernel's old file sizes. Before it fails a write, truncation or close, it has the file marked
// unless the store already implies that mark. It aborts the connection once all of that is done, and no open file can need a mark.
//
// The child shares the node's open file of /dev/fuse, so the requests that the node had read wait for it too. Its replies also free a killed
// node: an invalidation of pages waits uninterruptibly for them. Such a thread keeps all descriptors open, so the file fence would not see the disk closed.
//
// The child also traces the callers that the node stops after their call has taken effect, so that those get EIO when the node ends.
//
// Lock order: refuser.mutex, then that of mountstate. marker.mutex is a leaf.
package watchdog

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/fusefs/calltrace"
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
	nodeConnectionDescriptor
	syncAbortDescriptor
	tracerDescriptor
)

// Watchdog keeps the child running.
type Watchdog struct {
	device    *transport.Device
	state     *mountstate.State
	volume    Volume
	abortFile *os.File
	stop      context.CancelFunc
	running   sync.WaitGroup
	// tracer belongs to the latest child.
	tracer atomic.Pointer[calltrace.Delegate]
}

// Start returns once the child runs. The mount must still exist, because the kernel reuses its device number afterwards.
func Start(device *transport.Device, state *mountstate.State, volume Volume) (*Watchdog, error) {
	abortFile, err := device.OpenAbortFile()
	if errors.Is(err, syscall.EPERM) { // The child's exit also ends the connection, unless a thread of the node is left.
		slog.Warn("a user namespace cannot abort FUSE connections; if this node is killed, its mount may need umount -f")
		abortFile, err = os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	}
	if err != nil {
		return nil, fmt.Errorf("start the watchdog: %w", err)
	}
	ctx, stop := context.WithCancel(context.Background())
	w, started := &Watchdog{device: device, state: state, volume: volume, abortFile: abortFile, stop: stop}, make(chan error, 1)
	w.running.Go(func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer abortFile.Close()
		defer w.replaceTracer(nil)
		waitForChild, err := w.startChild(ctx)
		if started <- err; err != nil {
			return
		}
		for {
			if err == nil {
				err = waitForChild()
			}
			if ctx.Err() != nil {
				return
			}
			slog.Error("the watchdog is not running; starting it again", "error", err)
			_ = wait.Sleep(ctx, restartDelay) // startChild fails if ctx has ended.
			waitForChild, err = w.startChild(ctx)
		}
	})
	if err := <-started; err != nil {
		stop()
		return nil, fmt.Errorf("start the watchdog: %w", err)
	}
	return w, nil
}

// Finish has the child treat the node as ended, and waits until it has exited or only refuses requests. The node must read no more requests.
func (w *Watchdog) Finish() {
	w.stop()
	w.running.Wait()
}

// StopCall is calltrace.Stop, for a caller that survives the node. w can be nil.
func (w *Watchdog) StopCall(call calltrace.Call, decide func(context.Context) calltrace.Action) error {
	if w != nil {
		if tracer := w.tracer.Load(); tracer != nil {
			return tracer.Stop(call, decide)
		}
	}
	return calltrace.Stop(call, decide)
}

func (w *Watchdog) replaceTracer(tracer *calltrace.Delegate) {
	if previous := w.tracer.Swap(tracer); previous != nil {
		_ = previous.Close() // A socket has nothing to flush.
	}
}

func (w *Watchdog) startChild(ctx context.Context) (waitForChild func() error, _ error) {
	connection, err := w.device.CloneConnection()
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	duplicate, err := w.device.DuplicateConnection()
	if err != nil {
		return nil, err
	}
	nodeConnection := os.NewFile(uintptr(duplicate), "/dev/fuse")
	defer nodeConnection.Close()
	syncAbortFile, err := openSyncAbortFile(w.device)
	if err != nil {
		return nil, err
	}
	defer syncAbortFile.Close()
	tracer, tracerSocket, err := calltrace.NewDelegate()
	if err != nil {
		return nil, err
	}
	defer tracerSocket.Close()
	w.replaceTracer(tracer)
	_, logsJSON := slog.Default().Handler().(*slog.JSONHandler)
	command := exec.CommandContext(ctx, "/proc/self/exe")
	command.Args = []string{processName, w.state.GetFile().Name(), strconv.FormatBool(logsJSON)}
	command.Dir, command.Stderr, command.ExtraFiles = "/", os.Stderr, []*os.File{connection, w.abortFile, w.state.GetFile(), nodeConnection, syncAbortFile, tracerSocket}
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: nodeDeathSignal}
	// The end of the input covers a death before the child has its signal handler.
	input, inputErr := command.StdinPipe()
	command.Cancel = func() error { return input.Close() }
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	} else if err := command.Start(); err != nil {
		return nil, err
	} else if err := errors.Join(json.NewEncoder(input).Encode(w.volume), readReport(output)); err != nil {
		return nil, errors.Join(err, input.Close(), command.Wait())
	}
	membership, _ := os.ReadFile("/proc/self/cgroup") // A kernel without cgroups has no unit to leave.
	if err := leaveServiceCgroup(cgroupMountPoint, string(membership), command.Process.Pid); err != nil {
		slog.Warn("cannot move the watchdog out of the unit's cgroup, so a kill of the unit ends it too", "error", err)
	}
	return func() error {
		if readReport(output) != nil {
			return command.Wait()
		}
		go func() { _ = command.Wait() }() // The child outlives the node.
		return nil
	}, nil
}

// readReport waits for the byte with which the child reports its start, and later that it stays after its takeover.
func readReport(output io.Reader) error {
	_, err := io.ReadFull(output, make([]byte, 1))
	return err
}
