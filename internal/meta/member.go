package meta

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/kv"
)

// longLeaseMarker replaces markedFormatVersion in a member with a long lease. A build that would not revoke that lease
// cannot decode the record, and so does not join.
const longLeaseMarker = 0x80 | markedFormatVersion

// Member describes an incarnation from its join until its fence or clean leave is recorded. The
// locks, pins and areas of an incarnation without this record are revoked.
type Member struct {
	Incarnation   uint64         `json:"-"`
	NodeName      string         `json:"node_name"`
	Lease         int64          `json:"lease"`
	FenceIdentity fence.Identity `json:"fence_identity"`
	// Version is that of leasefs. It is empty before 0.4.
	Version string `json:"version,omitempty"`
	// JoinLease is the first lease. While it exists, a late duplicate of the join can commit.
	JoinLease int64 `json:"join_lease,omitempty"`
	// HasLongLease means that the store does not expire Lease in time, so the other members revoke it.
	HasLongLease bool `json:"-"`
	// DiskBytes is volume.GetReachableBytes of the node's block device or NBD disk, or 0 for a file.
	DiskBytes int64 `json:"disk_bytes,omitempty"`
	// FenceError is the error of the last failed attempt to fence the member.
	FenceError string `json:"fence_error,omitempty"`
	// TakeoverCount is how often a further node has started to fence the member.
	TakeoverCount uint64 `json:"takeover_count,omitempty"`
	// IsOfflineCommand means that the member is a repair, which has no lease and has not converted the volume.
	IsOfflineCommand bool `json:"offline_command,omitempty"`
	// Predecessor is the retired incarnation whose mount the member continues, or 0.
	Predecessor uint64 `json:"predecessor,omitempty"`
	// IsRetired means that the member has closed its disk access for a successor, which can have the same FenceIdentity.
	IsRetired bool `json:"retired,omitempty"`
	// SuccessorIdentity is that of the incarnation that has taken over the mount of this retired one, or nil.
	SuccessorIdentity fence.Identity `json:"successor_identity,omitempty"`
	// HasMarker tells that a marker byte precedes the JSON. It is false for a member of an older release.
	HasMarker bool `json:"-"`
}

// GetServerIdentity returns the identity of the process that serves the member's mount, and so relies on its pins.
func (m Member) GetServerIdentity() fence.Identity {
	if m.SuccessorIdentity != nil {
		return m.SuccessorIdentity
	}
	return m.FenceIdentity
}

// Encode returns the stored form of the record.
func (m Member) Encode() []byte {
	if m.HasLongLease {
		return append([]byte{longLeaseMarker}, encodeJSON(m)...)
	} else if m.HasMarker {
		return append([]byte{markedFormatVersion}, encodeJSON(m)...)
	}
	return encodeJSON(m)
}

// DecodeMember decodes a pair of ClassMember.
func DecodeMember(pair kv.Pair) (Member, error) {
	value, hasLongLease := bytes.CutPrefix(pair.Value, []byte{longLeaseMarker})
	value, hasMarker := bytes.CutPrefix(value, []byte{markedFormatVersion})
	member := Member{Incarnation: GetKeyNumber(pair.Key, 0), HasMarker: hasMarker || hasLongLease, HasLongLease: hasLongLease}
	if err := json.Unmarshal(value, &member); err != nil {
		return Member{}, fmt.Errorf("member %d: %w: %w", member.Incarnation, ErrCorrupt, err)
	}
	return member, nil
}
