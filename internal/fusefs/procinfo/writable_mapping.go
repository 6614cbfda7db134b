package procinfo

import (
	"slices"
	"strings"
)

// HasWritableMapping reports whether process has a shared mapping of a file on device that is writable, or that mprotect can make so.
// It waits like ListMappedInodes.
func (r *Reader) HasWritableMapping(process uint32, device uint64) (isFound bool, _ error) {
	deviceField, isOnDevice := formatDeviceField(device), false
	err := r.visitMappingLines(process, "smaps", func(fields []string) {
		switch {
		case len(fields) >= 5 && !strings.HasSuffix(fields[0], ":"):
			isOnDevice = fields[3] == deviceField
		case isOnDevice && len(fields) > 0 && fields[0] == "VmFlags:" && slices.Contains(fields, "sh"): // The kernel clears it for a read-only descriptor.
			isFound = true
		}
	})
	return isFound, err
}
