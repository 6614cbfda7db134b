package fence

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/disk/nbdclient"
)

// agentMethod fences through an external program that switches a node's power or disk access.
//
// An agent knows node names, not incarnations, which has two consequences. First, switching a name
// on would restore the access of a paused process that was fenced under it. So a name is switched on
// only while no Writer on this host has it, for any volume or disk; see claimFile and progressFile. Second,
// a late fencer can switch off a later incarnation, which the caller should prevent; see
// Identity.IsReusable. It is safe: the writes fail, the Writer reports ErrFenced, and the node joins
// again.
type agentMethod struct {
	device *disk.Device
	agent  *agentProgram
	local  agentTarget
	volume uuid.UUID
	// lockOffset is the byte whose lock is the claim on this node's name in volume.
	lockOffset int64
	claim      hostClaim
	follower   diskFollower
}

// agentTarget is the identity of a writer under the agent method.
type agentTarget struct {
	diskIdentity
	Agent    string `json:"agent"`
	NodeName string `json:"node_name"`
	Hostname string `json:"hostname"`
	// OptionsDigest is the result of computeOptionsDigest. It is empty in format 1.
	OptionsDigest string `json:"options_digest,omitempty"`
	// BootID and the random ProcessToken are absent before format 4.
	BootID       string `json:"boot_id,omitempty"`
	ProcessToken int64  `json:"process_token,omitempty"`
	// IsResumable is set for an NBD disk, except by leasefs 0.6 and older.
	IsResumable bool `json:"resumable,omitempty"`
}

func (t agentTarget) String() string {
	return fmt.Sprintf("agent %q (node %q on %q)", t.Agent, t.NodeName, t.Hostname)
}

func newAgentMethod(config Config, device *disk.Device, volume uuid.UUID) (Method, error) {
	agent, err := newAgentProgram(config)
	if err != nil {
		return nil, err
	}
	hostname, bootID, err := identifyHost()
	if err != nil {
		return nil, err
	}
	localDisk, err := identifyDisk(device)
	if err != nil {
		return nil, err
	}
	digest := sha256.Sum256(append(volume[:], config.NodeName...))
	return &agentMethod{
		device:   device,
		agent:    agent,
		volume:   volume,
		follower: diskFollower{volume: volume, wwid: localDisk.WWID},
		local: agentTarget{
			diskIdentity: localDisk,
			Agent:        filepath.Base(config.Agent), NodeName: config.NodeName, Hostname: hostname,
			OptionsDigest: computeOptionsDigest(config.AgentOptions), BootID: bootID, ProcessToken: rand.Int64(), IsResumable: device.IsRemote(),
		},
		lockOffset: int64(binary.BigEndian.Uint64(digest[:]) >> 1),
	}, nil
}

// volumeClaim is the exclusive use of a node name in one volume. The lock on the disk excludes processes with other
// agent options, and that in the claim file excludes those with another path to the disk.
type volumeClaim struct {
	device *disk.Device
	file   claimFile
}

func (c volumeClaim) close() error { return errors.Join(c.device.Close(), c.file.Close()) }

func (m *agentMethod) claimNodeName() (claim volumeClaim, err error) {
	m.follower.followDisk(m.device, nil)
	if claim.file, err = openClaimFile(m.local); err != nil {
		return claim, err
	}
	if err = claim.file.setLock(unix.F_WRLCK, max(m.lockOffset, firstVolumeOffset)); err == nil && m.device.IsBlockDevice() {
		claim.device, err = reopenWithClaim(m.device)
	} else if err == nil {
		claim.device, err = reopenWithLock(m.device, m.lockOffset)
	}
	if err != nil {
		return claim, errors.Join(err, claim.file.Close())
	}
	return claim, nil
}

func (m *agentMethod) Attach(ctx context.Context, _ uint64) (Writer, error) {
	identity, err := encodeIdentity(MethodAgent, m.local)
	if err != nil {
		return nil, err
	}
	claim, err := waitForClaim(ctx, m.claimNodeName)
	if err != nil {
		return nil, fmt.Errorf("attach as node %q: %w", m.local.NodeName, err)
	}
	progress, err := openProgressFile(m.agent.path, m.local.NodeName)
	if err != nil {
		return nil, errors.Join(err, claim.close())
	}
	gainAccess := func(mayCallOn bool) error { return m.gainAccess(ctx, claim.file, mayCallOn) }
	if m.device.IsRemote() { // "on" switches only the exports that this process has.
		err = gainAccess(true)
	} else {
		err = progress.runAttach(ctx, m.agent, m.local.NodeName, gainAccess)
	}
	if err != nil {
		return nil, errors.Join(err, claim.close(), progress.Close())
	}
	w, err := newWriter(claim.device, defaultBufferName)
	if err != nil {
		return nil, errors.Join(err, claim.file.Close(), progress.Close())
	}
	var switchOffOnce sync.Once
	w.identity, w.nameClaim = identity, claim.file
	w.isFenced = func(writeErr error) bool {
		m.followDisk(w)
		return m.resolveFailedWrite(writeErr, &switchOffOnce)
	}
	m.claim.latest.Store(w)
	return progressWriter{w, progress}, nil
}

// gainAccess returns once this node's name is on, and writerClaim has a shared lock at writersOffset.
func (m *agentMethod) gainAccess(ctx context.Context, writerClaim claimFile, mayCallOn bool) error {
	serverIDs, err := m.connectExports()
	if err != nil {
		return err
	}
	attachClaim, err := openClaimFile(m.local)
	if err != nil {
		return err
	}
	defer attachClaim.Close()
	lockContext, cancel := context.WithTimeout(ctx, processExitTimeout+m.agent.timeout)
	defer cancel()
	if err := attachClaim.waitForLock(lockContext, attachOffset); err != nil {
		return fmt.Errorf("an earlier call of the fence agent for node %q is still running, and has %s open: %w", m.local.NodeName, attachClaim.Name(), err)
	}
	agent := m.agent.cloneForAttach(attachClaim.File, serverIDs)
	err = m.switchOnUnlessShared(ctx, agent, writerClaim, mayCallOn)
	// A descendant of a failed switch that has left its process group may still act, so it keeps the lock until its exit.
	if !agent.hasAbandonedSwitch {
		err = errors.Join(err, attachClaim.setLock(unix.F_UNLCK, attachOffset))
	}
	return err
}

// connectExports returns the IDs of the disk's NBD servers, each of which applies this node's switch to its connection.
func (m *agentMethod) connectExports() (serverIDs []string, err error) {
	if err := m.device.Reconnect(m.volume); err != nil {
		return nil, fmt.Errorf("connect to the disk again: %w", err)
	}
	for _, export := range m.device.ListExports() {
		if export.NodeName != m.local.NodeName {
			return nil, fmt.Errorf("disk %q is an export of node %q, which a fence of node %q does not switch off", m.device.Path(), export.NodeName, m.local.NodeName)
		}
		serverIDs = append(serverIDs, export.ServerID)
	}
	return serverIDs, nil
}

// switchOnUnlessShared requires the lock at attachOffset. Writers of other volumes may use the name while it is on. If
// it is off, each of them that runs closes at its next write, and one that remains may be paused before a write.
func (m *agentMethod) switchOnUnlessShared(ctx context.Context, agent *agentProgram, writerClaim claimFile, mayCallOn bool) error {
	name := m.local.NodeName
	// An agent that reports unknown names as off can be proven only once this node is on.
	if err := agent.proveAddressing(ctx, name); err != nil && !errors.Is(err, errAmbiguousOff) {
		return err
	}
	err := writerClaim.setLock(unix.F_WRLCK, writersOffset)
	isSharedAndOn := false
	if errors.Is(err, errDiskClaimed) {
		var state nodeState
		if state, err = agent.getState(ctx, name); err != nil {
			return err
		}
		if isSharedAndOn = state == stateOn; !isSharedAndOn {
			lockContext, cancel := context.WithTimeout(ctx, processExitTimeout)
			defer cancel()
			err = writerClaim.waitForLock(lockContext, writersOffset)
		}
	}
	if err != nil {
		return fmt.Errorf("node name %q stays off until each process that has %s open notices its fence or exits: %w", name, writerClaim.Name(), err)
	}
	if mayCallOn && (!isSharedAndOn || m.device.IsRemote()) {
		err = agent.setState(ctx, name, stateOn)
	}
	if err != nil {
		return err
	}
	return errors.Join(agent.proveAddressing(ctx, name), writerClaim.setLock(unix.F_RDLCK, writersOffset))
}

// resolveFailedWrite reports whether this node is fenced, once the write that failed with writeErr cannot land any more.
func (m *agentMethod) resolveFailedWrite(writeErr error, switchOffOnce *sync.Once) bool {
	ctx := context.Background()
	switch {
	case errors.Is(writeErr, nbdclient.ErrConnectionLost):
		// The write may wait in the server's socket, so its space must not be reused before a fence.
		switchOffOnce.Do(func() {
			for m.agent.setState(ctx, m.local.NodeName, stateOff) != nil {
				slog.Error("a write waits until the fence agent can switch this node off", "cause", writeErr)
				time.Sleep(time.Second)
			}
		})
		return true
	case errors.Is(writeErr, nbdclient.ErrWriteRejected):
		// The agent reports a node as on while any other stripe accepts its writes.
		return true
	}
	state, err := m.agent.getState(ctx, m.local.NodeName)
	return err == nil && state == stateOff
}

func (m *agentMethod) decodeTarget(identity Identity) (agentTarget, error) {
	target, err := decodeIdentity[agentTarget](MethodAgent, identity)
	if err == nil && target.Agent != m.local.Agent {
		err = fmt.Errorf("node %q uses fence agent %q, but this node uses %q", target.NodeName, target.Agent, m.local.Agent)
	}
	return target, cmp.Or(err, m.local.checkSameDisk(target.diskIdentity))
}

func (m *agentMethod) CheckPeer(peer Identity) error {
	target, err := m.decodeTarget(peer)
	if err != nil {
		return err
	}
	if target.NodeName == m.local.NodeName {
		return fmt.Errorf("%w: %s has this node's name", ErrIdentityInUse, target)
	}
	return m.checkOptions(target)
}

func (m *agentMethod) Fence(ctx context.Context, victim Identity) error {
	target, err := m.decodeTarget(victim)
	if err != nil {
		return err
	}
	if target.NodeName == m.local.NodeName && target.Hostname == m.local.Hostname {
		// A free claim proves that this node's previous writer has ended. The agent is not called,
		// because a power switch would turn off this host.
		claimed, err := waitForClaim(ctx, m.claimNodeName)
		if err == nil {
			return claimed.close()
		}
		if !errors.Is(err, errDiskClaimed) {
			return err
		}
	}
	if err := m.checkOptions(target); err != nil {
		return err
	}
	if err := m.agent.proveAddressing(ctx, target.NodeName); err != nil {
		return err
	}
	return m.agent.setState(ctx, target.NodeName, stateOff)
}

func (m *agentMethod) Close() error { return nil }
