package meta

import (
	"encoding/json"
	"fmt"

	"github.com/leasefs/leasefs/internal/kv"
)

// ClassStripeLayout has the StripeLayout of a volume whose disk does not record its own. It can always be derived again.
const ClassStripeLayout Class = "#"

// StripeLayout is the result of a verification of a disk's stripes.
type StripeLayout struct {
	StripeCount int `json:"stripe_count"`
	// AcceptedStripes are the indexes of the stripes whose damage the operator has accepted. That covers the files
	// of the incarnations up to LastIncarnation, and all snapshots.
	AcceptedStripes []int  `json:"accepted_stripes,omitempty"`
	LastIncarnation uint64 `json:"last_incarnation,omitempty"`
}

// Encode returns the stored form of the record.
func (l StripeLayout) Encode() []byte {
	value, _ := json.Marshal(l) // No field can fail to marshal.
	return value
}

// DecodeStripeLayout decodes the pair at ClassStripeLayout. An absent pair gives the zero value.
func DecodeStripeLayout(pair kv.Pair) (layout StripeLayout, err error) {
	if !pair.Exists() {
		return layout, nil
	} else if err := json.Unmarshal(pair.Value, &layout); err != nil {
		return StripeLayout{}, fmt.Errorf("stripe layout: %w: %w", ErrCorrupt, err)
	}
	return layout, nil
}
