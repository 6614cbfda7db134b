package procinfo

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
)

// Each function here can grant access, so it reports false if the answer is unknown.

// HasCapability reports whether thread has capability in its own user namespace. Any user can create a namespace in
// which it has all capabilities, and they apply only to the files whose owner that namespace maps.
func (r *Reader) HasCapability(thread uint32, capability uint) bool {
	effective, isKnown := r.readField(thread, "status", "CapEff", "%x")
	return isKnown && effective&(1<<capability) != 0
}

// MapsUser reports whether the user namespace of thread maps uid, which is a user of this process's namespace.
func (r *Reader) MapsUser(thread, uid uint32) bool { return r.mapsID(thread, "uid_map", uid) }

// MapsGroup is MapsUser for a group.
func (r *Reader) MapsGroup(thread, gid uint32) bool { return r.mapsID(thread, "gid_map", gid) }

func (r *Reader) mapsID(thread uint32, file string, id uint32) bool {
	ranges, isKnown := r.readThreadFile(thread, file)
	ownRanges, err := os.ReadFile(r.root + "/self/" + file)
	if errors.Is(err, os.ErrNotExist) { // The kernel has no user namespaces.
		return r.ReadName(thread) != ""
	} else if !isKnown || err != nil {
		return false
	} else if ranges == string(ownRanges) {
		return true
	}
	for line := range strings.Lines(ranges) {
		var firstInside, first, count uint32 // For another namespace, first is an id of this process's.
		if _, err := fmt.Sscan(line, &firstInside, &first, &count); err == nil && id >= first && id-first < count {
			return true
		}
	}
	return false
}

// ListGroups returns the supplementary groups of thread, as ids of this process's user namespace.
func (r *Reader) ListGroups(thread uint32) (groups []uint32, isKnown bool) {
	content, _ := r.readThreadFile(thread, "status")
	_, rest, isKnown := strings.Cut(content, "\nGroups:")
	line, _, _ := strings.Cut(rest, "\n")
	for field := range strings.FieldsSeq(line) {
		group, err := strconv.ParseUint(field, 10, 32)
		if err != nil {
			return nil, false
		}
		groups = append(groups, uint32(group))
	}
	return groups, isKnown
}
