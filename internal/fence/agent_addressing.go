package fence

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"os/exec"
	"regexp"
	"slices"
)

// An agent reports "off" for whatever it has addressed, which need not be the victim. Its result counts
// only on this evidence, none of which switches anything off (see journal/fence-agents.md):
//   - its answers depend on the node name (proveAddressing);
//   - the victim has confirmed its own name with the same device options (computeOptionsDigest);
//   - on this host it reports a running peer as on (CheckLivePeer).

const (
	// absentNodeName is the name of no outlet, virtual machine or host (RFC 6761).
	absentNodeName = "leasefs-absent-node.invalid"
	// addressingRoundCount exceeds 1 so that one transient failure does not pass for a rejection of absentNodeName.
	addressingRoundCount = 2
)

var (
	// ErrPeerReportedOff means that this node's agent or disk reports a peer as off.
	ErrPeerReportedOff = errors.New("the fence device reports it as off")

	errAmbiguousOff = errors.New("it also reports a node that does not exist as off")

	// hostOptionPattern matches the options that select no device: credentials, local paths, timing and logging.
	hostOptionPattern = regexp.MustCompile(
		`(?i)pass|secret|token|key|auth|credential|community|user|login|file|path|script|timeout|delay|wait|sleep|retry|verbose|debug|quiet`)
)

// LivePeerChecker is implemented by a Method that cannot tell from an Identity alone whether it reaches a peer.
type LivePeerChecker interface {
	// CheckLivePeer returns nil if the fence device reports that peer has disk access, and an error
	// that wraps ErrPeerReportedOff if it reports the opposite.
	CheckLivePeer(ctx context.Context, peer Identity) error
}

func (m *agentMethod) CheckLivePeer(ctx context.Context, peer Identity) error {
	target, err := m.decodeTarget(peer)
	if err != nil {
		return err
	}
	state, err := m.agent.getState(ctx, target.NodeName)
	if err == nil && state == stateOff {
		return ErrPeerReportedOff
	}
	return err
}

// proveAddressing returns nil once the agent has distinguished a node from absentNodeName.
func (a *agentProgram) proveAddressing(ctx context.Context, nodeName string) error {
	if a.isAddressingProven.Load() {
		return nil
	}
	for range addressingRoundCount {
		if err := a.compareWithAbsentNode(ctx, nodeName); err != nil {
			return fmt.Errorf("cannot prove that the fence agent addresses node %q: %w", nodeName, err)
		}
	}
	a.isAddressingProven.Store(true)
	return nil
}

func (a *agentProgram) compareWithAbsentNode(ctx context.Context, nodeName string) error {
	var state nodeState
	err := retryAgentCall(ctx, func() (err error) {
		state, err = a.getState(ctx, nodeName)
		return err
	})
	if err != nil {
		return err
	}
	absentState, err := a.getState(ctx, absentNodeName)
	if exitErr, ok := errors.AsType[*exec.ExitError](err); ok && exitErr.Exited() {
		return nil
	}
	switch {
	case err != nil:
		return err
	case absentState == stateOn:
		return fmt.Errorf("%q reports the nonexistent node %q as on, so it may ignore the option plug and switch off another machine; "+
			"an agent for one machine's controller, such as fence_ipmilan, needs the option port_as_ip=1 and the controller's address as the node name",
			a.path, absentNodeName)
	case state == stateOff:
		return errAmbiguousOff
	}
	return nil
}

// computeOptionsDigest identifies the options that can select the fence device. The digest is stored, so it
// is too short to confirm a guess of a strong secret that hostOptionPattern has missed.
func computeOptionsDigest(options map[string]string) string {
	digest := sha256.New()
	for _, name := range slices.Sorted(maps.Keys(options)) {
		if !hostOptionPattern.MatchString(name) {
			fmt.Fprintf(digest, "%s=%s\n", name, options[name])
		}
	}
	return fmt.Sprintf("%.4x", digest.Sum(nil))
}

// checkOptions returns an error if target's name may stand for another machine under this node's options.
func (m *agentMethod) checkOptions(target agentTarget) error {
	if target.OptionsDigest != "" && target.OptionsDigest != m.local.OptionsDigest {
		return fmt.Errorf("node %q uses other fence agent options, so its name may address another machine here: "+
			"only credentials, paths, timing and logging options may differ", target.NodeName)
	}
	return nil
}
