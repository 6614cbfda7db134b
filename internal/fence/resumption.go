package fence

import "github.com/leasefs/leasefs/internal/disk"

// ResumableWriter is a Writer whose fence device may forget its state, as an NBD server does at a restart.
type ResumableWriter interface {
	// SetOwner lets the Writer regain its access then, unless a fence of owner has started.
	SetOwner(owner disk.Owner)
}

func (w *writer) SetOwner(owner disk.Owner) { w.device.SetOwner(owner) }

// IsResumable reports whether the Writer regains its access after a restart of the fence device if its store still has it as a member.
func (identity Identity) IsResumable() bool {
	target, err := decodeIdentity[agentTarget](MethodAgent, identity)
	return err == nil && target.IsResumable
}
