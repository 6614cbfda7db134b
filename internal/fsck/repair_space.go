package fsck

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

const blocksPerChunk = meta.ChunkSize / disk.BlockSize

// relocation moves a chunk that shares blocks with another, or lies outside the volume.
type relocation struct {
	key      string
	position int
	chunk    meta.Chunk
	// destination is set once blocks are reserved.
	destination []meta.Run
}

// repairSpace rewrites the bitmaps so that every referenced block is used, copies each doubly used
// chunk, and turns leaked blocks into files, because they may be all that is left of a lost inode.
func (r *repairer) repairSpace(ctx context.Context, _ []Violation) error {
	state, err := startSpacePass(ctx, &checker{client: r.client, findings: newCollector()}, nil)
	if err != nil {
		return err
	}
	leaked, used := state.unreferenced, newBlockSet(state.volume)
	relocations, err := r.scanReferences(ctx, used, leaked)
	if err != nil {
		return err
	}
	for area := range leaked.bitmaps {
		for _, run := range leaked.listRuns(area, true) {
			used.setRun(run, true)
		}
	}
	retainedAreas, err := r.readRetainedAreas(ctx)
	if err != nil {
		return err
	}
	if occupied, _, err := used.addHolds(ctx, r.client, meta.ClassSnapshotHold.GetSpan()); err != nil {
		return err
	} else if err := reserveDestinations(used, occupied, retainedAreas, relocations); err != nil {
		return err
	}
	if err := r.rewriteBitmaps(ctx, used); err != nil {
		return err
	}
	if err := r.relocateChunks(ctx, relocations, state.volume); err != nil {
		return fmt.Errorf("copy %d chunks that are used twice: %w", len(relocations), err)
	}
	for _, area := range slices.Sorted(maps.Keys(leaked.bitmaps)) {
		if err := r.saveBlocks(ctx, leaked.listRuns(area, true)); err != nil {
			return err
		}
	}
	return nil
}

// scanReferences adds every chunk to referenced and removes it from leaked. Appends are scanned first
// and never relocated, because rewriting one would move it to the end of its file.
func (r *repairer) scanReferences(ctx context.Context, referenced, leaked blockSet) (relocations []relocation, err error) {
	var mutex sync.Mutex
	for _, class := range []meta.Class{meta.ClassAppend, meta.ClassExtentBlock, meta.ClassInode} {
		err = errors.Join(err, records.ScanEach(ctx, r.client, kv.List(class.Key()), func(pair kv.Pair) error {
			chunks, err := records.DecodeChunks(pair)
			mutex.Lock()
			defer mutex.Unlock()
			for position, chunk := range chunks {
				isExclusive := true
				for _, run := range chunk.Runs {
					isValid := isValidRun(referenced.volume, run)
					if isExclusive = isExclusive && isValid && referenced.countInRun(run) == 0; isValid {
						referenced.setRun(run, true)
						leaked.setRun(run, false)
					}
				}
				if !isExclusive && class != meta.ClassAppend {
					relocations = append(relocations, relocation{key: pair.Key, position: position, chunk: chunk})
				}
			}
			return err
		}))
	}
	return relocations, err
}

// listRuns returns the blocks of an area that are in the set, or those that are not.
func (s blockSet) listRuns(area uint64, isMember bool) (runs []meta.Run) {
	bitmap := s.bitmaps[area]
	if isMember && bitmap.CountUsed() == 0 {
		return nil
	}
	for index := range s.volume.AreaBlocks {
		if (bitmap != nil && bitmap.IsUsed(index)) != isMember {
			continue
		}
		if block, last := s.volume.GetFirstBlock(area)+index, len(runs)-1; last >= 0 && runs[last].GetEnd() == block {
			runs[last].Count++
		} else {
			runs = append(runs, meta.Run{Block: block, Count: 1})
		}
	}
	return runs
}

// takeBlocks splits up to blockCount blocks off the front of runs, which it modifies.
func takeBlocks(runs []meta.Run, blockCount uint64) (taken, remaining []meta.Run) {
	for len(runs) > 0 && blockCount > 0 {
		run := meta.Run{Block: runs[0].Block, Count: min(runs[0].Count, blockCount)}
		taken, blockCount = append(taken, run), blockCount-run.Count
		if runs[0] = (meta.Run{Block: run.GetEnd(), Count: runs[0].Count - run.Count}); runs[0].Count == 0 {
			runs = runs[1:]
		}
	}
	return taken, runs
}

func countRunBlocks(runs []meta.Run) (blockCount uint64) {
	for _, run := range runs {
		blockCount += run.Count
	}
	return blockCount
}

// reserveDestinations adds blocks that are neither in occupied nor in retainedAreas to used.
func reserveDestinations(used, occupied blockSet, retainedAreas map[uint64]uint64, relocations []relocation) error {
	var free []meta.Run
	nextArea := uint64(0)
	for index := range relocations {
		move := &relocations[index]
		for ; countRunBlocks(free[:min(len(free), blocksPerChunk)]) < move.chunk.CountBlocks(); nextArea++ {
			if nextArea == used.volume.AreaCount {
				return fmt.Errorf("copy %d chunks that are used twice: %w; grow the volume", len(relocations), syscall.ENOSPC)
			}
			if _, isRetained := retainedAreas[nextArea]; !isRetained {
				free = occupied.listRuns(nextArea, false)
			}
		}
		move.destination, free = takeBlocks(free, move.chunk.CountBlocks())
		for _, run := range move.destination {
			used.setRun(run, true)
		}
	}
	return nil
}

func (r *repairer) readRetainedAreas(ctx context.Context) (map[uint64]uint64, error) {
	snapshot, err := r.client.ReadAlone(ctx, kv.List(meta.ClassAreaOwner.Key()), meta.RetainedAreas.GetQuery())
	if err != nil {
		return nil, err
	}
	return meta.FindRetainedAreas(snapshot.Results[0].Pairs, snapshot.Results[1].Pairs), nil
}

// rewriteBitmaps replaces the bitmaps, usage pages and space logs. The logs go last, because applying them again to the new
// bitmaps frees no block that the old ones had as used.
func (r *repairer) rewriteBitmaps(ctx context.Context, used blockSet) error {
	occupied, holdCount, err := used.addHolds(ctx, r.client, meta.ClassSnapshotHold.GetSpan())
	if err != nil {
		return err
	}
	final := &kv.Operation{}
	for pageIndex := uint64(0); pageIndex*meta.AreasPerUsagePage < used.volume.AreaCount; pageIndex++ {
		page, _ := meta.DecodeUsagePage(kv.Pair{})
		operation := &kv.Operation{}
		for area := pageIndex * meta.AreasPerUsagePage; area < (pageIndex+1)*meta.AreasPerUsagePage; area++ {
			if page.SetUsed(area, occupied.bitmaps[area].CountUsed()); used.bitmaps[area].CountUsed() > 0 {
				operation.Put(meta.ClassAreaBitmap.Key(area), used.bitmaps[area])
			} else {
				operation.Delete(meta.ClassAreaBitmap.Key(area))
			}
			if operation.GetWidth() == kv.MaxWidth-2 {
				if err := r.offline.Commit(ctx, operation); err != nil {
					return err
				}
				operation = &kv.Operation{}
			}
		}
		operation.Put(meta.ClassAreaUsage.Key(pageIndex), page)
		if err := r.offline.Commit(ctx, operation); err != nil {
			return err
		}
	}
	// The owners of areas stay, because some may be retained. The next member's merge deletes the others.
	for _, class := range []meta.Class{meta.ClassAllocationLog, meta.ClassFreeLog} {
		final.DeleteSpan(kv.Prefix(class.Key()))
	}
	state := meta.MergeState{UsedBlocks: occupied.countBlocks(), HoldCount: holdCount, HeldBlocks: occupied.countBlocks() - used.countBlocks()}
	final.Put(meta.ClassMergeState.Key(), state.Encode())
	return r.offline.Commit(ctx, final)
}

// transferRuns calls transfer, a disk read or write, for each run and its part of buffer.
func transferRuns(transfer func([]byte, int64) error, buffer []byte, runs []meta.Run) error {
	for _, run := range runs {
		if err := transfer(buffer[:run.Count*disk.BlockSize], int64(run.Block)*disk.BlockSize); err != nil {
			return err
		}
		buffer = buffer[run.Count*disk.BlockSize:]
	}
	return nil
}

// relocateChunks is the only part of a repair that writes to the disk.
func (r *repairer) relocateChunks(ctx context.Context, relocations []relocation, volume meta.Volume) error {
	if len(relocations) == 0 {
		return nil
	} else if r.options.GetFence == nil {
		return errors.New("the repair has no fence method")
	}
	method, nodeName, err := r.options.GetFence()
	if err != nil {
		return err
	}
	config := membership.Config{Client: r.client, Disk: r.device, Fence: method, NodeName: nodeName, Now: wait.GetBootTime}
	return membership.WriteAsMember(ctx, config, r.offline, func(writer fence.Writer) error {
		for _, move := range relocations {
			if err := r.relocateChunk(ctx, writer, move, volume); err != nil {
				return err
			}
		}
		return nil
	})
}

// relocateChunk keeps the checksum, so a chunk whose data is lost still fails with EIO.
func (r *repairer) relocateChunk(ctx context.Context, writer fence.Writer, move relocation, volume meta.Volume) error {
	buffer := disk.AllocateAligned(meta.ChunkSize)
	isOutside := slices.ContainsFunc(move.chunk.Runs, func(run meta.Run) bool { return !isValidRun(volume, run) })
	if err := transferRuns(r.device.ReadAt, buffer, move.chunk.Runs); err != nil && !isOutside {
		return err
	}
	write := func(blocks []byte, offset int64) error { return writer.Write(offset, [][]byte{blocks}) }
	if err := transferRuns(write, buffer, move.destination); err != nil {
		return err
	}
	pair, err := r.client.ReadKey(ctx, move.key)
	if err != nil {
		return err
	}
	var operation kv.Operation
	if records.GetClass(move.key) == meta.ClassExtentBlock {
		extentBlock, err := meta.DecodeExtentBlock(pair)
		if err != nil || len(extentBlock) <= move.position {
			return errors.Join(records.ErrVolumeInUse, err)
		}
		extentBlock[move.position].Runs = move.destination
		operation.Put(move.key, extentBlock.Encode())
		return r.offline.Commit(ctx, &operation)
	}
	inode, err := meta.DecodeInode(pair)
	if inode == nil || len(inode.FirstExtentBlock) <= move.position {
		return errors.Join(records.ErrVolumeInUse, err)
	}
	inode.FirstExtentBlock[move.position].Runs = move.destination
	return r.commitInode(ctx, &operation, inode)
}

// saveBlocks creates a file in lost+found whose content is runs, which lie in one area.
func (r *repairer) saveBlocks(ctx context.Context, runs []meta.Run) error {
	if len(runs) == 0 {
		return nil
	}
	inode := r.allocateInode(syscall.S_IFREG)
	buffer := disk.AllocateAligned(meta.ChunkSize)
	var chunks []meta.Chunk
	for len(runs) > 0 {
		var chunk meta.Chunk
		chunk.Runs, runs = takeBlocks(runs, blocksPerChunk)
		if err := transferRuns(r.device.ReadAt, buffer, chunk.Runs); err != nil {
			return err
		}
		chunk.Length = uint32(countRunBlocks(chunk.Runs) * disk.BlockSize)
		chunk.ValidLength, chunk.Checksum = chunk.Length, chunkio.ComputeChecksum(buffer[:chunk.Length])
		chunks, inode.Size, inode.Blocks = append(chunks, chunk), inode.Size+uint64(chunk.Length), inode.Blocks+chunk.CountBlocks()
	}
	var operation kv.Operation
	for extentBlock := range slices.Chunk(chunks, meta.ChunksPerExtentBlock) {
		if inode.ExtentBlockLimit++; inode.ExtentBlockLimit == 1 {
			inode.FirstExtentBlock = extentBlock
		} else {
			operation.Put(meta.ClassExtentBlock.Key(inode.Number, inode.ExtentBlockLimit-1), meta.ExtentBlock(extentBlock).Encode())
		}
	}
	if err := r.nameInLostAndFound(ctx, inode, "blocks"); err != nil {
		return err
	}
	return r.commitInode(ctx, &operation, inode)
}
