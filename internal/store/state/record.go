package state

import (
	"encoding/binary"
	"fmt"
	"unsafe"
)

// record is the cached state of one key. It is immutable once it is in a tree.
type record struct {
	key, value                  string
	createRevision, modRevision int64
	version                     int64 // 0 marks a tombstone: the key does not exist
	lease                       int64
	// firstRevision is the lowest revision whose checkpoint may have written this key to Pebble.
	firstRevision int64
	// epoch is the number of checkpoints started before this record was cached. It orders eviction.
	epoch uint32
	// gapKnown means that no key exists between this record and the next one in the tree.
	gapKnown bool
}

const recordOverheadBytes = int(unsafe.Sizeof(record{})) + 24

func (current *record) exists() bool { return current.version != 0 }

func (current *record) estimateSize() int {
	return recordOverheadBytes + len(current.key) + len(current.value)
}

// allocateInline returns a record and a byte array that follows it in the same allocation.
func allocateInline[Array any]() (*record, []byte) {
	allocation := new(struct {
		record
		data Array
	})
	return &allocation.record, unsafe.Slice((*byte)(unsafe.Pointer(&allocation.data)), unsafe.Sizeof(allocation.data))
}

// newRecord copies key and value. Small ones share the record's allocation, which saves a cache miss
// at each access and halves the objects that the garbage collector marks.
func newRecord(key, value string) (created *record) {
	var buffer []byte
	size := len(key) + len(value)
	switch {
	case size <= 48:
		created, buffer = allocateInline[[48]byte]()
	case size <= 112:
		created, buffer = allocateInline[[112]byte]()
	case size <= 144:
		created, buffer = allocateInline[[144]byte]()
	case size <= 176:
		created, buffer = allocateInline[[176]byte]()
	case size <= 240:
		created, buffer = allocateInline[[240]byte]()
	default:
		created, buffer = &record{}, make([]byte, size)
	}
	copy(buffer[copy(buffer, key):], value)
	data := aliasString(buffer)
	created.key, created.value = data[:len(key)], data[len(key):size]
	return created
}

func aliasString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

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
	return append(buffer, current.value...)
}

// decodeDiskRecord returns a record that does not alias its arguments.
func decodeDiskRecord(diskKey, diskValue []byte) (*record, error) {
	var numbers [4]int64
	for index := range numbers {
		number, length := binary.Uvarint(diskValue)
		if length <= 0 {
			return nil, fmt.Errorf("stored value of key %q is truncated", diskKey[1:])
		}
		numbers[index], diskValue = int64(number), diskValue[length:]
	}
	decoded := newRecord(aliasString(diskKey[1:]), aliasString(diskValue))
	decoded.createRevision, decoded.modRevision = numbers[0], numbers[0]+numbers[1]
	decoded.version, decoded.lease = numbers[2], numbers[3]
	return decoded, nil
}
