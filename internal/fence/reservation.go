package fence

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	resetAttemptCount      = 4
	maximumResetRetryDelay = 200 * time.Millisecond
)

// Quiescer is a Method whose Fence can stall the I/O that other nodes have in flight.
type Quiescer interface {
	// NeedsQuiescence reports whether all nodes should be inside RunQuiesced during a fence. Safety
	// does not depend on it.
	NeedsQuiescence() bool
	// RunQuiesced is disk.Device.RunQuiesced.
	RunQuiesced(operation func() error) error
}

// DrainReporter is a Method whose Fence can succeed while a concurrent fence of the same victim still waits for its writes.
type DrainReporter interface {
	// FenceAndReportDrain is Fence. If isDrained is false, the caller must wait for the victim's other fences to end.
	FenceAndReportDrain(ctx context.Context, victim Identity) (isDrained bool, err error)
}

// reservationMethod fences with a SCSI or NVMe persistent reservation of type "write exclusive, all
// registrants". Each Writer registers a new key, and a fencer preempts that key, so a late fencer
// cannot affect a later incarnation.
//
// A registration belongs to an initiator's path to the disk, not to a process. A fence therefore holds
// only if no path of the victim has another key:
//   - A key is registered only under the host's exclusive claim on the device, which each Writer holds
//     until its last write has returned, and while no other device with the same initiator and disk is claimed.
//   - The key of another host's Writer is never replaced, so a missing key was preempted or released.
//   - Attach removes the host's earlier keys, which failed paths retain.
//   - Fence also removes the keys that belong to no Writer.
//
// A closed Writer leaves a released key. The reservation ends with its last registration, and the disk
// would then accept writes from a fenced process that is still paused.
//
// All commands go to the paths' own devices. dm-multipath drops the abort from PREEMPT AND ABORT, and
// unregisters every path if one fails to register.
//
// The lock order is mutex, reservationWriter.pathMutex, reservationWriter.accessMutex, writer.mutex, bufferPool.mutex.
type reservationMethod struct {
	device   *disk.Device
	follower diskFollower
	// directoryMutex guards directory, the sysfs directory of device. Only follower's mutex is taken under it.
	directoryMutex sync.Mutex
	directory      string
	// blockDirectory lists the sysfs directories of all of this host's disks.
	blockDirectory string
	skipReset      bool
	local          reservationTarget
	// reportsAborts is set if the disk is known to complete the commands that a fence aborts.
	reportsAborts atomic.Bool
	claim         hostClaim

	// mutex serializes Attach and Fence.
	mutex sync.Mutex
	// attached is the latest Writer, which may be closed.
	attached *reservationWriter
	// preemptedKeys has the victims' keys whose preemption by this process has completed, and that the disk has not listed since.
	preemptedKeys map[reservationKey]bool
}

func newReservationMethod(config Config, device *disk.Device, volume uuid.UUID) (Method, error) {
	directory, err := findWholeDisk(device)
	if err != nil {
		return nil, err
	}
	hostname, bootID, err := identifyHost()
	if err != nil {
		return nil, err
	}
	return &reservationMethod{
		device: device, follower: diskFollower{volume: volume, wwid: readWWID(directory)},
		directory: directory, blockDirectory: "/sys/block",
		skipReset: config.SkipLogicalUnitReset,
		local: reservationTarget{
			diskIdentity: readDiskIdentity(directory),
			Hostname:     hostname, BootID: bootID, NodeName: config.NodeName, ProcessToken: rand.Int64(),
			ProductUUID: readAttribute("/sys/class/dmi/id/product_uuid"), MACAddresses: readMACAddresses("/sys/class/net"),
		},
	}, nil
}

// describeHost returns m.local with the initiators of the current paths.
func (m *reservationMethod) describeHost() (reservationTarget, error) {
	target := m.local
	paths, err := listPaths(m.getDirectory())
	for _, path := range paths {
		target.Initiators = append(target.Initiators, path.initiators...)
	}
	slices.Sort(target.Initiators)
	target.Initiators = slices.Compact(target.Initiators)
	return target, err
}

func (m *reservationMethod) Attach(ctx context.Context, incarnation uint64) (Writer, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	w, err := m.createWriter(ctx, incarnation, 0)
	if err != nil {
		return nil, err
	}
	m.attached = w
	m.claim.latest.Store(w.writer)
	return w, nil
}

func (m *reservationMethod) CheckPeer(peer Identity) error {
	target, err := decodeIdentity[reservationTarget](MethodReservation, peer)
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.attached != nil && target.Key == m.attached.key {
		return nil
	}
	return m.checkDistinct(target)
}

func (m *reservationMethod) checkDistinct(peer reservationTarget) error {
	local, err := m.describeHost()
	if err != nil {
		return err
	}
	return local.checkDistinct(peer)
}

func (m *reservationMethod) Fence(ctx context.Context, victim Identity) error {
	_, err := m.FenceAndReportDrain(ctx, victim)
	return err
}

func (m *reservationMethod) FenceAndReportDrain(ctx context.Context, victim Identity) (isDrained bool, err error) {
	target, err := decodeIdentity[reservationTarget](MethodReservation, victim)
	if err != nil {
		return false, err
	}
	if target.Key == 0 {
		return false, fmt.Errorf("malformed fence identity %q: preempting key 0 would fence every host", []byte(victim))
	} else if err := m.local.checkSameDisk(target.diskIdentity); err != nil {
		return false, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	w := m.attached
	if w != nil && target.Key == w.key {
		if err := w.Close(); err != nil {
			return false, err
		}
	}
	if w == nil || w.isClosed() {
		var predecessorKey reservationKey
		if err := m.checkDistinct(target); errors.Is(err, ErrIdentityInUse) {
			predecessorKey = target.Key
		} else if err != nil {
			return false, err
		}
		if w, err = m.createWriter(ctx, 0, predecessorKey); err != nil {
			return false, err
		}
		defer func() { err = errors.Join(err, w.Close()) }()
	}
	w.registerNewPaths()
	err = m.runOnAnyPath(func(path openPath) error {
		if err := m.removeVictimKeys(path, w.key, target); err != nil {
			return err
		}
		isDrained = m.preemptedKeys[target.Key] || m.needsReset(path)
		return m.drainWrites(ctx, path)
	})
	return isDrained, err
}

// removeVictimKeys succeeds if the disk has a reservation, and no key with which victim can write. It requires mutex, and
// updates preemptedKeys even if it fails.
func (m *reservationMethod) removeVictimKeys(path openPath, ownKey reservationKey, victim reservationTarget) error {
	preempted, err := path.removeKeys(ownKey, func(key reservationKey) bool {
		delete(m.preemptedKeys, key)
		// A check may run while nodes of leasefs 0.3.0 have the volume mounted.
		return key == victim.Key || (!key.isWriterKey() && !victim.IsCheck)
	})
	if slices.Contains(preempted, victim.Key) {
		if m.preemptedKeys == nil {
			m.preemptedKeys = map[reservationKey]bool{}
		}
		m.preemptedKeys[victim.Key] = true
	}
	if err != nil {
		return err
	}
	if err := path.acquireReservation(ownKey); err != nil {
		return fmt.Errorf("confirm the fence (this node may itself be fenced): %w", err)
	}
	keys, err := path.readKeys()
	if err == nil && slices.Contains(keys, victim.Key) {
		delete(m.preemptedKeys, victim.Key)
		return fmt.Errorf("%q still lists the key of %s after its preemption", path.getDeviceNode(), victim)
	}
	return err
}

func (m *reservationMethod) needsReset(path openPath) bool { return !m.skipReset && !path.isNVMe }

// drainWrites resets a SCSI disk. NVMe has no such request, and its preemption drains.
func (m *reservationMethod) drainWrites(ctx context.Context, path openPath) error {
	if !m.needsReset(path) {
		return nil
	}
	// A reset can fail while other hosts are busy or resetting too.
	for attempt := 1; ; attempt++ {
		err := path.resetLogicalUnit()
		if err == nil || attempt == resetAttemptCount || wait.Sleep(ctx, rand.N(maximumResetRetryDelay)) != nil {
			return err
		}
	}
}

func (m *reservationMethod) NeedsQuiescence() bool { return !m.skipReset && !m.reportsAborts.Load() }

func (m *reservationMethod) RunQuiesced(operation func() error) error {
	return m.device.RunQuiesced(operation)
}

func (m *reservationMethod) readKeys() (keys []reservationKey, err error) {
	// A reset aborts this command like a read, so it must not run while the disk is quiesced.
	err = m.device.RunAsIO(func() error {
		return m.runOnAnyPath(func(path openPath) (err error) {
			keys, err = path.readKeys()
			return err
		})
	})
	return keys, err
}

// runOnAnyPath calls operation for one path after another until it succeeds.
func (m *reservationMethod) runOnAnyPath(operation func(openPath) error) error {
	paths, failures := listPaths(m.getDirectory())
	for _, path := range paths {
		err := path.runOpened(m.device, operation)
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

func (m *reservationMethod) Close() error { return nil }
