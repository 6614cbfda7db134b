package procinfo

import (
	"fmt"
	"os"
	"strings"
)

// MapsUser reports whether the user namespace of thread maps uid, which is a user of this process's namespace.
func (r *Reader) MapsUser(thread, uid uint32) (isMapped, isKnown bool) {
	ranges, isKnown := r.readThreadFile(thread, "uid_map")
	ownRanges, err := os.ReadFile(r.root + "/self/uid_map")
	if !isKnown || err != nil {
		return false, false
	} else if ranges == string(ownRanges) {
		return true, true
	}
	for line := range strings.Lines(ranges) {
		var firstInside, first, count uint32 // For another namespace, first is a user of this process's.
		if _, err := fmt.Sscan(line, &firstInside, &first, &count); err == nil && uid >= first && uid-first < count {
			return true, true
		}
	}
	return false, true
}
