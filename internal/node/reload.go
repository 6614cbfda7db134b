package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fusefs/mountstate"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/handover"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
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
	// stoppedSuccessorTimeout leaves this process time to resume before another node has waited as long as for a paused node.
	stoppedSuccessorTimeout = 2 * time.Second
	// adoptionTimeout bounds how long the retired incarnation stays a member for a successor that is stuck. Its leave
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
	successor, prepared, err := e.startSuccessor(ctx, current)
	if err != nil {
		e.reloader.reportFailure(err)
		return current, nil
	}
	defer successor.Close()
	e.heapLimit.setSuspended(true)
	defer e.heapLimit.setSuspended(false)
	offer := &handover.Offer{Predecessor: current.fs.GetIncarnation(), MountOptions: e.config.MountOptions, State: current.server.Export()}
	joinContext, cancel := context.WithTimeout(ctx, successorJoinTimeout+prepared.AgentCheckTime)
	defer cancel()
	leave, err := current.fs.Retire(joinContext)
	if err == nil && e.device.IsRemote() {
		err = e.closeDisk()
	}
	var joined handover.Message
	if err == nil {
		joined, err = offerMount(joinContext, successor, offer)
	}
	if err != nil {
		successor.Kill()
		return e.resumeAfterFailure(ctx, current, offer, leave, err)
	}
	current.server.OfferConnection()
	e.config.HandOver(successor.GetPID())
	adoptionContext := context.Background()
	if joined.KeepsPredecessor {
		current.fs.StopRenewals()
	} else {
		adoptionContext, cancel = context.WithTimeout(adoptionContext, adoptionTimeout)
		defer cancel()
	}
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
		if err = leaveAfterHandover(leave); err != nil && joined.KeepsPredecessor {
			slog.Warn("the new process will record the leave of this one", "error", err)
			err = nil
		}
		err = errors.Join(err, finish())
	}
	if err != nil {
		return nil, fmt.Errorf("hand the mount over to process %d: %w", successor.GetPID(), err)
	}
	slog.Info("handed the mount over", "mount", e.config.MountPoint, "pid", successor.GetPID())
	return nil, nil
}

// offerMount returns the message Joined.
func offerMount(ctx context.Context, successor *handover.Successor, offer *handover.Offer) (handover.Message, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		if successor.WaitUntilStopped(ctx, stoppedSuccessorTimeout) == nil {
			cancel(fmt.Errorf("it has been stopped for %s", stoppedSuccessorTimeout))
		}
	}()
	if err := successor.Send(ctx, handover.Message{Stage: handover.Offered, Offer: offer}); err != nil {
		return handover.Message{}, err
	}
	return successor.Receive(ctx, handover.Joined)
}

// startSuccessor returns once the new process is prepared and current is suspended. After an error, neither is.
func (e *environment) startSuccessor(ctx context.Context, current *mount) (_ *handover.Successor, prepared handover.Message, _ error) {
	if os.Getpid() == 1 {
		return nil, prepared, errors.New("the node is PID 1, whose exit would end the new process; restart it instead")
	}
	descriptors, err := current.server.DuplicateDescriptors()
	if err != nil {
		return nil, prepared, err
	}
	successor, err := handover.StartSuccessor(e.config.Program, descriptors)
	if err != nil {
		return nil, prepared, fmt.Errorf("start %q: %w", e.config.Program, err)
	}
	prepareContext, cancel := context.WithTimeout(ctx, prepareTimeout+e.config.Fence.GetAgentTimeLimit())
	defer cancel()
	prepared, err = successor.Receive(prepareContext, handover.Prepared)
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
		return nil, prepared, errors.Join(err, successor.Close())
	}
	return successor, prepared, nil
}

func leaveAfterHandover(leave func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), leaveTimeout)
	defer cancel()
	return leave(ctx)
}

// resumeAfterFailure makes this process its own successor. Calls wait meanwhile, as for a rejoin. If that takes long, the
// retired incarnation becomes silent, so that other nodes can take over what they need.
func (e *environment) resumeAfterFailure(ctx context.Context, retired *mount, offer *handover.Offer, leave func(context.Context) error, cause error) (*mount, error) {
	e.config.Fence.IsAgentProven = true // This process has attached before.
	slog.Warn("the new process has failed; joining the volume again", "error", cause)
	defer time.AfterFunc(successorJoinTimeout, retired.fs.StopRenewals).Stop()
	// The first attempt outlasts ctx, because only a mount that serves can stop cleanly.
	for attemptContext := context.WithoutCancel(ctx); ; attemptContext = ctx {
		descriptors, err := retired.server.DuplicateDescriptors()
		var next *mount
		if err == nil {
			next, err = e.importMount(attemptContext, offer, descriptors)
		}
		if retired.fs.StopRenewals(); err == nil {
			retired.server.OfferConnection()
			if err := next.server.AcceptConnection(offer.State); err != nil {
				return nil, errors.Join(cause, err) // The exit has the effect of a crash.
			}
			finish := retired.server.Dismiss()
			if err := next.activate(ctx, retired.server.HasRaisedSizes(), e.heapLimit); err != nil {
				return nil, errors.Join(cause, err) // The exit has the effect of a crash.
			}
			go next.fs.RevokePredecessor() // It outlasts an outage of the store.
			e.reloader.reportFailure(errors.Join(cause, leaveAfterHandover(leave), finish()))
			return next, nil
		}
		if slog.Error("cannot join the volume again", "error", err); isPermanentFailure(err) || wait.Sleep(ctx, time.Second) != nil {
			return nil, errors.Join(cause, err, retired.server.Close(), leaveAfterHandover(leave))
		}
	}
}

// isPermanentFailure reports whether every further attempt to resume would fail with err too.
func isPermanentFailure(err error) bool {
	permanentErrors := []error{transport.ErrConnectionEnded, kv.ErrStoreRolledBack, membership.ErrStoreRestored, membership.ErrDiskReformatted}
	return slices.ContainsFunc(permanentErrors, func(target error) bool { return errors.Is(err, target) })
}

// takeOver is the side of the new process.
func (e *environment) takeOver(ctx context.Context, predecessor *handover.Predecessor) (*mount, error) {
	e.reloader.setStatus(ReloadRunning)
	hook.Pause(hook.BeforeSuccessorChecks)
	start := time.Now()
	if err := e.config.Fence.CheckAgent(ctx); err != nil {
		return nil, err
	}
	prepared := handover.Message{Stage: handover.Prepared, Version: e.config.Version, AgentCheckTime: time.Since(start)}
	err := e.prepareTakeover(ctx)
	if prepared.Volume = e.volume.UUID; err != nil {
		return nil, err
	} else if err := predecessor.Send(ctx, prepared); err != nil {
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
		err = predecessor.Send(context.WithoutCancel(ctx), handover.Message{Stage: handover.Joined, KeepsPredecessor: true})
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
		err := predecessor.Send(context.WithoutCancel(ctx), handover.Message{Stage: handover.Serving})
		if next.fs.RevokePredecessor(); err == nil {
			exitContext, cancel := context.WithTimeout(ctx, leaveTimeout)
			defer cancel()
			_, _ = predecessor.Receive(exitContext, handover.Serving) // It ends with the old process, unless that is paused.
		}
		e.reloader.setStatus(fmt.Sprintf("%sprocess %d, version %s", ReloadSucceeded, os.Getpid(), e.config.Version))
	}()
	return next, nil
}

// prepareTakeover checks what a join and an import need besides the fence agent. After its retirement, the old process needs the same to continue.
func (e *environment) prepareTakeover(ctx context.Context) (err error) {
	if e.device != nil {
		if err = e.loadVolume(ctx); err == nil {
			err = membership.CheckNotRestored(ctx, e.client, e.device, e.volume)
		}
	} else if err = disk.CheckRemotePath(ctx, e.config.Disk); err == nil {
		e.volume, _, err = meta.ReadVolume(ctx, e.client)
	}
	if err != nil {
		return err
	}
	return errors.Join(mountstate.CheckSpace(), membership.CheckStoreAcceptsJoin(ctx, e.client))
}

// importMount takes ownership of descriptors.
func (e *environment) importMount(ctx context.Context, offer *handover.Offer, descriptors transport.Descriptors) (*mount, error) {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout+e.config.Fence.GetAgentTimeLimit())
	defer cancel()
	var m *mount
	// Without memory for the import, each attempt would join and leave.
	err := errors.Join(membership.RecordRetirement(ctx, e.client, offer.Predecessor), mountstate.CheckSpace())
	if err == nil {
		m, err = e.join(ctx, offer.Predecessor)
	}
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
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	defer cancel(nil)
	go func() { cancel(m.fs.KeepPredecessor(ctx, adoptionTimeout)) }()
	hook.Pause(hook.AfterHandoverAccept)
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
		err = context.Cause(ctx)
	}
	if err != nil {
		return fmt.Errorf("update the kernel after the reload: %w", err)
	}
	return nil
}
