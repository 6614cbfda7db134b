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

// The stamp marks a data directory that holds everything that its replica has acknowledged. It
// records the inode number and change time of an empty anchor file. No copy preserves those, so a
// directory that was restored from a file-level backup has no valid stamp.
const (
	anchorName = "anchor"
	stampName  = "stamp"
)

func computeStamp(directory string) (string, error) {
	var status unix.Stat_t
	err := unix.Stat(filepath.Join(directory, anchorName), &status)
	return fmt.Sprintf("%d %d\n", status.Ino, status.Ctim.Nano()), err
}

// hasValidStamp also rejects a directory that was renamed since its entries last changed, which
// leaves its change time after its modification time: it may have been set aside and moved back.
func hasValidStamp(directory string) bool {
	var status unix.Stat_t
	if unix.Stat(directory, &status) != nil || status.Ctim != status.Mtim {
		return false
	}
	expected, err := computeStamp(directory)
	stored, readErr := os.ReadFile(filepath.Join(directory, stampName))
	return err == nil && readErr == nil && string(stored) == expected
}

func writeStamp(directory string) error {
	if err := durable.WriteFile(filepath.Join(directory, anchorName), strings.NewReader("")); err != nil {
		return err
	}
	stamp, err := computeStamp(directory)
	if err != nil {
		return err
	}
	return errors.Join(durable.WriteFile(filepath.Join(directory, stampName), strings.NewReader(stamp)), durable.SyncDirectory(directory))
}

func removeStamp(directory string) error {
	return errors.Join(os.RemoveAll(filepath.Join(directory, stampName)), durable.SyncDirectory(directory))
}
