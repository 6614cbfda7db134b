package replica

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/store/durable"
)

// The stamp marks a data directory whose replica has finished recovery. It records the inode number
// and change time of an empty anchor file. No copy preserves those, so a directory that was restored
// from a file-level backup has no valid stamp. A block-level rollback keeps it valid; see highWaterMark.
const (
	anchorName = "anchor"
	stampName  = "stamp"
)

func computeStamp(directory string) (string, error) {
	var status unix.Stat_t
	err := unix.Stat(filepath.Join(directory, anchorName), &status)
	return fmt.Sprintf("%d %d\n", status.Ino, status.Ctim.Nano()), err
}

// readStampHash returns the hash of the stamp, or 0 if it is invalid. That includes a directory that
// was renamed since its entries last changed, which leaves its change time after its modification
// time: it may have been set aside and moved back.
func readStampHash(directory string) uint64 {
	var status unix.Stat_t
	if unix.Stat(directory, &status) != nil || status.Ctim != status.Mtim {
		return 0
	}
	expected, err := computeStamp(directory)
	stored, readErr := os.ReadFile(filepath.Join(directory, stampName))
	if err != nil || readErr != nil || string(stored) != expected {
		return 0
	}
	return hashText(expected)
}

// writeStamp returns the hash of the new stamp.
func writeStamp(directory string) (uint64, error) {
	if err := durable.WriteFile(filepath.Join(directory, anchorName), strings.NewReader("")); err != nil {
		return 0, err
	}
	stamp, err := computeStamp(directory)
	if err != nil {
		return 0, err
	}
	return hashText(stamp), errors.Join(durable.WriteFile(filepath.Join(directory, stampName), strings.NewReader(stamp)), durable.SyncDirectory(directory))
}

func removeStamp(directory string) error {
	return errors.Join(os.RemoveAll(filepath.Join(directory, stampName)), durable.SyncDirectory(directory))
}
