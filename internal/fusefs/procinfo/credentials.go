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

// SharesUserNamespace reports whether thread is in the user namespace of this process.
func (r *Reader) SharesUserNamespace(thread uint32) bool {
	own, err := os.Readlink(r.root + "/self/ns/user")
	if errors.Is(err, os.ErrNotExist) { // The kernel has no user namespaces.
		return r.ReadName(thread) != ""
	}
	other, _ := os.Readlink(r.getThreadPath(thread, "ns/user"))
	return err == nil && other == own
}

// Credentials are a thread's own. The ids are those of this process's user namespace.
type Credentials struct {
	FileSystemUID uint32
	// Groups has the supplementary groups.
	Groups []uint32
	// Capabilities is the effective set, in the thread's own user namespace.
	Capabilities uint64
}

// ReadCredentials reads all fields at one instant.
func (r *Reader) ReadCredentials(thread uint32) (credentials Credentials, isKnown bool) {
	content, _ := r.readThreadFile(thread, "status")
	users, areUsersKnown := parseIDs(content, "Uid")
	groups, areGroupsKnown := parseIDs(content, "Groups")
	capabilities, areCapabilitiesKnown := parseField(content, "CapEff", "%x")
	if !areUsersKnown || len(users) != 4 || !areGroupsKnown || !areCapabilitiesKnown {
		return Credentials{}, false
	}
	return Credentials{FileSystemUID: users[3], Groups: groups, Capabilities: capabilities}, true
}

func parseIDs(status, name string) (ids []uint32, isKnown bool) {
	_, rest, isKnown := strings.Cut(status, "\n"+name+":")
	line, _, _ := strings.Cut(rest, "\n")
	for field := range strings.FieldsSeq(line) {
		id, err := strconv.ParseUint(field, 10, 32)
		if err != nil {
			return nil, false
		}
		ids = append(ids, uint32(id))
	}
	return ids, isKnown
}
