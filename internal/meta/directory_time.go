package meta

import (
	"encoding/binary"
	"fmt"

	"github.com/leasefs/leasefs/internal/kv"
)

// timeBaseTag starts a record that holds a base. It exceeds the first byte of any explicit record, whose
// ChangeTime is not negative.
const timeBaseTag = 0xff

// DirectoryTime holds the times that change with a directory's entries. It has its own key so that
// a create does not rewrite the parent. The directory's ctime is the later of both ChangeTimes.
//
// mkdir and utimens store explicit times. Changes of entries commit in any order, from nodes whose clocks
// differ, and without reading the record. So they store a base that the store only raises, and both times
// are that base plus the revision of the latest change, in nanoseconds. Every change increases that sum.
type DirectoryTime struct {
	ModifyTime, ChangeTime int64
}

// Encode returns the stored form of explicit times.
func (t DirectoryTime) Encode() []byte {
	e := make(encoder, 0, 12)
	e.writeInt(t.ChangeTime)
	e.writeInt(t.ChangeTime - t.ModifyTime)
	return e
}

// PutDirectoryTime adds the write of a directory's explicit times.
func PutDirectoryTime(operation *kv.Operation, directory *Inode) {
	operation.Put(ClassDirectoryTime.Key(directory.Number), DirectoryTime{directory.ModifyTime, directory.ChangeTime}.Encode())
}

// DeleteDirectoryTime adds the deletion of a directory's times.
func DeleteDirectoryTime(operation *kv.Operation, directory uint64) {
	operation.Delete(ClassDirectoryTime.Key(directory))
	operation.Delete(ClassLateChange.Key(directory))
}

func encodeTimeBase(operation *kv.Operation, base int64) []byte {
	return binary.BigEndian.AppendUint64(append(operation.AllocateBuffer(9), timeBaseTag), uint64(max(base, 0)))
}

// NewDirectoryTouch returns the keys for TouchDirectory. guard is that of kv.Touch.
func NewDirectoryTouch(directory uint64, guard kv.Span) kv.Touch {
	return kv.Touch{Key: ClassDirectoryTime.Key(directory), MarkerKey: ClassLateChange.Key(directory), Guard: kv.Guard{Span: guard}}
}

// TouchDirectory adds the write that increases a directory's times, to more than now. revision is a recent
// one of the store.
func TouchDirectory(operation *kv.Operation, touch kv.Touch, now, revision int64) {
	touch.Value = encodeTimeBase(operation, now-revision)
	operation.Touch(touch)
}

// RequireUntouched adds the condition that a directory's times were not written after revision.
func RequireUntouched(operation *kv.Operation, directory uint64, revision int64) {
	operation.RequireNoneNewer(kv.Key(ClassDirectoryTime.Key(directory)), revision)
	operation.RequireNoneNewer(kv.Key(ClassLateChange.Key(directory)), revision)
}

// RequireTouchedBefore adds conditions which imply that no change of a directory's entries has a time of
// timestamp or later. They hold if the base is below timestamp-maxRevision, and no change follows maxRevision.
func RequireTouchedBefore(operation *kv.Operation, directory uint64, timestamp, maxRevision int64) {
	operation.RequireValueBelow(ClassDirectoryTime.Key(directory), encodeTimeBase(operation, timestamp-maxRevision))
	RequireUntouched(operation, directory, maxRevision)
}

// DirectoryTimeVersion is the times of a directory as of a revision.
type DirectoryTimeVersion struct {
	DirectoryTime
	// Revision is that of the latest write, or 0 if the directory has no record.
	Revision int64
	// Base is 0 for explicit times.
	Base int64
}

// GetDirectoryTimeQueries returns the queries for the arguments of DecodeDirectoryTime.
func GetDirectoryTimeQueries(directory uint64) []kv.Query {
	return []kv.Query{kv.Get(ClassDirectoryTime.Key(directory)), kv.Get(ClassLateChange.Key(directory))}
}

// DecodeDirectoryTime decodes a directory's pairs of ClassDirectoryTime, which exists, and of ClassLateChange.
func DecodeDirectoryTime(pair, lateChange kv.Pair) (DirectoryTimeVersion, error) {
	version := DirectoryTimeVersion{Revision: max(pair.ModRevision, lateChange.ModRevision)}
	if len(pair.Value) == 9 && pair.Value[0] == timeBaseTag {
		version.Base = int64(binary.BigEndian.Uint64(pair.Value[1:]))
		version.ModifyTime, version.ChangeTime = version.Base+version.Revision, version.Base+version.Revision
		if version.Base >= 0 && version.ChangeTime >= 0 {
			return version, nil
		}
	}
	d := decoder{data: pair.Value}
	version.ChangeTime = d.readInt()
	version.ModifyTime = version.ChangeTime - d.readInt()
	d.require(version.Base == 0)
	if err := d.finish(); err != nil {
		return DirectoryTimeVersion{}, fmt.Errorf("times of directory %d: %w", GetKeyNumber(pair.Key, 0), err)
	}
	return version, nil
}

// timeLeaseBits are set together in no inode number, children lock or delegation.
const timeLeaseBits = childrenLockBit | delegationBit

// GetTimeLease returns the number that stands for an inode in the ClassLock and ClassRecall keys of the
// lease on a directory's times.
func GetTimeLease(directory uint64) uint64 { return directory | timeLeaseBits }

// ParseTimeLease is the inverse of GetTimeLease.
func ParseTimeLease(number uint64) (directory uint64, isTimeLease bool) {
	return number &^ timeLeaseBits, number&timeLeaseBits == timeLeaseBits
}
