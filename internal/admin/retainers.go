package admin

import (
	"context"
	"maps"
	"slices"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// Retainer is a revoked incarnation with a meta.Retention.
type Retainer struct {
	NodeName    string `json:"node_name"`
	Incarnation uint64 `json:"incarnation"`
	// AreaBytes is the free space in its retained areas.
	AreaBytes uint64 `json:"area_bytes"`
	// PinCount is the number of files and directories that it keeps open.
	PinCount int `json:"pin_count"`
	// HasHorizon means that it delays the reclamation of deleted files.
	HasHorizon bool `json:"has_horizon"`
}

// listRetainers returns the oldest incarnation first.
func listRetainers(ctx context.Context, client *kv.Client, volume meta.Volume) ([]Retainer, error) {
	snapshot, err := client.ReadAlone(ctx, kv.List(meta.ClassRetention.Key()), meta.RetainedAreas.GetQuery(), kv.List(meta.ClassAreaOwner.Key()))
	if err != nil || len(snapshot.Results[0].Pairs) == 0 {
		return []Retainer{}, err
	}
	blockCounts, err := alloc.CountRetainedBlocks(ctx, client, volume, meta.FindRetainedAreas(snapshot.Results[2].Pairs, snapshot.Results[1].Pairs))
	if err != nil {
		return nil, err
	}
	pinCounts := map[uint64]int{}
	for pair, err := range client.Scan(ctx, meta.ClassPin.GetSpan()) {
		if err != nil {
			return nil, err
		}
		pinCounts[meta.GetKeyNumber(pair.Key, 1)]++
	}
	byIncarnation := map[uint64]Retainer{}
	for _, pair := range snapshot.Results[0].Pairs {
		retention, _ := meta.DecodeRetention(pair) // fsck reports it.
		id := retention.Incarnation
		// The horizon is the last kind in key order.
		byIncarnation[id] = Retainer{retention.NodeName, id, blockCounts[id] * disk.BlockSize, pinCounts[id], retention.Kind == meta.RetainedHorizon}
	}
	var retainers []Retainer
	for _, id := range slices.Sorted(maps.Keys(byIncarnation)) {
		retainers = append(retainers, byIncarnation[id])
	}
	return retainers, nil
}
