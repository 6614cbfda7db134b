package meta

import (
	"encoding/json"
	"fmt"

	"github.com/leasefs/leasefs/internal/kv"
)

// RetentionKind is the first number of a ClassRetention key. It selects what a revoked incarnation keeps.
type RetentionKind uint64

const (
	// RetainedAreas keeps the areas and the member slot of an incarnation whose writes may still reach the disk.
	RetainedAreas RetentionKind = iota + 1
	// RetainedPins keeps the pins of an incarnation whose process may join again.
	RetainedPins
	// RetainedHorizon keeps the orphans that such a process may have opened too recently for a pin.
	RetainedHorizon
)

// GetKey returns the key of an incarnation's Retention.
func (k RetentionKind) GetKey(incarnation uint64) string {
	return ClassRetention.Key(uint64(k), incarnation)
}

// GetQuery returns the query for all records of this kind.
func (k RetentionKind) GetQuery() kv.Query { return kv.List(ClassRetention.Key(uint64(k))) }

// Retention is written with the tombstone of an incarnation. Its deletion is the release.
type Retention struct {
	Kind          RetentionKind `json:"-"`
	Incarnation   uint64        `json:"-"`
	NodeName      string        `json:"node_name"`
	FenceIdentity []byte        `json:"fence_identity"`
	// Horizon is the last read horizon of the incarnation.
	Horizon int64 `json:"horizon,omitempty"`
}

// Encode returns the stored form of the record.
func (r Retention) Encode() []byte { return encodeJSON(r) }

// DecodeRetention decodes a pair of ClassRetention. It sets Kind and Incarnation even with an error.
func DecodeRetention(pair kv.Pair) (Retention, error) {
	retention := Retention{Kind: RetentionKind(GetKeyNumber(pair.Key, 0)), Incarnation: GetKeyNumber(pair.Key, 1)}
	if err := json.Unmarshal(pair.Value, &retention); err != nil {
		return retention, fmt.Errorf("retention of incarnation %d: %w: %w", retention.Incarnation, ErrCorrupt, err)
	}
	return retention, nil
}

// CollectRetainers returns the set of the incarnations in pairs of ClassRetention.
func CollectRetainers(pairs []kv.Pair) map[uint64]bool {
	incarnations := make(map[uint64]bool, len(pairs))
	for _, pair := range pairs {
		incarnations[GetKeyNumber(pair.Key, 1)] = true
	}
	return incarnations
}

// FindRetainedAreas returns the owner of each area that must not be allocated although its owner is revoked. owners
// are the pairs of ClassAreaOwner, and retentions those of RetainedAreas. It skips owners that do not decode.
func FindRetainedAreas(owners, retentions []kv.Pair) map[uint64]uint64 {
	isRetainer, ownerByArea := CollectRetainers(retentions), map[uint64]uint64{}
	for _, pair := range owners {
		if owner, err := DecodeAreaOwner(pair); err == nil && !owner.Released && isRetainer[owner.Incarnation] {
			ownerByArea[GetKeyNumber(pair.Key, 0)] = owner.Incarnation
		}
	}
	return ownerByArea
}
