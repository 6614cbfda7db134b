package history

// This file holds what the workloads and the checkers must agree on.

// NameSlots are the paths that the Names workload uses in each of its groups. All start absent.
var NameSlots = [...]string{"p/a", "p/b", "p/c", "q/a", "q/b", "q/c"}

// TreeDirectories are the directories of the Tree workload. They start in the root of their
// group, and keep their names as they move.
var TreeDirectories = [...]string{"d0", "d1", "d2", "d3"}

// InitialStamp is the content of each register, lock file and published file before the run.
const InitialStamp = 1

// The modes of a file of the Archives workload after its extraction, and after its Chmod.
const (
	ExtractedMode = 0o640
	ProtectedMode = 0o440
)

// GetFileLength returns the length of the immutable file with the given stamp. Most are a few
// KiB long, and one in 64 is up to 3 MiB long.
func GetFileLength(stamp uint64) int64 {
	hash := mixBits(stamp)
	limit := uint64(8 << 10)
	switch {
	case hash%64 == 0:
		limit = 3 << 20
	case hash%8 == 0:
		limit = 192 << 10
	}
	return int64(1+(hash>>8)%(limit/WordSize)) * WordSize
}

// A file of the Mixed workload starts with MixedSlotCount registers of one word each. Its log follows in the same page.
const (
	MixedSlotCount    = 4
	MixedHeaderLength = MixedSlotCount * WordSize
)
