package readlease

import (
	"encoding/binary"
	"slices"
)

// maxReportedMembers is the number of members beyond which a report has only their groups.
const maxReportedMembers = 32

// Holders is the union of Groups and Members. A report names members where it can, because a group
// of a large cluster also has members that never read the value, and may be dead.
type Holders struct {
	Groups Groups
	// Members is sorted, and never modified. It can have the ids of another volume's members.
	Members []uint64
}

// AllHolders has every member.
var AllHolders = Holders{Groups: AllGroups}

// DecodeHolders returns the set for wire.FieldFormerHolders and wire.FieldFormerMembers of a response.
func DecodeHolders(groups Groups, encodedMembers string) Holders {
	if groups &^= Reported; encodedMembers == "" || groups.HasAllMembers() {
		return Holders{Groups: groups}
	}
	members, isValid := DecodeMembers([]byte(encodedMembers))
	if !isValid {
		return Holders{Groups: groups}
	}
	return Holders{Members: members}
}

// AppendMembers appends the varint of each member.
func AppendMembers(buffer []byte, members []uint64) []byte {
	for _, member := range members {
		buffer = binary.AppendUvarint(buffer, member)
	}
	return buffer
}

// DecodeMembers reverses AppendMembers, and sorts the result.
func DecodeMembers(encoded []byte) (members []uint64, isValid bool) {
	for len(encoded) > 0 {
		member, length := binary.Uvarint(encoded)
		if length <= 0 {
			return nil, false
		}
		members, encoded = append(members, member), encoded[length:]
	}
	slices.Sort(members)
	return members, true
}

// IsEmpty reports whether the set has no member.
func (h Holders) IsEmpty() bool { return h.Groups == 0 && len(h.Members) == 0 }

// HasMember reports whether the set has member or its group.
func (h Holders) HasMember(member uint64) bool {
	_, isListed := slices.BinarySearch(h.Members, member)
	return isListed || h.Groups.HasMember(member)
}

// HasAllMembers reports whether the set has every group.
func (h Holders) HasAllMembers() bool { return h.Groups.HasAllMembers() }

// Merge returns the union of two sets.
func (h Holders) Merge(other Holders) Holders {
	members := slices.Concat(h.Members, other.Members)
	slices.Sort(members)
	return Holders{h.Groups | other.Groups, slices.Compact(members)}
}

// holderSearch collects the holders that the queries of one write select.
type holderSearch struct {
	groups  Groups
	members []uint64
	// lacksMember means that members is incomplete.
	lacksMember bool
}

func (s *holderSearch) add(holder, member uint64) {
	if s.groups |= getGroup(holder); s.lacksMember || slices.Contains(s.members, member) {
		return
	} else if s.lacksMember = member == 0 || len(s.members) == maxReportedMembers; !s.lacksMember {
		s.members = append(s.members, member)
	}
}
