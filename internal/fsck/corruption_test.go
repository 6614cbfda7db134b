package fsck_test

import (
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/admin/headless"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fsck"
	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/admin/testvolume"
)

type volume = testvolume.Volume

const absentInode = 1<<meta.InodeSequenceBits | 9999

var garbage = []byte{0xff, 0xff, 0xff}

// corruption damages the sample volume.
type corruption struct {
	name  string
	apply func(*volume)
	kind  fsck.Kind
	// path, if set, must be among the paths of the violation.
	path string
	// moved are the files whose content the repair must keep in lost+found, changed those whose
	// content it cannot keep, and the rest must stay as they are.
	moved, changed []string
}

func editInode(path string, edit func(*meta.Inode)) func(*volume) {
	return func(v *volume) { v.EditInode(path, edit) }
}

// editInodeOnly leaves the entry as it is.
func editInodeOnly(path string, edit func(*meta.Inode)) func(*volume) {
	return func(v *volume) {
		inode := v.GetInode(path)
		edit(inode)
		v.Put(meta.ClassInode.Key(inode.Number), inode.Encode())
	}
}

func deleteKeyOf(class meta.Class, path string, numbers ...uint64) func(*volume) {
	return func(v *volume) { v.Delete(class.Key(append([]uint64{v.GetInode(path).Number}, numbers...)...)) }
}

func corruptKeyOf(class meta.Class, path string, numbers ...uint64) func(*volume) {
	return func(v *volume) { v.Put(class.Key(append([]uint64{v.GetInode(path).Number}, numbers...)...), garbage) }
}

func corruptFirstKey(class meta.Class) func(*volume) {
	return func(v *volume) { v.Put(v.List(class.Key())[0].Key, garbage) }
}

func putKey(key string, value []byte) func(*volume) { return func(v *volume) { v.Put(key, value) } }

func deleteEntries(paths ...string) func(*volume) {
	return func(v *volume) {
		for _, path := range paths {
			v.Delete(v.GetEntryKey(path))
		}
	}
}

func addLink(path string) func(*volume) {
	return func(v *volume) {
		v.Apply(func(operation *kv.Operation) {
			meta.PutLink(operation, v.GetInode("/vacant").Number, "extra", v.GetInode(path))
		})
	}
}

func deleteFile(path string) func(*volume) {
	return func(v *volume) { v.Delete(v.GetEntryKey(path), meta.ClassInode.Key(v.GetInode(path).Number)) }
}

var outerFiles = []string{"/outer/inner/nested", "/outer/second-name"}

var corruptions = []corruption{
	{name: "inode bytes", apply: corruptKeyOf(meta.ClassInode, "/medium"), kind: fsck.KindCorruptRecord, path: "/medium"},
	{name: "directory inode bytes", apply: corruptKeyOf(meta.ClassInode, "/outer"), kind: fsck.KindCorruptRecord, path: "/outer"},
	{name: "root bytes", apply: corruptKeyOf(meta.ClassInode, "/"), kind: fsck.KindCorruptRecord, path: "/"},
	{name: "entry bytes", apply: func(v *volume) { v.Put(v.GetEntryKey("/medium"), garbage) }, kind: fsck.KindCorruptRecord},
	{name: "entry name", apply: func(v *volume) {
		v.Delete(v.GetEntryKey("/outer/second-name"))
		v.Apply(func(operation *kv.Operation) { meta.PutLink(operation, meta.RootInode, "a/b", v.GetInode("/linked")) })
	}, kind: fsck.KindCorruptRecord, changed: []string{"/outer/second-name"}},
	{name: "extent block bytes", apply: corruptKeyOf(meta.ClassExtentBlock, "/sparse", 1), kind: fsck.KindCorruptRecord, path: "/sparse", changed: []string{"/sparse"}},
	{name: "append bytes", apply: corruptFirstKey(meta.ClassAppend), kind: fsck.KindCorruptRecord, path: "/appended", changed: []string{"/appended"}},
	{name: "bitmap bytes", apply: corruptFirstKey(meta.ClassAreaBitmap), kind: fsck.KindCorruptRecord},
	{name: "usage page bytes", apply: corruptFirstKey(meta.ClassAreaUsage), kind: fsck.KindCorruptRecord},
	{name: "merge state bytes", apply: corruptFirstKey(meta.ClassMergeState), kind: fsck.KindCorruptRecord},
	{name: "free log bytes", apply: corruptFirstKey(meta.ClassFreeLog), kind: fsck.KindCorruptRecord},
	{name: "allocation log bytes", apply: corruptFirstKey(meta.ClassAllocationLog), kind: fsck.KindCorruptRecord},
	{name: "orphan key bytes", apply: corruptFirstKey(meta.ClassOrphan), kind: fsck.KindCorruptRecord},
	{name: "counter bytes", apply: corruptFirstKey(meta.ClassIncarnation), kind: fsck.KindCorruptRecord},
	{name: "area owner bytes", apply: putKey(meta.ClassAreaOwner.Key(3), garbage), kind: fsck.KindCorruptRecord},
	{name: "advisory lock bytes", apply: corruptKeyOf(meta.ClassAdvisory, "/small", 1), kind: fsck.KindCorruptRecord},
	{name: "inode key length", apply: putKey(meta.ClassInode.Key()+"x", nil), kind: fsck.KindCorruptRecord},

	{name: "missing inode", apply: deleteKeyOf(meta.ClassInode, "/medium"), kind: fsck.KindDanglingEntry, path: "/medium"},
	{name: "missing inode with extent blocks", apply: deleteKeyOf(meta.ClassInode, "/sparse"), kind: fsck.KindDanglingEntry, path: "/sparse"},
	{name: "missing inode of a hard link", apply: deleteKeyOf(meta.ClassInode, "/linked"), kind: fsck.KindDanglingEntry, path: "/outer/second-name", changed: []string{"/linked", "/outer/second-name"}},
	{name: "missing root", apply: deleteKeyOf(meta.ClassInode, "/"), kind: fsck.KindMissingDirectory, path: "/"},
	{name: "missing directory and entry", apply: deleteFile("/outer"), kind: fsck.KindMissingDirectory, moved: outerFiles},
	{name: "entry below a file", apply: func(v *volume) {
		inode := v.GetInode("/medium")
		v.Delete(v.GetEntryKey("/medium"))
		inode.Parent = v.GetInode("/small").Number
		v.Apply(func(operation *kv.Operation) { meta.PutInode(operation, inode) })
	}, kind: fsck.KindMissingDirectory, path: "/small", moved: []string{"/medium"}},
	{name: "missing entry", apply: deleteEntries("/medium"), kind: fsck.KindUnreachable, path: "/medium"},
	{name: "missing entry of a large inode", apply: deleteEntries("/attributed"), kind: fsck.KindUnreachable, path: "/attributed"},
	{name: "missing entry of a directory", apply: deleteEntries("/outer"), kind: fsck.KindUnreachable, path: "/outer"},
	{name: "missing entries of a hard link", apply: deleteEntries("/linked", "/outer/second-name"), kind: fsck.KindUnreachable, moved: []string{"/linked", "/outer/second-name"}},
	{name: "cycle", apply: func(v *volume) {
		outer, inner := v.GetInode("/outer"), v.GetInode("/outer/inner")
		v.Delete(v.GetEntryKey("/outer"))
		outer.Parent = inner.Number
		v.Apply(func(operation *kv.Operation) { meta.PutInode(operation, outer) })
	}, kind: fsck.KindCycle, moved: outerFiles},
	{name: "stale copy in an entry", apply: editInodeOnly("/small", func(i *meta.Inode) { i.UID++ }), kind: fsck.KindEntryMismatch, path: "/small"},
	{name: "revision of an entry", apply: editInodeOnly("/small", func(*meta.Inode) {}), kind: fsck.KindEntryMismatch, path: "/small"},
	{name: "name in an inode", apply: editInodeOnly("/attributed", func(i *meta.Inode) { i.Name = "other" }), kind: fsck.KindEntryMismatch},
	{name: "parent in an inode", apply: editInodeOnly("/outer/inner", func(i *meta.Inode) { i.Parent = meta.RootInode }), kind: fsck.KindEntryMismatch},
	{name: "type in an entry", apply: func(v *volume) {
		v.Apply(func(operation *kv.Operation) {
			meta.PutLink(operation, meta.RootInode, "linked", &meta.Inode{Number: v.GetInode("/linked").Number, Mode: syscall.S_IFIFO})
		})
	}, kind: fsck.KindEntryMismatch, path: "/linked"},
	{name: "second entry of a file", apply: addLink("/small"), kind: fsck.KindEntryMismatch, path: "/small"},
	{name: "number in an entry", apply: func(v *volume) {
		v.Apply(func(operation *kv.Operation) { meta.PutLink(operation, meta.RootInode, "medium", v.GetInode("/small")) })
	}, kind: fsck.KindUnreachable},
	{name: "second entry of a directory", apply: addLink("/outer"), kind: fsck.KindEntryMismatch, path: "/outer"},
	{name: "entry of the root", apply: addLink("/"), kind: fsck.KindEntryMismatch, path: "/"},
	{name: "link count too low", apply: addLink("/linked"), kind: fsck.KindLinkCount, path: "/vacant/extra"},
	{name: "link count too high", apply: editInode("/linked", func(i *meta.Inode) { i.Links++ }), kind: fsck.KindLinkCount, path: "/linked"},
	{name: "link count of a named file", apply: editInode("/small", func(i *meta.Inode) { i.Links = 0 }), kind: fsck.KindLinkCount, path: "/small"},
	{name: "file type", apply: editInode("/small", func(i *meta.Inode) { i.Mode &= 0o777 }), kind: fsck.KindInvalidInode, path: "/small"},
	{name: "extents of a fifo", apply: editInode("/small", func(i *meta.Inode) { i.Mode = syscall.S_IFIFO }), kind: fsck.KindInvalidInode, path: "/small", changed: []string{"/small"}},
	{name: "symbolic link type of a file", apply: editInodeOnly("/sparse", func(i *meta.Inode) { i.Mode |= syscall.S_IFLNK }), kind: fsck.KindInvalidInode, path: "/sparse"},
	{name: "directory type of a file", apply: editInodeOnly("/medium", func(i *meta.Inode) { i.Mode = syscall.S_IFDIR | 0o644 }), kind: fsck.KindInvalidInode, path: "/medium"},
	{name: "writer of a symbolic link", kind: fsck.KindInvalidInode, path: "/symlink", apply: editInode("/symlink", func(i *meta.Inode) {
		i.UnfinishedWriters = []meta.UnfinishedWriter{{Incarnation: 1, Kind: meta.Output}}
	})},
	{name: "saved size of a complete file", apply: editInode("/small", func(i *meta.Inode) { i.SavedSize = 1 }), kind: fsck.KindInvalidInode, path: "/small"},
	{name: "size of a symbolic link", apply: editInode("/symlink", func(i *meta.Inode) { i.Size++ }), kind: fsck.KindInvalidInode, path: "/symlink"},

	{name: "missing directory times", apply: deleteKeyOf(meta.ClassDirectoryTime, "/outer"), kind: fsck.KindDirectoryTime, path: "/outer"},
	{name: "directory time bytes", apply: corruptKeyOf(meta.ClassDirectoryTime, "/outer"), kind: fsck.KindDirectoryTime, path: "/outer"},
	{name: "late change of a file", apply: corruptKeyOf(meta.ClassLateChange, "/small"), kind: fsck.KindStrayKey, path: "/small"},
	{name: "directory times of a file", apply: corruptKeyOf(meta.ClassDirectoryTime, "/small"), kind: fsck.KindStrayKey, path: "/small"},
	{name: "orphan key without an inode", apply: putKey(meta.ClassOrphan.Key(absentInode), meta.EncodeNumber(1)), kind: fsck.KindStrayKey},
	{name: "horizon without a member", apply: putKey(meta.ClassHorizon.Key(1), meta.EncodeNumber(1)), kind: fsck.KindStrayKey},
	{name: "extent blocks without an inode", apply: deleteFile("/sparse"), kind: fsck.KindStrayKey, changed: []string{"/sparse"}},
	{name: "appends without an inode", apply: deleteFile("/appended"), kind: fsck.KindStrayKey, changed: []string{"/appended"}},
	{name: "extent block past the limit", apply: editInode("/sparse", func(i *meta.Inode) { i.ExtentBlockLimit = 2 }), kind: fsck.KindExtentMap, path: "/sparse"},
	{name: "data past the size", apply: editInode("/medium", func(i *meta.Inode) { i.Size = 10 }), kind: fsck.KindExtentMap, path: "/medium"},
	{name: "unwritten block count", kind: fsck.KindBlockCount, path: "/medium", apply: editInode("/medium", func(i *meta.Inode) {
		i.Preallocation = meta.Preallocation{Ranges: meta.BlockRanges{{Start: 0, End: 1}}, UnwrittenBlocks: 1}
	})},
	{name: "spilled range without its flag", apply: corruptKeyOf(meta.ClassSpilledRange, "/medium", 100), kind: fsck.KindBlockCount, path: "/medium"},
	{name: "spilled range bytes", kind: fsck.KindBlockCount, path: "/medium", apply: func(v *volume) {
		editInode("/medium", func(i *meta.Inode) { i.Preallocation.HasSpilledRanges = true })(v)
		corruptKeyOf(meta.ClassSpilledRange, "/medium", 100)(v)
	}},
	{name: "spilled range without an inode", apply: putKey(meta.ClassSpilledRange.Key(absentInode, 2), meta.EncodeNumber(1)), kind: fsck.KindStrayKey},
	{name: "block count", apply: editInode("/medium", func(i *meta.Inode) { i.Blocks++ }), kind: fsck.KindBlockCount, path: "/medium"},
	{name: "missing extent block", apply: deleteKeyOf(meta.ClassExtentBlock, "/sparse", 3), kind: fsck.KindBlockCount, path: "/sparse", changed: []string{"/sparse"}},
	{name: "appends outside shared mode", apply: editInode("/appended", func(i *meta.Inode) { i.SharedAppend = false }), kind: fsck.KindAppendState, path: "/appended"},
	{name: "appends without a compaction owner", apply: deleteKeyOf(meta.ClassCompactionOwner, "/appended"), kind: fsck.KindAppendState, path: "/appended"},
	{name: "orphan without a key", apply: func(v *volume) { v.Delete(v.List(meta.ClassOrphan.Key())[0].Key) }, kind: fsck.KindMissingOrphanKey},
	{name: "excess extent blocks without a key", apply: editInode("/sparse", func(i *meta.Inode) { i.Size = 3000 }), kind: fsck.KindMissingOrphanKey, path: "/sparse"},
	{name: "incarnation counter", apply: func(v *volume) { v.Delete(meta.ClassIncarnation.Key()) }, kind: fsck.KindIncarnationCounter},

	{name: "overlap of inodes", apply: func(v *volume) {
		source := v.GetInode("/medium")
		v.EditInode("/empty", func(i *meta.Inode) {
			i.FirstExtentBlock, i.Size, i.Blocks = source.FirstExtentBlock, source.Size, source.Blocks
		})
	}, kind: fsck.KindOverlap, path: "/medium", changed: []string{"/empty"}},
	{name: "overlap of extent blocks", apply: func(v *volume) {
		number := v.GetInode("/sparse").Number
		v.Put(meta.ClassExtentBlock.Key(number, 2), v.Get(meta.ClassExtentBlock.Key(number, 3)).Value)
	}, kind: fsck.KindOverlap, path: "/sparse", changed: []string{"/sparse"}},
	{name: "referenced blocks in the free log", apply: func(v *volume) {
		v.Put(meta.ClassFreeLog.Key(1, 200), meta.EncodeRuns(v.GetInode("/medium").FirstExtentBlock[1].Runs))
	}, kind: fsck.KindUnallocated, path: "/medium"},
	{name: "free on the wrong side of the bound", apply: func(v *volume) {
		v.Put(meta.ClassFreeLog.Key(1, 102), v.Get(meta.ClassFreeLog.Key(1, 102)).Value)
	}, kind: fsck.KindUnallocated, path: "/small"},
	{name: "missing bitmap", apply: func(v *volume) { v.Delete(v.List(meta.ClassAreaBitmap.Key())[0].Key) }, kind: fsck.KindUsage},
	{name: "leak", apply: deleteFile("/medium"), kind: fsck.KindLeak, changed: []string{"/medium"}},
	{name: "usage total", apply: func(v *volume) {
		state, _ := meta.DecodeMergeState(v.Get(meta.ClassMergeState.Key()))
		state.UsedBlocks++
		v.Put(meta.ClassMergeState.Key(), state.Encode())
	}, kind: fsck.KindUsage},
}

func hasViolation(violations []fsck.Violation, kind fsck.Kind, path string) bool {
	return slices.ContainsFunc(violations, func(violation fsck.Violation) bool {
		return violation.Kind == kind && (path == "" || slices.Contains(violation.Paths, path))
	})
}

func repairVolume(t *testing.T, v *volume) fsck.Report {
	report, err := fsck.Repair(t.Context(), v.Client, v.Device, fsck.Options{Checksums: true, GetFence: v.OpenFence})
	require.NoError(t, err)
	return report
}

func listLostContents(tree map[string]testvolume.File) (contents []string) {
	for path, file := range tree {
		if strings.HasPrefix(path, "/lost+found/") {
			contents = append(contents, file.Content)
		}
	}
	return contents
}

// collectStoredBlocks returns the content of every block that a record refers to.
func collectStoredBlocks(t *testing.T, v *volume) map[string]bool {
	contents, buffer := map[string]bool{}, disk.AllocateAligned(disk.BlockSize)
	for _, pair := range slices.Concat(v.List(meta.ClassInode.Key()), v.List(meta.ClassExtentBlock.Key()), v.List(meta.ClassAppend.Key())) {
		chunks, err := records.DecodeChunks(pair)
		require.NoError(t, err)
		for _, chunk := range chunks {
			for _, run := range chunk.Runs {
				for block := run.Block; block < run.GetEnd(); block++ {
					require.NoError(t, v.Device.ReadAt(buffer, int64(block)*disk.BlockSize))
					contents[testvolume.Digest(buffer)] = true
				}
			}
		}
	}
	return contents
}

func TestCorruptions(t *testing.T) {
	t.Parallel()
	endpoints := testvolume.StartStore(t, "")
	sample := testvolume.CreateSample(t, endpoints)
	image, originalBlocks := sample.SaveImage(), collectStoredBlocks(t, sample)
	originalTree := sample.ReadTree()

	for _, c := range corruptions {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			v := testvolume.LoadImage(t, endpoints, image)
			c.apply(v)
			found := v.Check()
			require.Error(t, found.Err())
			require.True(t, hasViolation(found.Violations, c.kind, c.path), "violations: %v", found.Violations)

			report := repairVolume(t, v)
			require.Empty(t, report.Violations)
			require.True(t, hasViolation(report.Repaired, c.kind, c.path), "repaired: %v", report.Repaired)
			require.Subset(t, slices.Collect(maps.Keys(collectStoredBlocks(t, v))), slices.Collect(maps.Keys(originalBlocks)), "the repair discarded data")

			tree := v.ReadTree()
			for path, file := range originalTree {
				if slices.Contains(c.moved, path) {
					require.Contains(t, listLostContents(tree), file.Content, path)
				} else if !slices.Contains(c.changed, path) {
					require.Equal(t, file.Content, tree[path].Content, path)
				}
			}
			require.Empty(t, v.Check().Violations)
		})
	}
}

func TestSampleVolume(t *testing.T) {
	t.Parallel()
	endpoints := testvolume.StartStore(t, "")
	image := testvolume.CreateSample(t, endpoints).SaveImage()
	runWithSample := func(name string, test func(*testing.T, *volume)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, testvolume.LoadImage(t, endpoints, image))
		})
	}
	runWithSample("pending work is counted", testPendingWork)
	runWithSample("leftovers of revoked members are no violation", testLeftovers)
	runWithSample("a free before the cursor is merged", testFreeCursor)
	runWithSample("damaged data", testDamagedData)
	runWithSample("blocks reused during a scrub", testReuseDuringScrub)
	runWithSample("damage in a file that keeps changing", testDamageInChangingFile)
	runWithSample("extent outside the volume", testExtentOutsideVolume)
	runWithSample("repair keeps a corrupt record", testQuarantine)
	runWithSample("repair needs exclusive access", testRepairIsOffline)
	runWithSample("repair resumes", testInterruptedRepair)
}

func testPendingWork(t *testing.T, v *volume) {
	report := v.Check()
	require.Empty(t, report.Violations)
	require.Equal(t, fsck.PendingWork{PendingOrphans: 1, UnmergedFrees: 2, UnmergedAllocations: 1}, report.PendingWork)
	require.EqualValues(t, 13, report.FileCount)
	require.EqualValues(t, 4, report.DirectoryCount)
	require.Empty(t, repairVolume(t, v).Repaired)
	require.Equal(t, report, v.Check())

	v.Use(func(*headless.Node) { v.WaitForPendingWork() })
	finalReport := v.Check()
	state, err := meta.DecodeMergeState(v.Get(meta.ClassMergeState.Key()))
	require.NoError(t, err)
	require.Empty(t, finalReport.Violations)
	require.Equal(t, state.UsedBlocks, finalReport.ReferencedBlocks)
}

// The record of a free outlasts its merge until the end of the sweep, and its blocks can be in use again by then.
func testFreeCursor(t *testing.T, v *volume) {
	v.Use(func(*headless.Node) { v.WaitForPendingWork() })
	record, err := meta.DecodeVolume(v.Get(meta.ClassVolume.Key()))
	require.NoError(t, err)
	state, err := meta.DecodeMergeState(v.Get(meta.ClassMergeState.Key()))
	require.NoError(t, err)
	run := v.GetInode("/medium").FirstExtentBlock[0].Runs[0]
	state.FreeBound = v.Put(meta.ClassFreeLog.Key(1, 200), meta.EncodeRuns([]meta.Run{run}))
	state.FreeCursor = record.GetFirstBlock(record.GetArea(run.Block) + 1)
	v.Put(meta.ClassMergeState.Key(), state.Encode())
	require.Empty(t, v.Check().Violations)

	state.FreeCursor = record.GetFirstBlock(record.GetArea(run.Block))
	v.Put(meta.ClassMergeState.Key(), state.Encode())
	require.True(t, hasViolation(v.Check().Violations, fsck.KindUnallocated, "/medium"))
}

func testLeftovers(t *testing.T, v *volume) {
	for _, key := range []string{meta.ClassLock.Key(absentInode, meta.LockShared, 1), meta.ClassPin.Key(absentInode, 1), meta.ClassRecall.Key(1, absentInode)} {
		v.Put(key, nil)
	}
	v.EditInode("/small", func(inode *meta.Inode) { inode.Writer = 1 })
	v.EditInode("/sparse", func(inode *meta.Inode) { inode.Size = 3000 })
	v.Put(meta.ClassOrphan.Key(v.GetInode("/sparse").Number), meta.EncodeNumber(1))
	require.Empty(t, v.Check().Violations)
}

func testDamagedData(t *testing.T, v *volume) {
	extentBlock, err := meta.DecodeExtentBlock(v.Get(meta.ClassExtentBlock.Key(v.GetInode("/sparse").Number, 1)))
	require.NoError(t, err)
	appended, err := meta.DecodeAppend(v.List(meta.ClassAppend.Key())[0])
	require.NoError(t, err)
	for _, chunk := range []meta.Chunk{v.GetInode("/linked").FirstExtentBlock[0], extentBlock[2], appended.Chunks[0]} {
		v.OverwriteDisk(int64(chunk.Runs[0].Block)*disk.BlockSize, garbage)
	}
	metadataOnly, err := fsck.Check(t.Context(), v.Client, nil, fsck.Options{})
	require.NoError(t, err)
	require.Empty(t, metadataOnly.Violations)

	scrubbed, err := fsck.Scrub(t.Context(), v.Client, v.Device, fsck.ScrubOptions{})
	require.NoError(t, err)
	messages := map[string]string{}
	for _, violation := range scrubbed.Violations {
		require.Equal(t, fsck.KindDamagedData, violation.Kind)
		messages[strings.Join(violation.Paths, ",")] = violation.Message
	}
	require.ElementsMatch(t, []string{"/linked,/outer/second-name", "/sparse", "/appended"}, slices.Collect(maps.Keys(messages)))
	require.Contains(t, messages["/sparse"], "at offset 4325376")
	require.Equal(t, scrubbed.Violations, repairVolume(t, v).Violations)
}

// interceptedDisk calls beforeRead before each read of one block.
type interceptedDisk struct {
	*disk.Device
	block      uint64
	beforeRead func()
}

func (d interceptedDisk) ReadAt(buffer []byte, offset int64) error {
	if offset == int64(d.block)*disk.BlockSize {
		d.beforeRead()
	}
	return d.Device.ReadAt(buffer, offset)
}

// scrubWithEdits damages /small, and edits its inode between the scan and each read of its data.
func scrubWithEdits(t *testing.T, v *volume, edit func(*meta.Inode)) []fsck.Violation {
	block := v.GetInode("/small").FirstExtentBlock[0].Runs[0].Block
	v.OverwriteDisk(int64(block)*disk.BlockSize, garbage)
	report, err := fsck.Scrub(t.Context(), v.Client, interceptedDisk{v.Device, block, func() { v.EditInode("/small", edit) }}, fsck.ScrubOptions{})
	require.NoError(t, err)
	return report.Violations
}

func testReuseDuringScrub(t *testing.T, v *volume) {
	require.Empty(t, scrubWithEdits(t, v, func(inode *meta.Inode) { inode.FirstExtentBlock = nil }))
}

func testDamageInChangingFile(t *testing.T, v *volume) {
	require.True(t, hasViolation(scrubWithEdits(t, v, func(inode *meta.Inode) { inode.ChangeTime++ }), fsck.KindDamagedData, "/small"))
}

func testExtentOutsideVolume(t *testing.T, v *volume) {
	v.EditInode("/medium", func(inode *meta.Inode) { inode.FirstExtentBlock[0].Runs[0].Block += 1 << 30 })
	require.True(t, hasViolation(v.Check().Violations, fsck.KindUnallocated, "/medium"))
	remaining := repairVolume(t, v).Violations
	require.Len(t, remaining, 1)
	require.True(t, hasViolation(remaining, fsck.KindDamagedData, "/medium"))
	require.Equal(t, testvolume.Unreadable, v.ReadTree()["/medium"].Content, "lost data must not read as zeros")
}

func testQuarantine(t *testing.T, v *volume) {
	key := v.GetEntryKey("/small")
	v.Put(key, garbage)
	repairVolume(t, v)
	var saved []map[string]string
	tree := v.ReadTree()
	for path, file := range tree {
		if strings.HasPrefix(path, "/lost+found/") {
			saved = append(saved, file.Xattrs)
		}
	}
	require.Equal(t, []map[string]string{{fsck.KeyXattr: key, fsck.ValueXattr: string(garbage)}}, saved)
	require.EqualValues(t, syscall.S_IFDIR|0o700, tree["/lost+found"].Mode)
}

func testRepairIsOffline(t *testing.T, v *volume) {
	deleteEntries("/small")(v)
	offline, err := records.StartOffline(t.Context(), v.Client, "test")
	require.NoError(t, err)
	offline.Close(t.Context()) // As after a pause that outlasts the lock.
	v.Use(func(*headless.Node) {
		_, err := fsck.Repair(t.Context(), v.Client, v.Device, fsck.Options{})
		require.ErrorContains(t, err, `such as node "test"`)
	})
	require.ErrorIs(t, offline.Commit(t.Context(), &kv.Operation{}), records.ErrVolumeInUse, "a member joined and left")
	require.Error(t, v.Check().Err())
}

func testInterruptedRepair(t *testing.T, v *volume) {
	source := v.GetInode("/medium")
	v.EditInode("/empty", func(i *meta.Inode) {
		i.FirstExtentBlock, i.Size, i.Blocks = source.FirstExtentBlock, source.Size, source.Blocks
	})
	_, err := fsck.Repair(t.Context(), v.Client, v.Device, interceptWrites(v, true, func() error { return syscall.EIO }))
	require.ErrorIs(t, err, syscall.EIO)
	require.Empty(t, repairVolume(t, v).Violations)
	tree, expected := v.ReadTree(), testvolume.Digest(testvolume.BuildContent("/medium", 150_000))
	require.Equal(t, []string{expected, expected}, []string{tree["/medium"].Content, tree["/empty"].Content})
}
