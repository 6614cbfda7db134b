package meta

// Tombstone is the value of a ClassTombstone key. It tells how the incarnation has ended.
type Tombstone string

const (
	// TombstoneOfLeave is written by the incarnation's own process. Before format 4, every tombstone has this value.
	TombstoneOfLeave Tombstone = ""
	// TombstoneOfFence is written by another process.
	TombstoneOfFence Tombstone = "F"
)
