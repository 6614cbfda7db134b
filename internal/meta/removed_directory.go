package meta

import (
	"fmt"
	"math"

	"github.com/leasefs/leasefs/internal/kv"
)

// ClassRemovedDirectory has, for each slot, the last attributes of a directory that was removed. Any node may still
// have that open. A later removal that hashes to the slot replaces them, so they need neither pins nor a collector.
const ClassRemovedDirectory Class = "~"

const removedDirectorySlotBits = 16

// GetRemovedDirectoryKey returns the key of the slot of a directory.
func GetRemovedDirectoryKey(number uint64) string {
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	return ClassRemovedDirectory.Key(number * fibonacciMultiplier >> (64 - removedDirectorySlotBits))
}

// PutRemovedDirectory adds the write of the last attributes of directory, whose times include those of its DirectoryTime.
func PutRemovedDirectory(operation *kv.Operation, directory *Inode) {
	var e encoder
	for _, field := range []uint64{directory.Number, uint64(directory.Mode), uint64(directory.UID), uint64(directory.GID)} {
		e.writeUint(field)
	}
	for _, timestamp := range []int64{directory.AccessTime, directory.ModifyTime, directory.ChangeTime} {
		e.writeInt(timestamp)
	}
	operation.Put(GetRemovedDirectoryKey(directory.Number), e)
}

// DecodeRemovedDirectory decodes the pair at GetRemovedDirectoryKey(number). It returns nil unless that has this directory.
func DecodeRemovedDirectory(pair kv.Pair, number uint64) (*Inode, error) {
	d := decoder{data: pair.Value}
	if !pair.Exists() || d.readUint() != number {
		return nil, nil
	}
	directory := &Inode{
		Number: number, Mode: uint32(d.readBounded(math.MaxUint32)), UID: uint32(d.readBounded(math.MaxUint32)), GID: uint32(d.readBounded(math.MaxUint32)),
		AccessTime: d.readInt(), ModifyTime: d.readInt(), ChangeTime: d.readInt(),
	}
	if err := d.finish(); err != nil {
		return nil, fmt.Errorf("removed directory %d: %w", number, err)
	}
	return directory, nil
}
