package dirpage

import "unique"

// RangeState is a Range for another process.
type RangeState struct {
	EndOffset, Seed      uint64
	LastName, NameHashes string
}

// Export returns the argument for ImportRange.
func (r Range) Export() RangeState {
	return RangeState{r.EndOffset, r.seed, r.LastName, r.nameHashes.Value()}
}

// ImportRange is the inverse of Export.
func ImportRange(state RangeState) Range {
	return Range{state.EndOffset, state.LastName, unique.Make(state.NameHashes), state.Seed}
}
