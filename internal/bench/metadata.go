package bench

import (
	"context"
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// Metadata creates a Tree on all mounts, then makes the calls of find, ls -l, du, chmod -R, mv and
// rm -rf with one thread. Each command runs on the next mount, so it starts with a cold cache if
// there are enough mounts, and verifies the effects of the previous commands.
type Metadata struct{ Tree }

const (
	creatorsPerMount = 8
	changedMode      = 0o604
	movedTreeName    = "moved"
)

func (Metadata) getName() string { return "metadata" }

func (m Metadata) execute(ctx context.Context, current *run) error {
	model := newTreeModel(m.Tree, current)
	if err := model.createConcurrently(ctx); err != nil {
		return err
	}
	mountIndex := 0
	advanceMount := func() int {
		mountIndex = current.getNextMount(mountIndex)
		return mountIndex
	}
	for _, walk := range []treeWalk{
		{name: "find", visitFile: func(treeEntry) (int64, error) { return 0, nil }},
		{name: "ls-l", visitFile: func(entry treeEntry) (int64, error) {
			return 0, model.verifyAttributes(entry, unix.AT_FDCWD, entry.getPath().String())
		}},
		{name: "du", visitFile: model.statRelative},
		{name: "chmod-R", visitFile: model.changeMode},
	} {
		if !model.walkTree(ctx, advanceMount(), walk) {
			return nil
		}
	}
	model.mode = changedMode
	if model.moveTree(advanceMount()) && model.verifyTree(ctx, advanceMount()) {
		model.removeFiles(ctx, advanceMount())
	}
	return nil
}

func (t *treeModel) createConcurrently(ctx context.Context) error {
	if err := os.Mkdir(t.getPath(0, treeName).String(), 0o755); err != nil {
		return err
	}
	workerCount := min(creatorsPerMount*len(t.roots), maxThreadCount)
	err := runWorkers(len(t.roots), func(mountIndex int) error {
		for directory := mountIndex; directory < t.getDirectoryCount() && ctx.Err() == nil; directory += len(t.roots) {
			if err := os.Mkdir(t.getDirectoryPath(mountIndex, directory), 0o755); err != nil {
				return err
			}
			t.noteProgress()
		}
		return nil
	})
	if err != nil {
		return err
	}
	creates := t.startPhase("create")
	return runWorkers(workerCount, func(workerIndex int) error {
		mountIndex := workerIndex % len(t.roots)
		// A contiguous range keeps the workers in different directories.
		for index := t.FileCount * workerIndex / workerCount; index < t.FileCount*(workerIndex+1)/workerCount && ctx.Err() == nil; index++ {
			if !creates.measure(mountIndex, func() (int64, error) { return t.sizes[index], t.extractFile(mountIndex, index) }) {
				return errUnknownContent
			}
		}
		return nil
	})
}

func (t *treeModel) changeMode(entry treeEntry) (int64, error) {
	if _, err := t.statRelative(entry); err != nil {
		return 0, err
	}
	return 0, wrapError("chmod", entry.getPath(), unix.Fchmodat(entry.directory.descriptor, entry.name, changedMode, 0))
}

func (t *treeModel) moveTree(mountIndex int) bool {
	isMoved := t.startPhase("mv").measure(mountIndex, func() (int64, error) {
		return 0, requireExistence(renamePath(t.getPath(mountIndex, treeName), t.getPath(mountIndex, movedTreeName)))
	})
	t.name = movedTreeName
	return isMoved && t.verifyAbsence("verify-mv", treeName)
}

func (t *treeModel) removeFiles(ctx context.Context, mountIndex int) {
	removeEntry := func(entry treeEntry, flags int) error {
		return wrapError("unlink", entry.getPath(), unix.Unlinkat(entry.directory.descriptor, entry.name, flags))
	}
	if t.walkTree(ctx, mountIndex, treeWalk{
		name:           "rm-rf",
		visitFile:      func(entry treeEntry) (int64, error) { return 0, removeEntry(entry, 0) },
		leaveDirectory: func(entry treeEntry) error { return removeEntry(entry, unix.AT_REMOVEDIR) },
	}) {
		t.verifyAbsence("verify-rm", t.name+"/"+getEntryName(t.getDirectoryCount()-1))
	}
}

// verifyAbsence measures a lookup of a removed name on every mount, and returns whether all failed.
func (r *run) verifyAbsence(operationName, name string) bool {
	operation, isAbsent := r.startPhase(operationName), true
	for mountIndex := range r.roots {
		isAbsent = operation.measure(mountIndex, func() (int64, error) {
			path := r.getPath(mountIndex, name)
			_, err := os.Lstat(path.String())
			switch {
			case err == nil:
				return 0, newWrongAnswer(path, "name exists after its removal")
			case errors.Is(err, unix.ENOENT):
				return 0, nil
			}
			return 0, err
		}) && isAbsent
	}
	return isAbsent
}
