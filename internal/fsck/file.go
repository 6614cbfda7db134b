package fsck

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

var fileTypes = []uint32{
	syscall.S_IFREG, syscall.S_IFDIR, syscall.S_IFLNK, syscall.S_IFIFO, syscall.S_IFSOCK, syscall.S_IFCHR, syscall.S_IFBLK,
}

// fileChecker checks each inode against the other keys that carry its number. It is safe for
// concurrent use.
type fileChecker struct {
	*checker
	orphans loggedOrphans

	mutex sync.Mutex
	// isRead has the inodes whose keys were read together. Small files need no such read.
	isRead map[uint64]bool
}

func newFileChecker(c *checker) *fileChecker {
	return &fileChecker{checker: c, isRead: map[uint64]bool{}}
}

// checkInodes takes the last incarnation id that was issued at revision.
func (f *fileChecker) checkInodes(ctx context.Context, inodes []*meta.Inode, revision int64, lastIncarnation uint64) error {
	for _, inode := range inodes {
		if inode.IsDirectory() {
			f.directoryCount.Add(1)
		} else if inode.Links > 0 {
			f.fileCount.Add(1)
		}
		if creator := inode.Number >> meta.InodeSequenceBits; creator > lastIncarnation && inode.Revision <= revision {
			f.findings.add(KindIncarnationCounter, meta.ClassIncarnation.Key(), 0,
				fmt.Sprintf("the last issued incarnation is %d, but incarnation %d created inode %d", lastIncarnation, creator, inode.Number))
		}
		if problem := describeInvalidFields(inode); problem != "" {
			f.addForInode(KindInvalidInode, inode, problem)
		}
		if inode.IsDirectory() || inode.Links == 0 || inode.SharedAppend || inode.ExtentBlockLimit > 1 || !inode.Preallocation.IsEmpty() {
			if err := f.checkFile(ctx, inode.Number); err != nil {
				return err
			}
		} else {
			f.checkBlockCount(inode, f.checkExtentBlock(inode, 0, inode.FirstExtentBlock))
		}
	}
	return nil
}

func (c *checker) addForInode(kind Kind, inode *meta.Inode, message string) {
	c.findings.addForKey(kind, meta.ClassInode.Key(inode.Number), message)
}

func describeInvalidFields(inode *meta.Inode) string {
	isRoot := inode.Number == meta.RootInode
	switch {
	case !slices.Contains(fileTypes, inode.GetType()) && (!inode.IsReclaimed() || inode.Links > 0):
		return fmt.Sprintf("mode %#o has no valid file type", inode.Mode)
	case isRoot && (!inode.IsDirectory() || inode.Name != ""):
		return fmt.Sprintf("the root has mode %#o and name %q, expected a directory without a name", inode.Mode, inode.Name)
	case !isRoot && inode.IsDirectory() && inode.Name == "":
		return "the directory records no parent and name"
	case (inode.Name == "") != (inode.Parent == 0):
		return fmt.Sprintf("only one of parent %d and name %q is set", inode.Parent, inode.Name)
	case inode.GetType() != syscall.S_IFREG && !inode.IsReclaimed() && (len(inode.FirstExtentBlock) > 0 || inode.ExtentBlockLimit > 1 || inode.SharedAppend):
		return fmt.Sprintf("mode %#o is not a regular file, but the inode has an extent map", inode.Mode)
	case inode.GetType() == syscall.S_IFLNK && inode.Size != uint64(len(inode.Target)):
		return fmt.Sprintf("the symbolic link has size %d, but its target has %d bytes", inode.Size, len(inode.Target))
	}
	return completeness.DescribeViolation(inode)
}

// checkOwners checks the inodes that the first number of each key names.
func (f *fileChecker) checkOwners(ctx context.Context, pairs []kv.Pair) error {
	for _, pair := range pairs {
		if err := f.checkFile(ctx, meta.GetKeyNumber(pair.Key, 0)); err != nil {
			return err
		}
	}
	return nil
}

func (f *fileChecker) checkFile(ctx context.Context, number uint64) error {
	f.mutex.Lock()
	wasRead := f.isRead[number]
	f.isRead[number] = true
	f.mutex.Unlock()
	if wasRead {
		return nil
	}
	file, err := records.ReadFile(ctx, f.client, number)
	if err != nil {
		return err
	}
	inode, err := meta.DecodeInode(file.Inode)
	switch {
	case err != nil:
		return nil // The scan of inodes reports it.
	case inode == nil:
		err = f.reportStrayKeys(ctx, file)
	default:
		f.checkMarkers(inode, file)
		if !file.Orphan.Exists() {
			err = f.checkReclaimable(ctx, inode)
		}
		if err == nil {
			err = f.checkExtentBlocks(ctx, inode, file)
		}
	}
	if errors.Is(err, records.ErrChanged) {
		return nil
	}
	return err
}

func (f *fileChecker) reportStrayKeys(ctx context.Context, file *records.File) error {
	report := func(pair kv.Pair) error {
		if pair.Exists() {
			f.findings.addForKey(KindStrayKey, pair.Key, fmt.Sprintf("the inode does not exist, but key %q does", pair.Key))
		}
		return nil
	}
	for _, pair := range append(file.Appends, file.DirectoryTime, file.LateChange, file.Orphan, file.AppendGate, file.CompactionOwner, file.FirstSpilledRange) {
		_ = report(pair)
	}
	return file.VisitExtentBlocks(ctx, report)
}

func (f *fileChecker) checkMarkers(inode *meta.Inode, file *records.File) {
	if !inode.IsDirectory() && file.LateChange.Exists() {
		f.findings.addForKey(KindStrayKey, file.LateChange.Key, "the inode is not a directory, but has the marker of a late change")
	}
	timeKey := meta.ClassDirectoryTime.Key(inode.Number)
	switch _, err := meta.DecodeDirectoryTime(file.DirectoryTime, file.LateChange); {
	case !inode.IsDirectory() && file.DirectoryTime.Exists():
		f.findings.addForKey(KindStrayKey, timeKey, "the inode is not a directory, but has directory times")
	case inode.IsDirectory() && !file.DirectoryTime.Exists():
		f.findings.addForKey(KindDirectoryTime, timeKey, "the directory has no record of its times")
	case inode.IsDirectory() && err != nil:
		f.findings.addForKey(KindDirectoryTime, timeKey, err.Error())
	}
	if excessCount := len(file.Appends) - countAppendsWithinLimit(inode.Size, file.Appends); excessCount > 0 {
		f.addForInode(KindAppendState, inode, fmt.Sprintf("%d append records end past the size limit of %d bytes", excessCount, meta.MaxFileSize))
	}
	hasAppendKeys := len(file.Appends) > 0 || file.AppendGate.Exists() || file.CompactionOwner.Exists()
	if inode.SharedAppend && !file.CompactionOwner.Exists() {
		f.addForInode(KindAppendState, inode, "the file is in shared append mode, but no incarnation is assigned to compact its appends")
	} else if !inode.SharedAppend && hasAppendKeys {
		f.addForInode(KindAppendState, inode, fmt.Sprintf("the file is not in shared append mode, but has %d append records (gate: %t, compaction owner: %t)",
			len(file.Appends), file.AppendGate.Exists(), file.CompactionOwner.Exists()))
	}
}

func (f *fileChecker) checkExtentBlocks(ctx context.Context, inode *meta.Inode, file *records.File) error {
	blockCount := f.checkExtentBlock(inode, 0, inode.FirstExtentBlock)
	preallocated, err := f.readPreallocatedRanges(ctx, inode, file)
	if err != nil {
		return err
	}
	unwrittenCount := preallocated.CountOverlap(meta.BlockRange{End: meta.MaxFileSize}) - preallocated.CountStored(0, inode.FirstExtentBlock...)
	err = file.VisitExtentBlocks(ctx, func(pair kv.Pair) error {
		index := meta.GetKeyNumber(pair.Key, 1)
		if index == 0 || index >= inode.ExtentBlockLimit {
			f.addForInode(KindExtentMap, inode, fmt.Sprintf("extent block %d is stored, but the extent block limit is %d", index, inode.ExtentBlockLimit))
		}
		extentBlock, _ := meta.DecodeExtentBlock(pair) // The scan of extent blocks reports an error.
		blockCount += f.checkExtentBlock(inode, index, extentBlock)
		unwrittenCount -= preallocated.CountStored(index*meta.ChunksPerExtentBlock, extentBlock...)
		return nil
	})
	if err == nil {
		f.checkBlockCount(inode, blockCount)
	}
	if err == nil && inode.Preallocation.UnwrittenBlocks != unwrittenCount {
		f.addForInode(KindBlockCount, inode, fmt.Sprintf("the inode counts %d unwritten blocks, but its preallocation has %d", inode.Preallocation.UnwrittenBlocks, unwrittenCount))
	}
	return err
}

// readPreallocatedRanges reports spilled ranges that are corrupt, or that the inode does not record.
func (f *fileChecker) readPreallocatedRanges(ctx context.Context, inode *meta.Inode, file *records.File) (meta.BlockRanges, error) {
	spilled, err := meta.ReadSpilledRanges(ctx, f.client, inode, meta.BlockRange{End: meta.MaxFileSize})
	switch {
	case errors.Is(err, kv.ErrConflict):
		err = records.ErrChanged
	case errors.Is(err, meta.ErrCorrupt):
		f.addForInode(KindBlockCount, inode, err.Error())
		err = nil
	case !inode.Preallocation.HasSpilledRanges && file.FirstSpilledRange.Exists():
		f.addForInode(KindBlockCount, inode, fmt.Sprintf("the inode has no spilled ranges, but key %q exists", file.FirstSpilledRange.Key))
	}
	return inode.Preallocation.Ranges.Merge(spilled), err
}

// checkExtentBlock returns the number of blocks in the extent block.
func (f *fileChecker) checkExtentBlock(inode *meta.Inode, index uint64, extentBlock meta.ExtentBlock) (blockCount uint64) {
	isReadable := !inode.IsReclaimed() && index < inode.GetFirstExcessExtentBlock()
	for position, chunk := range extentBlock {
		blockCount += chunk.CountBlocks()
		if end := getChunkEnd(index, position, chunk); isReadable && end > inode.Size {
			f.addForInode(KindExtentMap, inode, fmt.Sprintf("a chunk has valid data up to offset %d, but the size is %d", end, inode.Size))
		}
	}
	return blockCount
}

// getChunkEnd returns the file offset at which the valid data of a chunk ends, or 0 if it has none.
func getChunkEnd(extentBlockIndex uint64, position int, chunk meta.Chunk) uint64 {
	if chunk.ValidLength == 0 {
		return 0
	}
	return extentBlockIndex*meta.ExtentBlockSize + uint64(position)*meta.ChunkSize + uint64(chunk.ValidLength)
}

func (f *fileChecker) checkBlockCount(inode *meta.Inode, blockCount uint64) {
	if inode.Blocks != blockCount {
		f.addForInode(KindBlockCount, inode, fmt.Sprintf("the inode counts %d blocks, but its chunks have %d", inode.Blocks, blockCount))
	}
}
