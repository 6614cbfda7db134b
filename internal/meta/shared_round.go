package meta

// ClassSharedRound has the two keys by which the writers of a large cluster share one notification of all members.
const ClassSharedRound Class = "="

// The keys of ClassSharedRound.
var (
	// SharedRoundStartKey is empty. Each round starts by rewriting it.
	SharedRoundStartKey = ClassSharedRound.Key(0)
	// SharedRoundEndKey has the revision at which the last round to end has started.
	SharedRoundEndKey = ClassSharedRound.Key(1)
)
