package meta

import (
	"encoding/binary"
	"errors"
	"math"
)

// ErrCorrupt reports a stored record that does not decode.
var ErrCorrupt = errors.New("corrupt record in the key store")

// encoder appends varints and length-prefixed strings.
type encoder []byte

func (e *encoder) writeUint(value uint64)   { *e = binary.AppendUvarint(*e, value) }
func (e *encoder) writeUint32(value uint32) { e.writeUint(uint64(value)) }
func (e *encoder) writeInt(value int64)     { *e = binary.AppendVarint(*e, value) }
func (e *encoder) writeCount(count int)     { e.writeUint(uint64(count)) }

func (e *encoder) writeChecksum(value uint32) { *e = binary.LittleEndian.AppendUint32(*e, value) }

func (e *encoder) writeString(value string) {
	e.writeCount(len(value))
	*e = append(*e, value...)
}

func (e *encoder) writeBool(value bool) {
	if value {
		e.writeUint(1)
	} else {
		e.writeUint(0)
	}
}

// decoder reads what encoder wrote. After the first failure every read returns zero.
type decoder struct {
	data   []byte
	failed bool
	// discardsContent makes reads of strings and lists check them and return nothing.
	discardsContent bool
}

func (d *decoder) require(condition bool) {
	if !condition {
		d.data, d.failed = nil, true
	}
}

func (d *decoder) readBytes(length int) []byte {
	if d.require(length > 0 && length <= len(d.data)); d.failed {
		return nil
	}
	value := d.data[:length]
	d.data = d.data[length:]
	return value
}

func (d *decoder) readUint() uint64 {
	value, length := binary.Uvarint(d.data)
	d.readBytes(length)
	return value
}

func (d *decoder) readInt() int64 {
	value, length := binary.Varint(d.data)
	d.readBytes(length)
	return value
}

func (d *decoder) readBounded(limit uint64) uint64 {
	value := d.readUint()
	if d.require(value <= limit); d.failed {
		return 0
	}
	return value
}

func (d *decoder) readUint32() uint32 { return uint32(d.readBounded(math.MaxUint32)) }
func (d *decoder) readBool() bool     { return d.readBounded(1) == 1 }

// readCount reads the length of a list whose elements take at least one byte each.
func (d *decoder) readCount() int { return int(d.readBounded(uint64(len(d.data)))) }

func (d *decoder) readChecksum() uint32 {
	if value := d.readBytes(4); value != nil {
		return binary.LittleEndian.Uint32(value)
	}
	return 0
}

func (d *decoder) readString() string {
	if length := d.readCount(); length > 0 {
		if value := d.readBytes(length); !d.discardsContent {
			return string(value)
		}
	}
	return ""
}

func (d *decoder) finish() error {
	if d.failed || len(d.data) > 0 {
		return ErrCorrupt
	}
	return nil
}
