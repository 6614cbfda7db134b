package fence

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
)

// ErrSharedInitiator means that the disk cannot distinguish this host from another one, so that a
// registration by either grants access to both.
var ErrSharedInitiator = errors.New("two hosts have the same NVMe host ID or SCSI initiator name")

// reservationKey has a hash of its host in the upper 32 bits. The key of a Writer continues with 24
// random bits and writerKeyMarker. The keys of leasefs 0.3.0 are random and odd.
type reservationKey uint64

const (
	hostHashMask    reservationKey = 0xffffffff << 32
	writerKeyMarker                = 0x4c
)

func (k reservationKey) isWriterKey() bool { return k&0xff == writerKeyMarker }

func (k reservationKey) hasSameHost(other reservationKey) bool { return (k^other)&hostHashMask == 0 }

// getReleasedKey returns the key that replaces k when its Writer is closed.
func (k reservationKey) getReleasedKey() reservationKey { return k&hostHashMask | 1 }

// reservationTarget is the identity of a writer under the reservation method.
type reservationTarget struct {
	diskIdentity
	Hostname string         `json:"hostname"`
	BootID   string         `json:"boot_id"`
	Key      reservationKey `json:"key"`
	NodeName string         `json:"node_name,omitempty"`
	// ProductUUID comes from the firmware, so it differs between clones of a system disk.
	ProductUUID string `json:"product_uuid,omitempty"`
	// MACAddresses differ even between clones of a whole virtual machine, if they share a network.
	MACAddresses []string `json:"mac_addresses,omitempty"`
	Initiators   []string `json:"initiators,omitempty"`
	// ProcessToken is random for each process. It is absent before format 4.
	ProcessToken int64 `json:"process_token,omitempty"`
	// IsCheck marks a writer that is not a member of a volume.
	IsCheck bool `json:"is_check,omitempty"`
}

func (t reservationTarget) String() string {
	return fmt.Sprintf("reservation (key %#016x on %q)", uint64(t.Key), t.Hostname)
}

func (t reservationTarget) generateKey() reservationKey {
	hash := sha256.Sum256([]byte(t.ProductUUID + "/" + t.Hostname))
	return reservationKey(binary.BigEndian.Uint64(hash[:]))&hostHashMask | rand.N[reservationKey](1<<24)<<8 | writerKeyMarker
}

// isSameHost reports whether peer ran on this host, in this boot or an earlier one.
func (t reservationTarget) isSameHost(peer reservationTarget) bool {
	hasSameName := t.Hostname == peer.Hostname || (t.NodeName != "" && t.NodeName == peer.NodeName)
	return t.BootID == peer.BootID || (hasSameName && !t.hasOtherHardware(peer))
}

// hasOtherHardware ignores what is unknown. Only root can read the UUID, and a container may see no network adapter.
func (t reservationTarget) hasOtherHardware(peer reservationTarget) bool {
	hasCommonAdapter := slices.ContainsFunc(t.MACAddresses, func(address string) bool { return slices.Contains(peer.MACAddresses, address) })
	return (t.ProductUUID != peer.ProductUUID && t.ProductUUID != "" && peer.ProductUUID != "") ||
		(!hasCommonAdapter && len(t.MACAddresses) > 0 && len(peer.MACAddresses) > 0)
}

// checkDistinct returns nil if this host and peer have independent registrations on one disk.
func (t reservationTarget) checkDistinct(peer reservationTarget) error {
	if err := t.checkSameDisk(peer.diskIdentity); err != nil {
		return err
	}
	hasSameKeys := peer.Key.isWriterKey() && peer.Key.hasSameHost(t.generateKey())
	if t.isSameHost(peer) || (hasSameKeys && !t.hasOtherHardware(peer)) {
		return fmt.Errorf("%w: %s is on this host, or on one with the same name", ErrIdentityInUse, peer)
	} else if hasSameKeys {
		return fmt.Errorf("%w, or the same keys: %s has this host's name and firmware UUID, but other MAC addresses; give each host its own name",
			ErrSharedInitiator, peer)
	}
	for _, name := range peer.Initiators {
		if slices.Contains(t.Initiators, name) {
			return fmt.Errorf("%w: %q is also used by host %q; give each host its own", ErrSharedInitiator, name, peer.Hostname)
		}
	}
	return nil
}

// HasInitiators reports whether the registration of another host can restore the identity's access to the disk.
func (identity Identity) HasInitiators() bool {
	_, err := decodeIdentity[reservationTarget](MethodReservation, identity)
	return err == nil
}

// ErrPeerKeyMissing means that the peer has another disk, or has not yet noticed a loss of the reservation.
var ErrPeerKeyMissing = fmt.Errorf("%w: its reservation key is not listed", ErrPeerReportedOff)

// CheckLivePeer also detects a clone that has the WWID of its original, or none. A rejoin skips that: after a loss of the
// reservation, a peer whose path has stalled stays alive without a key.
func (m *reservationMethod) CheckLivePeer(_ context.Context, peer Identity) error {
	target, err := decodeIdentity[reservationTarget](MethodReservation, peer)
	if w := m.claim.latest.Load(); err != nil || (w != nil && w.closed.Load()) {
		return err
	}
	keys, err := m.readKeys()
	if err == nil && !slices.Contains(keys, target.Key) {
		return fmt.Errorf("%w, so disk %q may be a clone or snapshot of that node's disk", ErrPeerKeyMissing, m.device.Path())
	}
	return err
}

// FencedHostChecker is a Method whose CheckPeer can miss a shared initiator.
type FencedHostChecker interface {
	// CheckFencedHost returns nil if an Attach cannot restore the access of another host that has passed CheckPeer.
	CheckFencedHost(host Identity) error
}

// CheckFencedHost covers the transports without initiator names. There only the disk's refusal of a second key reveals a
// shared initiator, and a fenced host has no key. So this host must have been attached before, or still have a key.
func (m *reservationMethod) CheckFencedHost(host Identity) error {
	peer, decodeErr := decodeIdentity[reservationTarget](MethodReservation, host)
	local, err := m.describeHost()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err = errors.Join(decodeErr, err); err != nil || m.attached != nil || (len(local.Initiators) > 0 && len(peer.Initiators) > 0) {
		return err
	}
	if keys, err := m.readKeys(); err != nil || slices.ContainsFunc(keys, local.generateKey().hasSameHost) {
		return err
	}
	return fmt.Errorf("the disk's transport has no initiator names to rule out that %w: mount the volume on the fenced host %q first",
		ErrSharedInitiator, peer.Hostname)
}
