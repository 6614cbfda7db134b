package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/handover"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

// The prefixes of the status of a reload.
const (
	ReloadRunning   = "running"
	ReloadFailed    = "failed: "
	ReloadSucceeded = "serving: "
)

const (
	// Calls continue during prepareTimeout, and during most of suspendTimeout. They stall during successorJoinTimeout.
	prepareTimeout       = 30 * time.Second
	suspendTimeout       = 30 * time.Second
	successorJoinTimeout = 15 * time.Second
	// adoptionTimeout bounds how long the retired incarnation stays a member for a successor that is stopped or stuck. Its leave
	// completes other nodes' calls, which the kernel may lack, so the mount then ends as in a crash.
	adoptionTimeout = 2 * time.Minute
	// orphanedLockDelay lets the watchdog of a dead successor kill the holders of advisory locks before the leave releases them.
	orphanedLockDelay = 4 * time.Second
)

// reloader implements fusefs.Reloader.
type reloader struct {
	requests chan struct{}
	mutex    sync.Mutex
	status   string
}

func (r *reloader) StartReload() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.status != ReloadRunning {
		r.status = ReloadRunning
		wait.Signal(r.requests)
	}
}

func (r *reloader) GetReloadStatus() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.status
}

func (r *reloader) setStatus(status string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.status = status
}

func (r *reloader) reportFailure(cause error) {
	slog.Error("the reload has failed; this process continues", "error", cause)
	r.setStatus(ReloadFailed + cause.Error())
}

// handOver returns the mount that this process serves afterwards. That is nil after a success, or with an error.
func (e *environment) handOver(ctx context.Context, current *mount) (*mount, error) {
	slog.Info("reloading", "mount", e.config.MountPoint, "program", e.config.Program)
	successor, err := e.startSuccessor(ctx, current)
	if err != nil {
		e.reloader.reportFailure(err)
		return current, nil
	}
	defer successor.Close()
	e.heapLimit.setSuspended(true)
	defer e.heapLimit.setSuspended(false)
	offer := &handover.Offer{Predecessor: current.fs.GetIncarnation(), MountOptions: e.config.MountOptions, State: current.server.Export()}
	joinContext, cancel := context.WithTimeout(ctx, successorJoinTimeout)
	defer cancel()
	leave, err := current.fs.Retire(joinContext)
	if err == nil && e.device.IsRemote() {
		err = e.closeDisk()
	}
	if err == nil {
		err = successor.Send(joinContext, handover.Message{Stage: handover.Offered, Offer: offer})
	}
	if err == nil {
		_, err = successor.Receive(joinContext, handover.Joined)
	}
	if err != nil {
		successor.Kill()
		return e.resumeAfterFailure(ctx, current, offer, leave, err)
	}
	current.server.OfferConnection()
	e.config.HandOver(successor.GetPID())
	adoptionContext, cancel := context.WithTimeout(context.Background(), adoptionTimeout)
	defer cancel()
	if err = successor.Send(adoptionContext, handover.Message{Stage: handover.Committed, HasRaisedSizes: current.server.HasRaisedSizes()}); err == nil {
		_, err = successor.Receive(adoptionContext, handover.Serving)
	}
	if err != nil {
		successor.Kill()
		time.Sleep(orphanedLockDelay)
		// Unless the successor has accepted the connection, this process's watchdog kills the holders.
		err = errors.Join(err, current.server.Close(), leaveAfterHandover(leave))
	} else {
		finish := current.server.Dismiss()
		err = errors.Join(leaveAfterHandover(leave), finish())
	}
	if err != nil {
		return nil, fmt.Errorf("hand the mount over to process %d: %w", successor.GetPID(), err)
	}
	slog.Info("handed the mount over", "mount", e.config.MountPoint, "pid", successor.GetPID())
	return nil, nil
}

// startSuccessor returns once the new process is prepared and current is suspended. After an error, neither is.
func (e *environment) startSuccessor(ctx context.Context, current *mount) (*handover.Successor, error) {
	if os.Getpid() == 1 {
		return nil, errors.New("the node is PID 1, whose exit would end the new process; restart it instead")
	}
	descriptors, err := current.server.DuplicateDescriptors()
	if err != nil {
		return nil, err
	}
	successor, err := handover.StartSuccessor(e.config.Program, descriptors)
	if err != nil {
		return nil, fmt.Errorf("start %q: %w", e.config.Program, err)
	}
	prepareContext, cancel := context.WithTimeout(ctx, prepareTimeout)
	defer cancel()
	prepared, err := successor.Receive(prepareContext, handover.Prepared)
	if err != nil {
		err = fmt.Errorf("start %q: %w", e.config.Program, err)
	} else if prepared.Volume != e.volume.UUID {
		err = fmt.Errorf("the settings now select volume %s, expected %s; restart the node instead", prepared.Volume, e.volume.UUID)
	} else {
		suspendContext, cancel := context.WithTimeout(ctx, suspendTimeout)
		defer cancel()
		err = current.server.Suspend(suspendContext)
	}
	if err != nil {
		successor.Kill()
		return nil, errors.Join(err, successor.Close())
	}
	return successor, nil
}

func leaveAfterHandover(leave func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), leaveTimeout)
	defer cancel()
	return leave(ctx)
}

// resumeAfterFailure makes this process its own successor. Calls wait meanwhile, as for a rejoin.
func (e *environment) resumeAfterFailure(ctx context.Context, retired *mount, offer *handover.Offer, leave func(context.Context) error, cause error) (*mount, error) {
	slog.Warn("the new process has failed; joining the volume again", "error", cause)
	for {
		descriptors, err := retired.server.DuplicateDescriptors()
		var next *mount
		if err == nil {
			next, err = e.importMount(ctx, offer, descriptors)
		}
		if err == nil {
			retired.server.OfferConnection()
			if err := next.server.AcceptConnection(offer.State); err != nil {
				return nil, errors.Join(cause, err) // The exit has the effect of a crash.
			}
			finish := retired.server.Dismiss()
			if err := next.activate(ctx, retired.server.HasRaisedSizes(), e.heapLimit); err != nil {
				return nil, errors.Join(cause, err) // The exit has the effect of a crash.
			}
			e.reloader.reportFailure(errors.Join(cause, leaveAfterHandover(leave), finish()))
			return next, nil
		}
		if slog.Error("cannot join the volume again", "error", err); wait.Sleep(ctx, time.Second) != nil {
			return nil, errors.Join(cause, err, retired.server.Close(), leaveAfterHandover(leave))
		}
	}
}

// takeOver is the side of the new process.
func (e *environment) takeOver(ctx context.Context, predecessor *handover.Predecessor) (*mount, error) {
	e.reloader.setStatus(ReloadRunning)
	var err error
	if e.device != nil {
		err = e.loadVolume(ctx)
	} else {
		e.volume, _, err = meta.ReadVolume(ctx, e.client)
	}
	if err != nil {
		return nil, err
	} else if err := predecessor.Send(ctx, handover.Message{Stage: handover.Prepared, Volume: e.volume.UUID, Version: e.config.Version}); err != nil {
		return nil, err
	}
	e.heapLimit.setSuspended(true)
	offered, err := predecessor.Receive(ctx, handover.Offered)
	if err != nil {
		return nil, err
	}
	hook.Pause(hook.BeforeSuccessorJoin)
	e.config.MountOptions, e.config.MountPoint = offered.Offer.MountOptions, offered.Offer.State.MountPoint
	next, err := e.importMount(ctx, offered.Offer, predecessor.Descriptors)
	if err != nil {
		return nil, err
	}
	hook.Pause(hook.AfterSuccessorJoin)
	var committed handover.Message
	// After Joined, the old process cannot continue. The end of ctx during a transfer would leave predecessor unusable.
	if err = context.Cause(ctx); err == nil {
		err = predecessor.Send(context.WithoutCancel(ctx), handover.Message{Stage: handover.Joined})
	}
	if err == nil {
		committed, err = predecessor.Receive(context.WithoutCancel(ctx), handover.Committed)
	}
	if err == nil {
		hook.Pause(hook.AfterHandoverCommit)
		err = next.server.AcceptConnection(offered.Offer.State)
	}
	if err != nil {
		return nil, errors.Join(err, next.server.Dismiss()(), leaveVolume(next.fs))
	}
	if err := next.activate(ctx, committed.HasRaisedSizes, e.heapLimit); err != nil {
		return nil, err // The exit has the effect of a crash.
	}
	go func() {
		defer predecessor.Close()
		if predecessor.Send(context.WithoutCancel(ctx), handover.Message{Stage: handover.Serving}) == nil {
			_, _ = predecessor.Receive(ctx, handover.Serving) // It ends with the old process's leave.
		}
		e.reloader.setStatus(fmt.Sprintf("%sprocess %d, version %s", ReloadSucceeded, os.Getpid(), e.config.Version))
	}()
	return next, nil
}

// importMount takes ownership of descriptors.
func (e *environment) importMount(ctx context.Context, offer *handover.Offer, descriptors transport.Descriptors) (*mount, error) {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	m, err := e.join(ctx, offer.Predecessor)
	if err != nil {
		descriptors.Close()
		return nil, err
	} else if err := m.server.Import(m.fs, descriptors, offer.State, offer.MountOptions); err != nil {
		return nil, errors.Join(err, m.server.Dismiss()(), leaveVolume(m.fs))
	}
	return m, nil
}

// activate starts to serve an imported mount, and returns nil once its predecessor may leave. The end of ctx does not interrupt it.
func (m *mount) activate(ctx context.Context, hasRaisedSizes bool, limit *heapLimit) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), adoptionTimeout)
	defer cancel()
	refreshKernel, err := m.server.Activate(ctx, hasRaisedSizes)
	if err != nil {
		slog.Error("cannot take over the locks and open files; they are lost as in a fence", "error", err)
	}
	m.startServing()
	limit.setSuspended(false)
	result := make(chan error, 1)
	go func() { result <- refreshKernel(ctx) }()
	select {
	case err = <-result:
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		return fmt.Errorf("update the kernel after the reload: %w", err)
	}
	return nil
}
