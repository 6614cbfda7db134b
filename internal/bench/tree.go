package bench

import (
	"context"
	"errors"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Tree describes FileCount files in directories of FilesPerDirectory files under one top directory.
type Tree struct {
	FileCount, FilesPerDirectory int
	Sizes                        Sizes
}

const (
	treeName    = "tree"
	initialMode = 0o640
	// initialTime is the modification time of file 0. File n is n seconds newer.
	initialTime = 1_600_000_000
)

func (t Tree) validate() error {
	return errors.Join(t.Sizes.validate(), checkRequirements(
		requireAtLeast("files", t.FileCount, 1),
		requireAtLeast("files per directory", t.FilesPerDirectory, 1),
	))
}

// treeModel is the expected state of a Tree. It changes only between phases.
type treeModel struct {
	Tree
	*run
	name  string
	mode  uint32
	sizes []int64 // By file index, which is also the content key.
}

func newTreeModel(tree Tree, current *run) *treeModel {
	model := &treeModel{Tree: tree, run: current, name: treeName, mode: initialMode, sizes: make([]int64, tree.FileCount)}
	random := current.newRandom(0)
	for index := range model.sizes {
		model.sizes[index] = tree.Sizes.drawSize(random)
	}
	return model
}

func (t *treeModel) getDirectoryCount() int {
	return (t.FileCount + t.FilesPerDirectory - 1) / t.FilesPerDirectory
}

func (t *treeModel) getDirectoryPath(mountIndex, directory int) string {
	return t.getPath(mountIndex, t.name).String() + "/" + getEntryName(directory)
}

// getFileRange returns the file indices of a directory, with end exclusive.
func (t *treeModel) getFileRange(directory int) (first, end int) {
	return directory * t.FilesPerDirectory, min((directory+1)*t.FilesPerDirectory, t.FileCount)
}

const entryPrefix = "entry-"

func getEntryName(index int) string { return entryPrefix + strconv.Itoa(index) }

// extractFile makes the calls with which tar extracts a file.
func (t *treeModel) extractFile(mountIndex, index int) error {
	path := newCPath(t.getDirectoryPath(mountIndex, index/t.FilesPerDirectory) + "/" + getEntryName(index))
	return withFile(path, createFlags, func(output file) error {
		err := t.content.writeSequence(output, uint64(index), t.sizes[index], false)
		if err == nil {
			err = output.setTimes(initialTime + int64(index))
		}
		if err == nil {
			err = wrapError("fchmod", path, unix.Fchmod(output.descriptor, initialMode))
		}
		if err == nil && t.Fsync {
			err = output.sync()
		}
		return err
	})
}

// treeEntry is a file that a walk visits.
type treeEntry struct {
	index int
	name  string
	// directory is the open parent, for calls relative to it.
	directory file
}

func (e treeEntry) getPath() cPath { return newCPath(e.directory.path.String() + "/" + e.name) }

// verifyListing checks that directory has exactly the entries first to end-1, of type entryType.
// It returns their indices in the order of the listing.
func verifyListing(directory *os.File, first, end int, entryType os.FileMode) ([]int, error) {
	path := newCPath(directory.Name())
	entries, err := directory.ReadDir(-1)
	if err != nil {
		return nil, err
	}
	indices, isListed := make([]int, 0, len(entries)), make([]bool, end-first)
	for _, entry := range entries {
		index, err := strconv.Atoi(strings.TrimPrefix(entry.Name(), entryPrefix))
		if err != nil || index < first || index >= end || entry.Name() != getEntryName(index) ||
			isListed[index-first] || entry.Type() != entryType {
			return nil, newWrongAnswer(path, "listing has the unexpected or repeated entry %q of type %v", entry.Name(), entry.Type())
		}
		indices, isListed[index-first] = append(indices, index), true
	}
	if missing := slices.Index(isListed, false); missing >= 0 {
		return nil, newWrongAnswer(path, "listing lacks %q", getEntryName(first+missing))
	}
	return indices, nil
}

// visitDirectory verifies the listing of path and calls visit for each entry.
func visitDirectory(ctx context.Context, path string, first, end int, entryType os.FileMode, visit func(treeEntry) error) error {
	directory, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer directory.Close()
	indices, err := verifyListing(directory, first, end, entryType)
	parent := file{int(directory.Fd()), newCPath(path)}
	for ; err == nil && len(indices) > 0 && ctx.Err() == nil; indices = indices[1:] {
		err = visit(treeEntry{indices[0], getEntryName(indices[0]), parent})
	}
	return errors.Join(err, ctx.Err())
}

// treeWalk is one single-threaded traversal. visitFile returns the bytes that it read.
type treeWalk struct {
	name           string
	visitFile      func(treeEntry) (int64, error)
	leaveDirectory func(treeEntry) error // Optional.
}

// walkTree measures a traversal on a mount with one sample per file, so the time of a listing is
// part of the next sample. It stops at the first failure and returns whether there was none.
func (t *treeModel) walkTree(ctx context.Context, mountIndex int, walk treeWalk) bool {
	operation, start := t.startPhase(walk.name), readClock()
	visitFile := func(entry treeEntry) error {
		byteCount, err := walk.visitFile(entry)
		if err == nil {
			operation.record(mountIndex, start, byteCount, nil)
			start = readClock()
		}
		return err
	}
	err := visitDirectory(ctx, t.getPath(mountIndex, t.name).String(), 0, t.getDirectoryCount(), os.ModeDir, func(entry treeEntry) error {
		first, end := t.getFileRange(entry.index)
		err := visitDirectory(ctx, entry.getPath().String(), first, end, 0, visitFile)
		if err == nil && walk.leaveDirectory != nil {
			err = walk.leaveDirectory(entry)
		}
		return err
	})
	if err != nil && ctx.Err() == nil {
		operation.record(mountIndex, start, 0, requireExistence(err))
	}
	return err == nil
}

// verifyAttributes compares the result of fstatat(descriptor, name) with the model.
func (t *treeModel) verifyAttributes(entry treeEntry, descriptor int, name string) error {
	var actual unix.Stat_t
	if err := unix.Fstatat(descriptor, name, &actual, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return wrapError("lstat", entry.getPath(), err)
	}
	size, mode, seconds := t.sizes[entry.index], unix.S_IFREG|t.mode, initialTime+int64(entry.index)
	if actual.Size != size || actual.Mode != mode || actual.Mtim.Sec != seconds {
		return newWrongAnswer(entry.getPath(), "size, mode and mtime are %d, %#o and %d, expected %d, %#o and %d",
			actual.Size, actual.Mode, actual.Mtim.Sec, size, mode, seconds)
	}
	return nil
}

func (t *treeModel) statRelative(entry treeEntry) (int64, error) {
	return 0, t.verifyAttributes(entry, entry.directory.descriptor, entry.name)
}

// verifyTree measures the operation "verify": the listings, attributes and data of all files.
func (t *treeModel) verifyTree(ctx context.Context, mountIndex int) bool {
	return t.walkTree(ctx, mountIndex, treeWalk{name: "verify", visitFile: func(entry treeEntry) (int64, error) {
		_, err := t.statRelative(entry)
		if err == nil {
			err = t.content.verifyFile(entry.getPath(), uint64(entry.index), t.sizes[entry.index])
		}
		return t.sizes[entry.index], err
	}})
}
