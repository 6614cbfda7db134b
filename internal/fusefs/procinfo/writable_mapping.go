package procinfo

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// HasWritableMapping reports whether process has a shared mapping of a file on device that is writable, or that mprotect can make so.
// It waits for the mmap lock of process.
func (r *Reader) HasWritableMapping(process uint32, device uint64) (bool, error) {
	threads, err := r.ListThreads(process)
	var content []byte
	for index := 0; index < len(threads) && len(content) == 0 && err == nil; index++ {
		content, err = os.ReadFile(r.getThreadPath(threads[index], "smaps"))
		err = ignoreUntraceable(err)
	}
	deviceField, isOnDevice := fmt.Sprintf("%02x:%02x", unix.Major(device), unix.Minor(device)), false
	for line := range strings.Lines(string(content)) {
		switch fields := strings.Fields(line); {
		case len(fields) >= 5 && !strings.HasSuffix(fields[0], ":"):
			isOnDevice = fields[3] == deviceField
		case isOnDevice && strings.HasPrefix(line, "VmFlags:") && slices.Contains(fields, "sh"): // The kernel clears it for a read-only descriptor.
			return true, nil
		}
	}
	return false, err
}
