package meta

import "github.com/leasefs/leasefs/internal/kv"

// ClassSilence has a key for each member that has stopped renewing its lease. While it exists, no heartbeat extends the
// validity of that member's caches. Any member may delete it. It is empty, or ConfirmedSilence.
const ClassSilence Class = "q"

// ConfirmedSilence replaces the empty value once that has lasted for a whole validity window.
const ConfirmedSilence = "C"

// IsSilenceConfirmed reports whether a pair of ClassSilence, which may be absent, proves that its member answers from no cache.
func IsSilenceConfirmed(pair kv.Pair) bool { return string(pair.Value) == ConfirmedSilence }

// The values of ClassAlive, other than the empty one of a member that cannot resync. See package membership.
const (
	SkippableMember = "R"
	SkippedMember   = "S"
)
