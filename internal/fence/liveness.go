package fence

import (
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// Liveness is what a node cannot rule out about a fenced Writer.
type Liveness struct {
	// MayWrite is false only on a proof that holds even if the fence device has missed its victim.
	MayWrite bool
	// MayRejoin is false if the Writer's process has exited, or this process has replaced it on its host.
	MayRejoin bool
}

// unknownLiveness rules out nothing.
var unknownLiveness = Liveness{MayWrite: true, MayRejoin: true}

// LivenessInspector is a Method that can prove the end of a Writer.
type LivenessInspector interface {
	// InspectLiveness requires that a fence of victim has succeeded. It does not block.
	InspectLiveness(victim Identity) Liveness
}

// InspectLiveness calls the LivenessInspector of method. Without one it rules out nothing.
func InspectLiveness(method Method, victim Identity) Liveness {
	if inspector, isInspector := method.(LivenessInspector); isInspector {
		return inspector.InspectLiveness(victim)
	}
	return unknownLiveness
}

// InspectLiveness rules out writes, because this fence acts on the victim's own memory and so cannot miss. The
// writer's lock says nothing about its process, which closes the Writer before it joins again.
func (m *fileMethod) InspectLiveness(victim Identity) Liveness {
	target, err := decodeIdentity[fileTarget](MethodFile, victim)
	if err != nil {
		return unknownLiveness
	} else if !m.local.Process.sharesPIDNamespace(target.Process) {
		return Liveness{} // It cannot be a member beside this process.
	}
	marker, err := openPeerMemfd(target.Process.PID, target.MarkerDescriptor, getMarkerName(target.ProcessToken))
	if err == nil {
		_ = unix.Close(marker) // An O_PATH descriptor has nothing to flush.
	}
	return Liveness{MayRejoin: !isHiddenByExit(err)}
}

// HasLocalProcessExited reports true only for a Writer of MethodFile whose process has exited. It needs no disk.
func HasLocalProcessExited(victim Identity) bool {
	process, err := identifyProcess()
	return err == nil && !(&fileMethod{local: fileTarget{Process: process}}).InspectLiveness(victim).MayRejoin
}

// getMarkerName names the empty memfd that a process keeps open for as long as its fileMethod.
func getMarkerName(processToken int64) string {
	return fmt.Sprintf("leasefs-process-%016x", processToken)
}

// isHiddenByExit reports whether err is what /proc returns for a descriptor of a process that is exiting or gone.
func isHiddenByExit(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH) || errors.Is(err, fs.ErrPermission)
}

// hostClaim has the latest Writer of a method whose Writers exclude each other within one boot of a host. The kernel
// ends such a claim only after the last write under it has returned. An NBD server also ends the previous connection.
type hostClaim struct{ latest atomic.Pointer[writer] }

// inspectPredecessor returns the Liveness of a Writer that ran on this host in another process. isSameClaim requires the
// same boot ID, because a clone of a paused host has another one, and the same block device, because a claim covers no other path.
func (c *hostClaim) inspectPredecessor(isSameClaim bool) Liveness {
	if w := c.latest.Load(); w == nil || w.closed.Load() {
		return unknownLiveness
	}
	return Liveness{MayWrite: !isSameClaim}
}

func (m *agentMethod) InspectLiveness(victim Identity) Liveness {
	target, err := m.decodeTarget(victim)
	if err != nil || target.NodeName != m.local.NodeName || target.ProcessToken == m.local.ProcessToken {
		return unknownLiveness
	}
	return m.claim.inspectPredecessor(target.BootID == m.local.BootID && target.diskIdentity == m.local.diskIdentity)
}

func (m *reservationMethod) InspectLiveness(victim Identity) Liveness {
	target, err := decodeIdentity[reservationTarget](MethodReservation, victim)
	if err != nil || !m.local.isSameHost(target) || target.ProcessToken == m.local.ProcessToken {
		return unknownLiveness
	}
	return m.claim.inspectPredecessor(target.BootID == m.local.BootID && target.diskIdentity == m.local.diskIdentity)
}
