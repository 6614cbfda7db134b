package storeimage

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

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

// CheckReplacement fails unless path is absent, an empty regular file, or a backup that replacement supersedes. For each
// volume of that backup, replacement must have a later state, which nodes can join unless both backups need recover.
func CheckReplacement(path string, replacement *os.File) error {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	} else if !info.Mode().IsRegular() {
		return fmt.Errorf("%q has mode %s, expected a regular file", path, info.Mode())
	} else if info.Size() == 0 {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	previous, err := readSavedVolumes(file)
	if err != nil {
		return fmt.Errorf("%q is no valid backup, and is kept until you move it away: %w", path, err)
	}
	current, err := readSavedVolumes(replacement)
	if err != nil {
		return err
	}
	for name, volume := range previous {
		if err := volume.checkSuccessor(current[name]); err != nil {
			return fmt.Errorf("%q is a backup of volume %q (%s), and is kept until you move it away: %w", path, name, volume.UUID, err)
		}
	}
	return nil
}

// checkSuccessor takes nil if the new backup has no volume of that name.
func (v *savedVolume) checkSuccessor(current *savedVolume) error {
	switch {
	case v.AreaCount == 0 || v.MigrationRole != "":
		return nil
	case current == nil:
		return meta.ErrNoVolume
	case current.stateError != nil && (!v.needsOnlyRecovery() || !current.needsOnlyRecovery()):
		return current.stateError
	case current.UUID != v.UUID:
		return fmt.Errorf("the key store holds a different volume, %s", current.UUID)
	case current.generation < v.generation:
		return fmt.Errorf("%w: it has generation %d, but the file has %d", meta.ErrStoreRestored, current.generation, v.generation)
	}
	return nil
}

func (v *savedVolume) needsOnlyRecovery() bool {
	return errors.Is(v.stateError, meta.ErrStoreRestored) && v.CheckComplete() == nil
}

// readSavedVolumes returns the volumes of a backup by name.
func readSavedVolumes(file *os.File) (map[string]*savedVolume, error) {
	root, _, _ := strings.Cut(kv.GetVolumePrefix(""), "/")
	reader, err := openBackup(file, root+"/")
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	volumes := map[string]*savedVolume{}
	for start := root + "/"; ; {
		name, exists := "", false
		err := reader.Scan(start, root+"0", func(key string, _ []byte, _ int64) bool { // "0" follows "/".
			name, _, exists = strings.Cut(strings.Clone(key[len(root)+1:]), "/") // key is valid only during the visit.
			return !exists
		})
		if err != nil || !exists {
			return volumes, err
		} else if volumes[name], err = readSavedVolume(reader, kv.GetVolumePrefix(name)); err != nil {
			return nil, err
		}
		start = root + "/" + name + "0"
	}
}

func readSavedVolume(reader backupReader, prefix string) (*savedVolume, error) {
	var pairs [3]kv.Pair
	for index, key := range []string{prefix + meta.ClassVolume.Key(), prefix + meta.ClassGeneration.Key(), wire.RestoreKey} {
		err := reader.Scan(key, key+"\x00", func(_ string, value []byte, modRevision int64) bool {
			pairs[index] = kv.Pair{Value: append([]byte(nil), value...), ModRevision: modRevision}
			return false
		})
		if err != nil {
			return nil, err
		}
	}
	saved := &savedVolume{}
	saved.generation, _ = meta.DecodeNumber(pairs[1].Value) // A counter that does not decode counts as 0.
	if saved.Volume, saved.stateError = meta.DecodeVolume(pairs[0]); saved.stateError == nil {
		saved.stateError = errors.Join(saved.CheckComplete(), meta.CheckRestoreRevision(pairs[2].ModRevision, pairs[0].ModRevision))
	}
	return saved, nil
}
