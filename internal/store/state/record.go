package state

import (
	"encoding/binary"
	"fmt"
	"unsafe"

	"github.com/leasefs/leasefs/internal/kvproto/wire"
)

// record is the cached state of one key. It is immutable once it is in a tree.
//
// The key and the value follow it in the same allocation, which saves a cache miss at each access. It
// has no pointers, so the garbage collector does not read it.
type record struct {
	createRevision, modRevision int64
	version                     int64 // 0 marks a tombstone: the key does not exist
	lease                       int64
	// firstRevision is the lowest revision whose checkpoint may have written this key to Pebble.
	firstRevision int64
	// epoch is the number of checkpoints started before this record was cached. It orders eviction.
	epoch                  uint32
	keyLength, valueLength uint32
	// gapKnown means that no key exists between this record and the next one in the tree.
	gapKnown bool
}

const (
	recordHeaderBytes = int(unsafe.Sizeof(record{}))
	// recordOverheadBytes adds a share of a leaf, and the rounding to a size class.
	recordOverheadBytes = recordHeaderBytes + 48
)

func (current *record) exists() bool { return current.version != 0 }

// coversKey reports whether this record, which is the floor of key, tells the state of key.
func (current *record) coversKey(key string) bool { return current.gapKnown || current.getKey() == key }

func (current *record) estimateSize() int {
	return recordOverheadBytes + int(current.keyLength+current.valueLength)
}

func (current *record) getKey() string {
	if current.keyLength == 0 {
		return ""
	}
	return unsafe.String((*byte)(unsafe.Add(unsafe.Pointer(current), recordHeaderBytes)), current.keyLength)
}

func (current *record) getValue() string {
	if current.valueLength == 0 {
		return ""
	}
	return unsafe.String((*byte)(unsafe.Add(unsafe.Pointer(current), recordHeaderBytes+int(current.keyLength))), current.valueLength)
}

// newRecord copies key and value.
func newRecord(key, value string) *record {
	words := make([]uint64, (recordHeaderBytes+len(key)+len(value)+7)/8)
	created := (*record)(unsafe.Pointer(&words[0]))
	created.keyLength, created.valueLength = uint32(len(key)), uint32(len(value))
	data := unsafe.Slice((*byte)(unsafe.Pointer(created)), 8*len(words))[recordHeaderBytes:]
	copy(data[copy(data, key):], value)
	return created
}

func (current *record) cloneRecord() *record {
	clone := newRecord(current.getKey(), current.getValue())
	*clone = *current
	return clone
}

// Pebble holds the metadata under metadataKey, and each client key behind dataPrefix.
const (
	metadataKey = "\x00metadata"
	dataPrefix  = 1
)

func appendDiskKey(buffer []byte, key string) []byte {
	return append(append(buffer, dataPrefix), key...)
}

func appendDiskValue(buffer []byte, current *record) []byte {
	for _, number := range [...]int64{current.createRevision, current.modRevision - current.createRevision, current.version, current.lease} {
		buffer = binary.AppendUvarint(buffer, uint64(number))
	}
	return append(buffer, current.getValue()...)
}

// splitDiskValue is the inverse of appendDiskValue.
func splitDiskValue(diskKey, diskValue []byte) (numbers [4]int64, value []byte, _ error) {
	for index := range numbers {
		number, length := binary.Uvarint(diskValue)
		if length <= 0 {
			return numbers, nil, fmt.Errorf("stored value of key %q is truncated", diskKey[1:])
		}
		numbers[index], diskValue = int64(number), diskValue[length:]
	}
	return numbers, diskValue, nil
}

// decodeDiskRecord returns a record that does not alias its arguments.
func decodeDiskRecord(diskKey, diskValue []byte) (*record, error) {
	numbers, value, err := splitDiskValue(diskKey, diskValue)
	if err != nil {
		return nil, err
	}
	decoded := newRecord(wire.ViewAsString(diskKey[1:]), wire.ViewAsString(value))
	decoded.createRevision, decoded.modRevision = numbers[0], numbers[0]+numbers[1]
	decoded.version, decoded.lease = numbers[2], numbers[3]
	return decoded, nil
}
