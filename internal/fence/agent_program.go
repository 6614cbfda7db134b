package fence

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// DefaultAgentTimeout limits one invocation of a fence agent if Config.AgentTimeout is zero.
	DefaultAgentTimeout = 60 * time.Second
	// AgentExitCodeOff is the exit code of the action "status" for a node that is off.
	AgentExitCodeOff = 2
	// AgentOptionNBDServers is passed during an attach to an NBD disk. It has the ID of each stripe's server, separated by spaces.
	AgentOptionNBDServers = "nbd_server_ids"

	agentAttemptCount = 3
	agentRetryDelay   = 250 * time.Millisecond
	// agentOutputTimeout bounds the wait for descendants that keep the agent's output open.
	agentOutputTimeout = time.Second
	agentOutputLimit   = 1024
)

// nodeState is the state of a node at the fence device, and the action that sets it.
type nodeState string

const (
	stateOn  nodeState = "on"
	stateOff nodeState = "off"
)

var (
	agentOptionPattern = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9_-]*$`)
	// An agent splits its input at newlines and its plug at commas, and strips quotes and spaces.
	agentNodeNamePattern = regexp.MustCompile(`^[\pL\pN][\pL\pN_.:/@-]*$`)
	// reservedAgentOptions select the action or its target. "option" and "port" are older synonyms.
	reservedAgentOptions = []string{"action", "option", "plug", "port", "nodename", AgentOptionNBDServers}
)

// agentProgram runs a fence agent with the ClusterLabs calling convention: name=value lines on
// standard input, and the result in the exit code.
type agentProgram struct {
	path    string
	options string
	timeout time.Duration
	slots   slotSet
	// isAddressingProven means that proveAddressing has succeeded.
	isAddressingProven *atomic.Bool
	// inheritedLock, if set, stays open in the agent and its descendants.
	inheritedLock *os.File
	// hasAbandonedSwitch means that a switch with an inheritedLock has failed.
	hasAbandonedSwitch bool
}

func newAgentProgram(config Config) (*agentProgram, error) {
	if config.Agent == "" {
		return nil, fmt.Errorf("fence method %q needs the path of a fence agent", MethodAgent)
	}
	if config.AgentTimeout < 0 {
		return nil, fmt.Errorf("the fence agent timeout %s is negative", config.AgentTimeout)
	}
	path, err := exec.LookPath(config.Agent)
	if err != nil {
		return nil, fmt.Errorf("find the fence agent: %w", err)
	}
	var options strings.Builder
	for _, name := range slices.Sorted(maps.Keys(config.AgentOptions)) {
		value := config.AgentOptions[name]
		switch {
		case slices.Contains(reservedAgentOptions, name):
			return nil, fmt.Errorf("fence agent option %q is set by leasefs", name)
		case !agentOptionPattern.MatchString(name):
			return nil, fmt.Errorf("fence agent option name %q does not match %s", name, agentOptionPattern)
		case strings.ContainsAny(value, "\r\n"):
			return nil, fmt.Errorf("the value of fence agent option %q contains a line break", name)
		}
		fmt.Fprintf(&options, "%s=%s\n", name, value)
	}
	isProven := new(atomic.Bool)
	isProven.Store(config.IsAgentProven)
	return &agentProgram{
		path: path, options: options.String(), timeout: cmp.Or(config.AgentTimeout, DefaultAgentTimeout), isAddressingProven: isProven,
		slots: make(slotSet, agentSlotsPerCPU*runtime.NumCPU()),
	}, nil
}

// cloneForAttach returns a program for the calls of one Attach, which must not run concurrently.
func (a *agentProgram) cloneForAttach(lock *os.File, serverIDs []string) *agentProgram {
	clone := *a
	if clone.inheritedLock = lock; len(serverIDs) > 0 {
		clone.options += fmt.Sprintf("%s=%s\n", AgentOptionNBDServers, strings.Join(serverIDs, " "))
	}
	return &clone
}

// setState switches nodeName to state and confirms the result with the action "status".
func (a *agentProgram) setState(ctx context.Context, nodeName string, state nodeState) error {
	if err := retryAgentCall(ctx, func() error { return a.setStateOnce(ctx, nodeName, state) }); err != nil {
		return fmt.Errorf("switch node %q %s, %w", nodeName, state, err)
	}
	return nil
}

func retryAgentCall(ctx context.Context, call func() error) error {
	for attempt := 1; ; attempt++ {
		err := call()
		if err == nil {
			return nil
		}
		if attempt == agentAttemptCount || wait.Sleep(ctx, agentRetryDelay) != nil {
			return fmt.Errorf("attempt %d: %w", attempt, err)
		}
	}
}

func (a *agentProgram) setStateOnce(ctx context.Context, nodeName string, state nodeState) error {
	if err := a.runAction(ctx, nodeName, string(state)); err != nil {
		if a.inheritedLock != nil {
			a.hasAbandonedSwitch = true
		}
		return err
	}
	actual, err := a.getState(ctx, nodeName)
	if err == nil && actual != state {
		err = fmt.Errorf("fence agent %q reported success, but the status is %q", a.path, actual)
	}
	return err
}

func (a *agentProgram) getState(ctx context.Context, nodeName string) (nodeState, error) {
	err := a.runAction(ctx, nodeName, "status")
	if exitErr, ok := errors.AsType[*exec.ExitError](err); ok && exitErr.ExitCode() == AgentExitCodeOff {
		return stateOff, nil
	}
	return stateOn, err
}

func (a *agentProgram) runAction(ctx context.Context, nodeName, action string) error {
	if !agentNodeNamePattern.MatchString(nodeName) {
		return fmt.Errorf("node name %q cannot be passed to a fence agent: use letters, digits and _.:/@-", nodeName)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, a.timeout, fmt.Errorf("timeout after %s", a.timeout))
	defer cancel()
	command := exec.CommandContext(ctx, a.path)
	command.Stdin = strings.NewReader(fmt.Sprintf("%saction=%s\nplug=%s\nnodename=%s\n", a.options, action, nodeName, nodeName))
	// An abandoned agent must not act later, so it is killed with its process group, also when this process dies.
	groupID, killGroup, err := startProcessGroup()
	if err != nil {
		return err
	}
	defer killGroup()
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: groupID}
	command.Cancel = func() error { return syscall.Kill(-groupID, syscall.SIGKILL) }
	if a.inheritedLock != nil {
		command.ExtraFiles = []*os.File{a.inheritedLock}
	}
	command.WaitDelay = agentOutputTimeout

	output, err := command.CombinedOutput()
	if err == nil || errors.Is(err, exec.ErrWaitDelay) {
		return nil
	}
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	tail := strings.TrimSpace(string(output[max(0, len(output)-agentOutputLimit):]))
	return fmt.Errorf("fence agent %q, action %s: %w (output %q)", a.path, action, err, tail)
}
