package fsck

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// repairMissingDirectories creates each missing directory. The entries below an inode of another
// type are removed instead, which leaves their inodes to repairInodes.
func (r *repairer) repairMissingDirectories(ctx context.Context, violations []Violation) error {
	for _, violation := range violations {
		pair, err := r.client.ReadKey(ctx, violation.Key)
		if err != nil {
			return err
		}
		inode, _ := meta.DecodeInode(pair)
		switch {
		case inode == nil:
			err = r.commitInode(ctx, &kv.Operation{}, newPrivateInode(violation.Inode, syscall.S_IFDIR))
		case inode.Number == meta.RootInode || !slices.Contains(fileTypes, inode.GetType()):
			inode.Mode = syscall.S_IFDIR | inode.Mode&0o7777
			err = r.commitInode(ctx, &kv.Operation{}, inode)
		default:
			err = r.quarantineSpan(ctx, kv.Prefix(meta.ClassEntry.Key(inode.Number)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *repairer) quarantineSpan(ctx context.Context, span kv.Span) error {
	for pair, err := range r.client.Scan(ctx, span) {
		if err == nil {
			err = r.quarantineKey(ctx, pair.Key)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// repairStrayKeys gives extent blocks and appends an inode, and deletes the keys that refer to no data.
func (r *repairer) repairStrayKeys(ctx context.Context, violations []Violation) error {
	isCreated := map[uint64]bool{}
	for _, violation := range violations {
		var operation kv.Operation
		if class := records.GetClass(violation.Key); class == meta.ClassSpilledRange {
			operation.DeleteSpan(class.GetSpan(meta.GetKeyNumber(violation.Key, 0)))
		} else if class != meta.ClassExtentBlock && class != meta.ClassAppend {
			operation.Delete(violation.Key)
		} else if !isCreated[violation.Inode] {
			isCreated[violation.Inode] = true
			inode := newPrivateInode(violation.Inode, syscall.S_IFREG)
			completeness.AddLoss(inode, meta.ConfirmedLoss, meta.Update, 0) // The lost record had the size and the first extent block.
			meta.PutInode(&operation, inode)
		} else {
			continue
		}
		if err := r.offline.Commit(ctx, &operation); err != nil {
			return err
		}
	}
	return nil
}

func (r *repairer) repairInodes(ctx context.Context, violations []Violation) error {
	isSelected, kinds := map[uint64]bool{}, map[uint64][]Kind{}
	for _, violation := range violations {
		isSelected[violation.Inode] = true
		kinds[violation.Inode] = append(kinds[violation.Inode], violation.Kind)
	}
	entryKeys, err := records.FindEntryKeys(ctx, r.client, isSelected)
	// Inodes without an entry come last, because the removal of a wrong entry can free the name that one of them records.
	for _, hasEntries := range []bool{true, false} {
		for _, violation := range violations {
			if number := violation.Inode; err == nil && isSelected[number] && hasEntries == (len(entryKeys[number]) > 0) {
				isSelected[number] = false
				err = r.repairInode(ctx, number, entryKeys[number], kinds[number], false)
			}
		}
	}
	return err
}

// isolateFile moves a file that lacks data to lost+found, unless its inode does not decode either.
func (r *repairer) isolateFile(ctx context.Context, number uint64) error {
	entryKeys, err := records.FindEntryKeys(ctx, r.client, map[uint64]bool{number: true})
	if err != nil {
		return err
	} else if err := r.repairInode(ctx, number, entryKeys[number], nil, true); !errors.Is(err, meta.ErrCorrupt) {
		return err
	}
	return nil
}

// repairInode derives the fields of an inode from the keys around it. entryKeys lead to the inode, and kinds are its violations.
//
// A file that lacks data would read as zeros there, so it is marked and loses its names.
func (r *repairer) repairInode(ctx context.Context, number uint64, entryKeys []string, kinds []Kind, lacksData bool) error {
	file, err := records.ReadFile(ctx, r.client, number)
	if err != nil {
		return err
	}
	inode, err := meta.DecodeInode(file.Inode)
	if err != nil || inode == nil {
		return err
	}
	isOrphan := len(entryKeys) == 0 && inode.Links == 0 && !inode.IsDirectory()
	if isOrphan && !inode.IsReclaimed() {
		isUnlisted, err := new(loggedOrphans).isUnlisted(ctx, r.client, inode)
		if err != nil {
			return err
		}
		isOrphan = !isUnlisted
	}
	if (!slices.Contains(fileTypes, inode.GetType()) || hasOnlyRegularContent(inode, file)) && (!inode.IsReclaimed() || !isOrphan) {
		inode.Mode = syscall.S_IFREG | inode.Mode&0o777
	}
	var operation kv.Operation
	if slices.Contains(kinds, KindBlockCount) || inode.GetType() != syscall.S_IFREG { // That kind includes every damage of a preallocation.
		if inode.Preallocation = (meta.Preallocation{}); file.FirstSpilledRange.Exists() {
			operation.DeleteSpan(meta.ClassSpilledRange.GetSpan(number))
		}
	}
	if inode.GetType() == syscall.S_IFREG || inode.IsReclaimed() {
		var lacksExtentBlock bool
		lacksExtentBlock, err = r.repairExtents(ctx, &operation, inode, file)
		if lacksData = (lacksData || lacksExtentBlock) && !isOrphan; lacksData {
			completeness.AddLoss(inode, meta.ConfirmedLoss, meta.Update, 0)
		}
	} else {
		lacksData, err = false, r.removeExtents(ctx, &operation, inode, file)
	}
	if err != nil {
		return err
	}
	if _, err := meta.DecodeDirectoryTime(file.DirectoryTime, file.LateChange); err != nil && inode.IsDirectory() {
		meta.PutDirectoryTime(&operation, inode)
	}
	if isOrphan {
		inode.Parent, inode.Name = 0, ""
		operation.Put(meta.ClassOrphan.Key(number), meta.EncodeNumber(r.incarnation))
	} else if err := r.repairNames(ctx, inode, entryKeys, slices.Contains(kinds, KindCycle) || lacksData); err != nil {
		return err
	}
	return r.commitInode(ctx, &operation, inode)
}

// hasOnlyRegularContent reports whether inode has the extents of a regular file and nothing of another type, whatever its mode says.
func hasOnlyRegularContent(inode *meta.Inode, file *records.File) bool {
	hasExtents := len(inode.FirstExtentBlock) > 0 || inode.ExtentBlockLimit > 1 || len(file.Appends) > 0
	return hasExtents && inode.GetType() != syscall.S_IFREG && inode.Target == "" && !file.DirectoryTime.Exists() && inode.Number != meta.RootInode
}

// repairExtents raises the size to cover all stored data, unless an orphan key shows that the data
// was truncated away. It reports whether an absent extent block explains blocks that the inode counts but lacks.
func (r *repairer) repairExtents(ctx context.Context, operation *kv.Operation, inode *meta.Inode, file *records.File) (lacksExtentBlock bool, err error) {
	recordedBlocks, absentCount := inode.Blocks, max(min(inode.ExtentBlockLimit, meta.CountExtentBlocks(inode.Size)), 1)-1
	recordedLimit := absentCount + 1
	isTruncated, firstExcessExtentBlock := file.Orphan.Exists() || inode.IsReclaimed(), inode.GetFirstExcessExtentBlock()
	inode.Blocks, inode.ExtentBlockLimit = 0, 0
	addExtentBlock := func(index uint64, extentBlock meta.ExtentBlock) {
		for position, chunk := range extentBlock {
			if inode.Blocks += chunk.CountBlocks(); !inode.IsReclaimed() && (!isTruncated || index < firstExcessExtentBlock) {
				inode.Size = max(inode.Size, getChunkEnd(index, position, chunk))
			}
		}
	}
	addExtentBlock(0, inode.FirstExtentBlock)
	err = file.VisitExtentBlocks(ctx, func(pair kv.Pair) error {
		index := meta.GetKeyNumber(pair.Key, 1)
		extentBlock, err := meta.DecodeExtentBlock(pair)
		if err != nil || index == 0 || index >= meta.CountExtentBlocks(meta.MaxFileSize) {
			return r.quarantineKey(ctx, pair.Key)
		}
		if addExtentBlock(index, extentBlock); index < recordedLimit {
			absentCount--
		}
		inode.ExtentBlockLimit = index + 1
		return nil
	})
	if inode.HasExcessExtentBlocks() && !isTruncated {
		inode.Size = (inode.ExtentBlockLimit-1)*meta.ExtentBlockSize + 1 // The last extent block has no valid data.
	}
	appendCount := countAppendsWithinLimit(inode.Size, file.Appends)
	// In reverse order, so that after an interruption no append follows a gap.
	for index := len(file.Appends) - 1; index >= appendCount && err == nil; index-- {
		err = r.quarantineKey(ctx, file.Appends[index].Key)
	}
	completeness.MarkAllWriters(inode, &r.offline.Volume)
	planAppendState(operation, inode, appendCount > 0, r.incarnation)
	return absentCount > 0 && inode.Blocks < recordedBlocks, err
}

func planAppendState(operation *kv.Operation, inode *meta.Inode, hasAppends bool, compactionOwner uint64) {
	operation.Delete(meta.ClassAppendGate.Key(inode.Number))
	if inode.SharedAppend = hasAppends; hasAppends {
		operation.Put(meta.ClassCompactionOwner.Key(inode.Number), meta.EncodeNumber(compactionOwner))
	} else {
		operation.Delete(meta.ClassCompactionOwner.Key(inode.Number))
	}
}

// removeExtents takes an inode that is not a regular file. Its blocks are left to repairSpace.
func (r *repairer) removeExtents(ctx context.Context, operation *kv.Operation, inode *meta.Inode, file *records.File) error {
	if len(inode.FirstExtentBlock) > 0 {
		if err := r.saveRecord(ctx, &kv.Operation{}, file.Inode); err != nil {
			return err
		}
	}
	inode.FirstExtentBlock, inode.Blocks, inode.ExtentBlockLimit, inode.Size = nil, 0, 0, uint64(len(inode.Target))
	inode.ClearWriter()
	inode.UnfinishedWriters = nil
	completeness.Accept(inode)
	planAppendState(operation, inode, false, 0)
	if err := r.quarantineSpan(ctx, kv.Prefix(meta.ClassExtentBlock.Key(inode.Number))); err != nil {
		return err
	}
	return r.quarantineSpan(ctx, kv.Prefix(meta.ClassAppend.Key(inode.Number)))
}

// repairNames makes the inode's Links, Parent and Name agree with its entries.
func (r *repairer) repairNames(ctx context.Context, inode *meta.Inode, entryKeys []string, losesNames bool) error {
	slices.Sort(entryKeys)
	recordedIndex := slices.Index(entryKeys, meta.EntryKey(inode.Parent, inode.Name))
	if recordedIndex > 0 {
		entryKeys[0], entryKeys[recordedIndex] = entryKeys[recordedIndex], entryKeys[0]
	}
	keptCount := len(entryKeys)
	if inode.Number == meta.RootInode || losesNames {
		keptCount = 0
	} else if inode.IsDirectory() || (recordedIndex >= 0 && inode.Links == 1) { // Another entry may be that of another file, with a wrong number.
		keptCount = min(keptCount, 1)
	}
	for _, key := range entryKeys[keptCount:] {
		if err := r.quarantineKey(ctx, key); err != nil {
			return err
		}
	}
	inode.Links = uint32(max(keptCount, 1))
	switch {
	case keptCount == 1:
		inode.Parent, inode.Name = meta.GetKeyNumber(entryKeys[0], 0), meta.GetEntryName(entryKeys[0])
		return nil
	case keptCount == 0 && inode.Number != meta.RootInode:
		return r.reattachInode(ctx, inode, losesNames)
	}
	inode.Parent, inode.Name = 0, ""
	for keys := range slices.Chunk(entryKeys[:keptCount], kv.MaxWidth-2) {
		var operation kv.Operation
		for _, key := range keys {
			meta.PutLink(&operation, meta.GetKeyNumber(key, 0), meta.GetEntryName(key), inode)
		}
		if err := r.offline.Commit(ctx, &operation); err != nil {
			return err
		}
	}
	return nil
}

// reattachInode keeps the name that the inode records if that name is free, and otherwise picks one
// in lost+found.
func (r *repairer) reattachInode(ctx context.Context, inode *meta.Inode, losesNames bool) error {
	pairs, err := records.ReadKeys(ctx, r.client, meta.ClassInode.Key(inode.Parent), meta.EntryKey(inode.Parent, inode.Name))
	if err != nil {
		return err
	}
	if parent, _ := meta.DecodeInode(pairs[0]); !losesNames && isValidName(inode.Name) && parent != nil && parent.IsDirectory() && !pairs[1].Exists() {
		return nil
	}
	return r.nameInLostAndFound(ctx, inode, "inode")
}
