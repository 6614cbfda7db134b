package fence

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	resetAttemptCount      = 4
	maximumResetRetryDelay = 200 * time.Millisecond
)

// reservationMethod fences with a SCSI or NVMe persistent reservation of type "write exclusive, all
// registrants". Each Writer registers a new random key, and a fencer preempts that key, so a late
// fencer cannot affect a later incarnation.
//
// A registration belongs to a host's path to the disk, not to a process. Registering would therefore
// restore the access of a fenced process on the same host, or replace the key of a live one. For that
// reason a key is registered only under the host's exclusive claim on the device, which each Writer
// holds until its last write has returned.
//
// No key is ever unregistered. The reservation ends with its last registration, and the disk would
// then accept writes from a fenced process that is still paused. A host's next registration replaces
// its previous key, so keys do not accumulate.
//
// mutex serializes the reservation commands of this process. It is taken before writer.mutex.
type reservationMethod struct {
	device    *disk.Device
	skipReset bool
	local     reservationTarget

	mutex sync.Mutex
	// attached is the latest Writer, which may be closed, and attachedKey is its key.
	attached    *writer
	attachedKey uint64
}

// reservationTarget is the identity of a writer under the reservation method.
type reservationTarget struct {
	Hostname   string   `json:"hostname"`
	BootID     string   `json:"boot_id"`
	Key        uint64   `json:"key"`
	Initiators []string `json:"initiators,omitempty"`
}

func (t reservationTarget) String() string {
	return fmt.Sprintf("reservation (key %#016x on %q)", t.Key, t.Hostname)
}

func newReservationMethod(config Config, device *disk.Device) (Method, error) {
	directory, err := findWholeDisk(device)
	if err != nil {
		return nil, err
	}
	if isMultipath(directory) {
		return nil, fmt.Errorf("disk %q is a dm-multipath device, which does not pass on PREEMPT AND ABORT; use a fence agent", device.Path())
	}
	hostname, hostnameErr := os.Hostname()
	bootID, bootErr := readBootID()
	if err := errors.Join(hostnameErr, bootErr); err != nil {
		return nil, fmt.Errorf("identify this host: %w", err)
	}
	return &reservationMethod{
		device:    device,
		skipReset: config.SkipLogicalUnitReset,
		local:     reservationTarget{Hostname: hostname, BootID: bootID, Initiators: readInitiators(directory)},
	}, nil
}

func (m *reservationMethod) Attach(ctx context.Context, _ uint64) (Writer, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	claimed, key, err := m.claimAndRegister(ctx)
	if err != nil {
		return nil, err
	}
	w, err := newWriter(claimed, defaultBufferName)
	if err != nil {
		return nil, err
	}
	w.isFenced = func(writeErr error) bool { return errors.Is(writeErr, disk.ErrReservationConflict) }
	target := m.local
	target.Key = key
	if w.identity, err = encodeIdentity(MethodReservation, target); err != nil {
		return nil, errors.Join(err, w.Close())
	}
	m.attached, m.attachedKey = w, key
	return w, nil
}

// claimAndRegister returns the claimed device and a new key that holds the reservation.
func (m *reservationMethod) claimAndRegister(ctx context.Context) (*disk.Device, uint64, error) {
	claimed, err := waitForClaim(ctx, func() (*disk.Device, error) { return reopenWithClaim(m.device) })
	if err != nil {
		return nil, 0, err
	}
	key := rand.Uint64() | 1 // Key 0 means "unregister".
	if err = registerKey(claimed, key); err == nil {
		err = acquireReservation(claimed, key)
	}
	if err != nil {
		return nil, 0, errors.Join(err, claimed.Close())
	}
	return claimed, key, nil
}

func (m *reservationMethod) CheckPeer(peer Identity) error {
	target, err := decodeIdentity[reservationTarget](MethodReservation, peer)
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if target.BootID == m.local.BootID && target.Key != m.attachedKey {
		return fmt.Errorf("%w: %s is on this host", ErrIdentityInUse, target)
	}
	for _, name := range target.Initiators {
		if target.BootID == m.local.BootID || !slices.Contains(m.local.Initiators, name) {
			continue
		}
		if target.Hostname == m.local.Hostname {
			return fmt.Errorf("%w: %s has this host's initiator %q", ErrIdentityInUse, target, name)
		}
		return fmt.Errorf("host %q has this host's NVMe host ID or SCSI initiator name %q", target.Hostname, name)
	}
	return nil
}

func (m *reservationMethod) Fence(ctx context.Context, victim Identity) error {
	target, err := decodeIdentity[reservationTarget](MethodReservation, victim)
	if err != nil {
		return err
	}
	if target.Key == 0 {
		return fmt.Errorf("malformed fence identity %q: preempting key 0 would fence every host", []byte(victim))
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.attached != nil && target.Key == m.attachedKey {
		if err := m.attached.Close(); err != nil {
			return err
		}
	}
	if m.attached != nil && !m.attached.isClosed() {
		return m.preemptAndDrain(ctx, m.attachedKey, target.Key)
	}
	claimed, key, err := m.claimAndRegister(ctx)
	if err != nil {
		return err
	}
	return errors.Join(m.preemptAndDrain(ctx, key, target.Key), claimed.Close())
}

func (m *reservationMethod) preemptAndDrain(ctx context.Context, ownKey, victimKey uint64) error {
	// A conflict means that victimKey is already gone, or that ownKey is.
	if err := preemptKey(m.device, ownKey, victimKey); err != nil && !errors.Is(err, errReservationConflict) {
		return err
	}
	// No key is registered twice, so success proves that ownKey was valid during the preemption. It
	// also proves that a reservation excludes unregistered hosts.
	if err := acquireReservation(m.device, ownKey); err != nil {
		return fmt.Errorf("confirm the fence (this node may itself be fenced): %w", err)
	}
	if m.skipReset {
		return nil
	}
	// A reset can fail while other hosts are busy or resetting too.
	for attempt := 1; ; attempt++ {
		err := resetLogicalUnit(m.device)
		if err == nil || attempt == resetAttemptCount || wait.Sleep(ctx, rand.N(maximumResetRetryDelay)) != nil {
			return err
		}
	}
}

func (m *reservationMethod) Close() error { return nil }
