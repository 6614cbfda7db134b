package alloc

import (
	"slices"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// The creator of a snapshot needs minutes to find the blocks of its image. Merges protect them meanwhile.
//
// The image's revision lies between the creation of the creator's key and its change to meta.CreatorHasImage.
// The free bound skips that interval in one step. At that step the bitmaps have every allocation before the image
// and no free after it, so they cover its blocks. From then on, the first change of a bitmap saves the previous
// value as a provisional hold, which the creator later replaces.

// limitFreeBound returns the highest free bound up to safeRevision that creators allow.
func limitFreeBound(safeRevision int64, creators []kv.Pair) int64 {
	for _, creator := range creators {
		stage := meta.DecodeCreatorStage(creator)
		isInInterval := stage == meta.CreatorAwaitsImage || (stage == meta.CreatorHasImage && safeRevision < creator.ModRevision)
		if isInInterval && safeRevision > creator.CreateRevision && !hook.IsSet(hook.SkipReadHorizon) {
			return limitFreeBound(creator.CreateRevision, creators)
		}
	}
	return safeRevision
}

func needsProvisionalHolds(creator kv.Pair, freeBound int64) bool {
	return meta.DecodeCreatorStage(creator) == meta.CreatorHasImage && freeBound > creator.CreateRevision
}

// startsProvisionalHolds reports whether freeBound skips a creator's interval. A later step would hold more blocks.
func (m *merge) startsProvisionalHolds(freeBound int64) bool {
	return slices.ContainsFunc(m.creators, func(creator kv.Pair) bool {
		return needsProvisionalHolds(creator, freeBound) && !needsProvisionalHolds(creator, m.state.FreeBound)
	})
}

// addProvisionalHolds precedes a change of area.bitmap.
func (m *merge) addProvisionalHolds(operation *kv.Operation, area *areaRecords) {
	for _, creator := range m.listProvisionalCreators() {
		key := meta.ClassSnapshotHold.Key(area.index, meta.GetKeyNumber(creator.Key, 0))
		if !slices.ContainsFunc(area.holds, func(hold kv.Pair) bool { return hold.Key == key }) {
			operation.RequireRevision(creator.Key, creator.ModRevision) // Nothing would remove a later hold.
			area.setHold(operation, key, area.bitmap)
		}
	}
}

func (m *merge) listProvisionalCreators() (creators []kv.Pair) {
	for _, creator := range m.creators {
		if needsProvisionalHolds(creator, m.state.FreeBound) {
			creators = append(creators, creator)
		}
	}
	return creators
}
