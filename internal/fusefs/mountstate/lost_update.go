package mountstate

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/meta"
)

// A program outlasts the node that has lost its writes, so each LostUpdate is the name of an empty file, which the next nodes of its
// volume on this machine read. It ends with the program or the boot.

const (
	lostUpdatePrefix = "leasefs-lost-update-"
	// lostUpdateFormat has the volume, the inode, the two fields of the root, and the process.
	lostUpdateFormat = lostUpdatePrefix + "%32s-%d-%d-%d-%d"
)

// LostUpdate is a loss of writes through a descriptor.
type LostUpdate struct {
	Root procinfo.ForkRoot
	// Process has that descriptor, which reports the loss to it.
	Process uint32
}

// IdentifyLostUpdate reports false if thread has exited.
func IdentifyLostUpdate(proc *procinfo.Reader, thread uint32) (update LostUpdate, isKnown bool) {
	update.Process = proc.ReadProcessID(thread)
	update.Root = proc.ReadForkRoot(update.Process)
	return update, update.Root.Process != 0
}

func formatVolume(volume uuid.UUID) string { return fmt.Sprintf("%x", volume[:]) }

func (u LostUpdate) getPath(volume uuid.UUID, inode uint64) string {
	return filepath.Join(getDirectory(), fmt.Sprintf(lostUpdateFormat, formatVolume(volume), inode, u.Root.Process, u.Root.StartTick, u.Process))
}

// Save logs a failure, after which only the calling process knows u.
func (u LostUpdate) Save(volume uuid.UUID, inode uint64) {
	if err := unix.Mknod(u.getPath(volume, inode), unix.S_IFREG|0o600, 0); err != nil && !os.IsExist(err) {
		slog.Error("cannot record a lost update for the next mount", "inode", inode, "pid", u.Process, "error", err)
	}
}

// LoadLostUpdates returns the saved updates of volume by inode. It removes those of all volumes whose root has exited.
func LoadLostUpdates(proc *procinfo.Reader, volume uuid.UUID) map[uint64][]LostUpdate {
	updates := map[uint64][]LostUpdate{}
	paths, _ := filepath.Glob(filepath.Join(getDirectory(), lostUpdatePrefix+"*")) // The pattern is valid.
	for _, path := range paths {
		var update LostUpdate
		var volumeText string
		var inode uint64
		var status unix.Stat_t
		_, err := fmt.Sscanf(filepath.Base(path), lostUpdateFormat, &volumeText, &inode, &update.Root.Process, &update.Root.StartTick, &update.Process)
		switch {
		case err != nil || unix.Lstat(path, &status) != nil || int(status.Uid) != os.Geteuid(): // All users may be able to write to the directory.
		case proc.HasRootExited(update.Root):
			_ = os.Remove(path) // Another node may have removed it.
		case volumeText == formatVolume(volume):
			updates[inode] = append(updates[inode], update)
		}
	}
	return updates
}

// LostUpdates has the unfinished handles of an ended node.
type LostUpdates struct {
	state              *State
	files, lockedFiles []File
}

// Settle is EndValidity for a node that has published all its buffers, or whose lost updates are saved.
func (s *State) Settle() { s.shared.validUntil.Store(settledValidity) }

// ListLostUpdates follows the end of the node, and does not block. Before Settle, it selects each unfinished handle whose mark allows
// reads through O_RDWR.
func (s *State) ListLostUpdates() LostUpdates {
	updates := LostUpdates{state: s}
	if s.GetValidUntil() == settledValidity {
		return updates
	}
	for _, file := range s.ListFiles() {
		if file.IsLocked() {
			updates.lockedFiles = append(updates.lockedFiles, file)
		} else if kind := file.Exposure.Close; kind == meta.Update || kind == meta.NewFile {
			updates.files = append(updates.files, file)
		}
	}
	return updates
}

// Save calls noteIdentified once the openers may exit. It omits the holders of locks, whose programs recover as after a crash.
func (l LostUpdates) Save(noteIdentified func()) {
	isLockHolder, updatesByOpener := map[uint32]bool{}, map[uint32]LostUpdate{}
	for _, file := range l.lockedFiles {
		for _, process := range file.Requesters {
			isLockHolder[process] = true
		}
	}
	for _, file := range l.files {
		if _, isIdentified := updatesByOpener[file.Opener]; !isIdentified {
			updatesByOpener[file.Opener], _ = IdentifyLostUpdate(procinfo.Host, file.Opener)
		}
	}
	noteIdentified()
	for _, file := range l.files {
		if update := updatesByOpener[file.Opener]; update.Root.Process != 0 && !isLockHolder[update.Process] {
			update.Save(l.state.shared.volume, file.Inode)
		}
	}
	l.state.Settle() // Other threads can have the ids of the openers by the next call.
}

// saveUpdatesIfOrphaned saves the LostUpdates of a state whose watchdog has died with its node.
func (s *State) saveUpdatesIfOrphaned() (isOrphaned bool) {
	if isOrphaned = s.IsOrphaned(); isOrphaned && s.TryReclaim() {
		s.ListLostUpdates().Save(func() {})
	}
	return isOrphaned
}
