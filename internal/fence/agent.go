package fence

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/google/uuid"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/disk/nbdclient"
)

// agentMethod fences through an external program that switches a node's power or disk access.
//
// An agent knows node names, not incarnations, which has two consequences. First, switching a name
// on would restore the access of a paused process that was fenced under it. So a name is switched on
// only under a host-local claim, which each Writer holds until its last write has returned. Second,
// a late fencer can switch off a later incarnation, which the caller should prevent; see
// Identity.IsReusable. It is safe: the writes fail, the Writer reports ErrFenced, and the node joins
// again.
type agentMethod struct {
	device *disk.Device
	agent  *agentProgram
	local  agentTarget
	// lockOffset is the byte of a regular file whose lock is the claim on this node's name.
	lockOffset int64
	// switchOffOnce follows the loss of an NBD connection, after which Attach fails.
	switchOffOnce sync.Once
}

// agentTarget is the identity of a writer under the agent method.
type agentTarget struct {
	Agent    string `json:"agent"`
	NodeName string `json:"node_name"`
	Hostname string `json:"hostname"`
	// OptionsDigest is the result of computeOptionsDigest. It is empty in format 1.
	OptionsDigest string `json:"options_digest,omitempty"`
}

func (t agentTarget) String() string {
	return fmt.Sprintf("agent %q (node %q on %q)", t.Agent, t.NodeName, t.Hostname)
}

func newAgentMethod(config Config, device *disk.Device, volume uuid.UUID) (Method, error) {
	agent, err := newAgentProgram(config)
	if err != nil {
		return nil, err
	}
	hostname, err := os.Hostname()
	if err != nil {
		return nil, fmt.Errorf("identify this host: %w", err)
	}
	digest := sha256.Sum256(append(volume[:], config.NodeName...))
	return &agentMethod{
		device: device,
		agent:  agent,
		local: agentTarget{
			Agent: filepath.Base(config.Agent), NodeName: config.NodeName, Hostname: hostname,
			OptionsDigest: computeOptionsDigest(config.AgentOptions),
		},
		lockOffset: int64(binary.BigEndian.Uint64(digest[:]) >> 1),
	}, nil
}

func (m *agentMethod) claimNodeName() (*disk.Device, error) {
	if m.device.IsBlockDevice() {
		return reopenWithClaim(m.device)
	}
	return reopenWithLock(m.device, m.lockOffset)
}

func (m *agentMethod) Attach(ctx context.Context, _ uint64) (Writer, error) {
	identity, err := encodeIdentity(MethodAgent, m.local)
	if err != nil {
		return nil, err
	}
	claimed, err := waitForClaim(ctx, m.claimNodeName)
	if err != nil {
		return nil, fmt.Errorf("attach as node %q: %w", m.local.NodeName, err)
	}
	if err := m.switchOn(ctx); err != nil {
		return nil, errors.Join(err, claimed.Close())
	}
	w, err := newWriter(claimed, defaultBufferName)
	if err != nil {
		return nil, err
	}
	w.identity = identity
	w.isFenced = m.resolveFailedWrite
	return w, nil
}

// resolveFailedWrite reports whether this node is fenced, once the write that failed with writeErr cannot land any more.
func (m *agentMethod) resolveFailedWrite(writeErr error) bool {
	ctx := context.Background()
	switch {
	case errors.Is(writeErr, nbdclient.ErrConnectionLost):
		// The write may wait in the server's socket, so its space must not be reused before a fence.
		m.switchOffOnce.Do(func() {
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

func (m *agentMethod) switchOn(ctx context.Context) error {
	// An agent that reports unknown names as off can be proven only once this node is on.
	if err := m.agent.proveAddressing(ctx, m.local.NodeName); err != nil && !errors.Is(err, errAmbiguousOff) {
		return err
	}
	if err := m.agent.setState(ctx, m.local.NodeName, stateOn); err != nil {
		return err
	}
	return m.agent.proveAddressing(ctx, m.local.NodeName)
}

func (m *agentMethod) decodeTarget(identity Identity) (agentTarget, error) {
	target, err := decodeIdentity[agentTarget](MethodAgent, identity)
	if err == nil && target.Agent != m.local.Agent {
		err = fmt.Errorf("node %q uses fence agent %q, but this node uses %q", target.NodeName, target.Agent, m.local.Agent)
	}
	return target, err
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
			return claimed.Close()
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
