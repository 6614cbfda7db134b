package meta

import (
	"encoding/binary"
	"fmt"

	"github.com/leasefs/leasefs/internal/kv"
)

// Class is the first byte of a key. Numbers in keys are 8 bytes, big-endian.
type Class string

// The key classes, with the components that follow the class byte and the value.
const (
	ClassVolume      Class = "V" // Volume.
	ClassIncarnation Class = "N" // The last incarnation id that was issued, from EncodeCounter.
	ClassAlive       Class = "A" // incarnation: empty, SkippableMember or SkippedMember, with the incarnation's lease.
	ClassMember      Class = "M" // incarnation: Member. Its deletion records the fence.
	ClassHorizon     Class = "H" // incarnation: the revision of its read horizon.
	ClassSequence    Class = "X" // incarnation, lane byte, marker byte: a batch sequence number, and an InlineLog.
	ClassTombstone   Class = "D" // incarnation: Tombstone, until its leftover keys are swept.

	ClassPendingFence Class = "C" // incarnation, lease: its fence identity, while a fence that other nodes wait for runs.
	ClassFencedHost   Class = "E" // incarnation: Member, from its fence until its host joins again.
	ClassRetention    Class = "d" // RetentionKind, incarnation: Retention, from its tombstone until the release.
	ClassGeneration   Class = "g" // A counter that members advance, and then record on the disk in a GenerationStamp.
	ClassCommitToken  Class = "T" // The random token of the last commit of an offline command.

	ClassInode           Class = "i" // inode: Inode.
	ClassEntry           Class = "e" // parent, name: Entry.
	ClassDirectoryTime   Class = "t" // inode: DirectoryTime.
	ClassLateChange      Class = "u" // inode: empty. A change of entries rewrites it if it cannot raise the DirectoryTime.
	ClassExtentBlock     Class = "p" // inode, extent block index: ExtentBlock.
	ClassSpilledRange    Class = "k" // inode, end block: the first block of a preallocated range that is not in the inode's record.
	ClassAppend          Class = "a" // inode, incarnation, sequence: Append.
	ClassAppendGate      Class = "G" // inode: empty. Appends commit while it exists.
	ClassCompactionOwner Class = "f" // inode: the incarnation that compacts its appends, while Inode.SharedAppend.
	ClassOrphan          Class = "O" // inode: the incarnation that is to reclaim its space.
	ClassOrphanLog       Class = "o" // incarnation, sequence: unlinked inodes that need no ClassOrphan key. Some may be reclaimed.
	ClassTopology        Class = "Z" // Every move of a directory to another parent rewrites it. See also ExclusiveBroadcast.

	ClassLock          Class = "L" // inode, LockKind, incarnation: empty, a content lock, or an OfferedWrite.
	ClassPin           Class = "P" // inode, incarnation: empty.
	ClassSubscription  Class = "n" // inode, incarnation: empty, an AttributeVersion that its kernel has, or AppendOnlySubscription.
	ClassUnsavedAppend Class = "+" // inode, incarnation: empty, while that incarnation has an append that it has yet to commit.
	ClassRecall        Class = "R" // incarnation, inode, and for a notification its sender. Package lock also keeps its wake-ups here.
	ClassAdvisory      Class = "K" // inode, incarnation: AdvisoryLocks.
	ClassAdvisoryWait  Class = "Q" // inode, incarnation, sequence: AdvisoryLocks with one request.

	ClassAreaOwner     Class = "W" // area: AreaOwner.
	ClassAreaBitmap    Class = "b" // area: Bitmap.
	ClassAreaUsage     Class = "s" // usage page index: UsagePage.
	ClassAllocationLog Class = "U" // incarnation, sequence: runs that became referenced.
	ClassFreeLog       Class = "F" // incarnation, sequence: runs that became unreferenced.
	ClassPreallocation Class = "r" // Empty. A preallocation that leaves little free space rewrites it. With the number 0: each ordered one does.
	ClassMergeState    Class = "S" // MergeState.
)

// LockKind is the second number of a ClassLock key.
const (
	LockShared  uint64 = 1
	LockWaiting uint64 = 2
)

// Key returns the key, or key prefix, with the given numbers.
func (c Class) Key(numbers ...uint64) string {
	var buffer [32]byte
	return string(c.appendKey(buffer[:0], numbers))
}

func (c Class) appendKey(key []byte, numbers []uint64) []byte {
	key = append(key, c...)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

// BuildKey is Key in the memory of operation, which alone may keep the result.
func (c Class) BuildKey(operation *kv.Operation, numbers ...uint64) string {
	var buffer [32]byte
	return operation.CopyKey(c.appendKey(buffer[:0], numbers))
}

// GetSpan returns the span of the keys that start with the given numbers.
func (c Class) GetSpan(numbers ...uint64) kv.Span { return kv.Prefix(c.Key(numbers...)) }

// BuildSpan is GetSpan in the memory of operation, which alone may keep the result.
func (c Class) BuildSpan(operation *kv.Operation, numbers ...uint64) kv.Span {
	var buffer [32]byte
	return operation.CopyPrefix(c.appendKey(buffer[:0], numbers))
}

// GetKeyNumber returns the number at index in key, or 0 if the key is too short.
func GetKeyNumber(key string, index int) uint64 {
	start := 1 + 8*index
	if len(key) < start+8 {
		return 0
	}
	return binary.BigEndian.Uint64([]byte(key[start : start+8]))
}

// EntryKey returns the key of a name in a directory.
func EntryKey(parent uint64, name string) string {
	var buffer [9]byte
	return string(ClassEntry.appendKey(buffer[:0], []uint64{parent})) + name
}

// BuildEntryKey is EntryKey in the memory of operation, which alone may keep the result.
func BuildEntryKey(operation *kv.Operation, parent uint64, name string) string {
	var buffer [128]byte
	return operation.CopyKey(append(ClassEntry.appendKey(buffer[:0], []uint64{parent}), name...))
}

// GetEntryName returns the name in an entry key.
func GetEntryName(key string) string { return key[min(len(key), 9):] }

// EncodeNumber returns the value of a key that holds one number.
func EncodeNumber(number uint64) []byte { return binary.AppendUvarint(nil, number) }

// DecodeNumber is the inverse of EncodeNumber. The value of an absent key decodes as 0.
func DecodeNumber(value []byte) (uint64, error) {
	if len(value) == 0 {
		return 0, nil
	}
	d := decoder{data: value}
	number := d.readUint()
	if err := d.finish(); err != nil {
		return 0, fmt.Errorf("number: %w", err)
	}
	return number, nil
}

// AppendOnlySubscription is the value of a ClassSubscription key whose node needs the size only for the position after its appends.
// It is not the encoding of a number.
const AppendOnlySubscription = "\x00a"
