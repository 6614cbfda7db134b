package meta

// BroadcastKind is the last number in the ClassRecall key of a change that each member must pass to its kernel.
type BroadcastKind uint64

const (
	// OwnerBroadcast is for a change of an inode's owner, group or ACLs.
	OwnerBroadcast BroadcastKind = 3
	// RenameBroadcast is for a change of a directory's name or parent.
	RenameBroadcast BroadcastKind = 4
)

// ExclusiveBroadcast is the value of the sender's key of a RenameBroadcast for which its caller waits under the kernel's locks.
// The volume has at most one such rename at a time.
const ExclusiveBroadcast = "x"

// Broadcast is the content of such a key. If Recipient equals Sender, the key is part of the change's commit, and means that
// the other members may not have acknowledged it yet.
type Broadcast struct {
	Recipient, Inode, Sender uint64
	Kind                     BroadcastKind
}

// GetKey returns the ClassRecall key of b.
func (b Broadcast) GetKey() string {
	return ClassRecall.Key(b.Recipient, b.Inode, b.Sender, uint64(b.Kind))
}

// ParseBroadcast reports false for any other ClassRecall key, such as a wake-up, which has inode 0.
func ParseBroadcast(recallKey string) (_ Broadcast, isBroadcast bool) {
	b := Broadcast{GetKeyNumber(recallKey, 0), GetKeyNumber(recallKey, 1), GetKeyNumber(recallKey, 2), BroadcastKind(GetKeyNumber(recallKey, 3))}
	return b, b.Inode != 0 && (b.Kind == OwnerBroadcast || b.Kind == RenameBroadcast)
}
