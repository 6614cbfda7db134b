package fence

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/google/uuid"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/disk/straggler"
)

// Values of Config.Method.
const (
	MethodFile        = "file"
	MethodReservation = "reservation"
	MethodAgent       = "agent"
	MethodRBD         = "rbd"
)

var (
	// ErrFenced means that a Writer has lost disk access for good.
	ErrFenced = errors.New("disk access is fenced")
	// ErrIdentityInUse means that fencing a peer would also cut off this node. The caller must wait
	// until that peer is recorded as fenced before it calls Attach.
	ErrIdentityInUse = errors.New("fence identity is in use")
)

// Config selects and configures a fence method.
type Config struct {
	// Method is one of the Method constants. If it is empty, New selects MethodAgent if Agent is set,
	// MethodRBD for a Ceph image, MethodReservation for another block device, and MethodFile for a regular file.
	Method string
	// NodeName is the name by which the fence agent knows this node.
	NodeName string
	// Agent is the path or command name of a ClusterLabs fence agent.
	Agent string
	// AgentOptions are passed to every invocation of Agent, or of Ceph's programs.
	AgentOptions map[string]string
	// AgentTimeout limits one such invocation. Zero selects DefaultAgentTimeout.
	AgentTimeout time.Duration
	// IsAgentProven means that this process has passed CheckAgent or an Attach with these settings, which saves four calls of Agent.
	IsAgentProven bool
	// SkipLogicalUnitReset omits the reset that follows each preemption on a SCSI disk, so that a
	// fence does not abort the commands of other nodes. It is off by default because Linux LIO, on
	// which many appliances are built, leaves a preempted host's writes in flight. Set it only for a
	// target whose PREEMPT AND ABORT is known to drain them. See journal/fencing.md.
	SkipLogicalUnitReset bool
}

// Method grants and revokes disk access. It is safe for concurrent use.
type Method interface {
	// Attach grants disk access to incarnation.
	Attach(ctx context.Context, incarnation uint64) (Writer, error)
	// CheckPeer returns nil if this node can fence peer and peer can fence this node. An error that
	// does not wrap ErrIdentityInUse means that this node must not mount.
	CheckPeer(peer Identity) error
	// Fence revokes the disk access of victim and waits for its in-flight writes. It is idempotent,
	// and needs no prior Attach. After an error the victim may still be able to write.
	Fence(ctx context.Context, victim Identity) error
	// Close releases the method's resources. It closes neither the device nor any Writer.
	Close() error
}

// Writer is the disk access of one incarnation. It is safe for concurrent use.
type Writer interface {
	// Identity returns the argument with which Method.Fence revokes this Writer.
	Identity() Identity
	// Write durably writes segments consecutively from offset, each padded with zeros to a multiple
	// of disk.BlockSize. After an error any part of the range may have been written. The error wraps
	// ErrFenced if the method can tell that the Writer was fenced, and after Close.
	Write(offset int64, segments [][]byte) error
	// FindHole is disk.Device.FindHole.
	FindHole(offset int64) int64
	// GetStripeMonitor is disk.Device.GetStripeMonitor.
	GetStripeMonitor() *straggler.Monitor
	// Close waits for in-flight writes and gives up disk access. It is idempotent.
	Close() error
}

// New returns the fence method that config selects for device, which holds volume.
func New(config Config, device *disk.Device, volume uuid.UUID) (Method, error) {
	name := config.SelectMethod(device)
	if name != MethodAgent && (config.Agent != "" || (len(config.AgentOptions) > 0 && name != MethodRBD)) {
		return nil, fmt.Errorf("a fence agent or its options are configured, but the fence method is %q", name)
	}
	if name != MethodAgent && device.IsRemote() {
		return nil, fmt.Errorf("fence method %q cannot fence the NBD disk %q: use the fence agent fence_leasefs_nbd", name, device.Path())
	}
	switch name {
	case MethodFile:
		return newFileMethod(device)
	case MethodReservation:
		return newReservationMethod(config, device, volume)
	case MethodAgent:
		return newAgentMethod(config, device, volume)
	case MethodRBD:
		return newRBDMethod(config, device)
	default:
		return nil, fmt.Errorf("unknown fence method %q: expected %q, %q, %q or %q", name, MethodFile, MethodReservation, MethodRBD, MethodAgent)
	}
}

// SelectMethod returns the name of the method that New uses for device.
func (config Config) SelectMethod(device *disk.Device) string {
	switch _, isImage := findMapping(device); {
	case config.Method != "":
		return config.Method
	case config.Agent != "":
		return MethodAgent
	case isImage:
		return MethodRBD
	case device.IsBlockDevice():
		return MethodReservation
	default:
		return MethodFile
	}
}
