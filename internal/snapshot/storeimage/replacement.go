package storeimage

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/kvproto/wire"
	"github.com/leasefs/leasefs/internal/meta"
)

// savedVolume is the state of a volume in a backup.
type savedVolume struct {
	meta.Volume
	generation uint64
	// stateError tells why no node could join the volume at the time of the backup.
	stateError error
}

// CheckReplacement fails if the backup at path has the named volume, unless the backup in replacement has a later
// state of the same volume that nodes can join. A file that is absent or no valid backup can always be replaced.
func CheckReplacement(path string, replacement *os.File, volumeName string) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	previous, err := readSavedVolume(file, volumeName)
	if _, isIOError := errors.AsType[*fs.PathError](err); isIOError {
		return err
	} else if err != nil || previous.AreaCount == 0 || previous.MigrationRole != "" {
		return nil
	}
	current, err := readSavedVolume(replacement, volumeName)
	switch {
	case err != nil:
		return err
	case current.stateError != nil:
		err = current.stateError
	case current.UUID != previous.UUID:
		err = fmt.Errorf("the key store holds a different volume, %s", current.UUID)
	case current.generation < previous.generation:
		err = fmt.Errorf("%w: it has generation %d, but the file has %d", meta.ErrStoreRestored, current.generation, previous.generation)
	default:
		return nil
	}
	return fmt.Errorf("%q is a backup of volume %s, and is kept until you move it away: %w", path, previous.UUID, err)
}

func readSavedVolume(file *os.File, volumeName string) (saved savedVolume, err error) {
	prefix := kv.GetVolumePrefix(volumeName)
	reader, err := openBackup(file, prefix)
	if err != nil {
		return saved, err
	}
	defer reader.Close()
	var pairs [3]kv.Pair
	for index, key := range []string{prefix + meta.ClassVolume.Key(), prefix + meta.ClassGeneration.Key(), wire.RestoreKey} {
		err := reader.Scan(key, key+"\x00", func(_ string, value []byte, modRevision int64) bool {
			pairs[index] = kv.Pair{Value: append([]byte(nil), value...), ModRevision: modRevision}
			return false
		})
		if err != nil {
			return saved, err
		}
	}
	saved.generation, _ = meta.DecodeNumber(pairs[1].Value) // A counter that does not decode counts as 0.
	if saved.Volume, saved.stateError = meta.DecodeVolume(pairs[0]); saved.stateError == nil {
		saved.stateError = errors.Join(saved.CheckComplete(), meta.CheckRestoreRevision(pairs[2].ModRevision, pairs[0].ModRevision))
	}
	return saved, nil
}
