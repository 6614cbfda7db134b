package wire

import "google.golang.org/protobuf/encoding/protowire"

// fieldReader iterates over the fields of one protobuf message.
type fieldReader struct {
	remaining string
	number    uint64
	integer   int64  // value of a varint field, otherwise 0
	bytes     string // value of a length-delimited field, otherwise empty
	err       error
}

// readNext advances to the next field. It returns false at the end of the message or on an error.
func (reader *fieldReader) readNext() bool {
	if reader.remaining == "" {
		return false
	}
	tag := reader.readVarint()
	reader.number, reader.integer, reader.bytes = tag>>3, 0, ""
	switch protowire.Type(tag & 7) {
	case protowire.VarintType:
		reader.integer = int64(reader.readVarint())
	case protowire.BytesType:
		reader.bytes = reader.readBytes(reader.readVarint())
	case protowire.Fixed32Type:
		reader.readBytes(4)
	case protowire.Fixed64Type:
		reader.readBytes(8)
	default:
		reader.err = errMalformed
	}
	return reader.err == nil
}

func (reader *fieldReader) readVarint() uint64 {
	var value uint64
	for index := range min(len(reader.remaining), 10) {
		octet := reader.remaining[index]
		value |= uint64(octet&0x7f) << (7 * uint(index))
		if octet < 0x80 {
			reader.remaining = reader.remaining[index+1:]
			return value
		}
	}
	reader.err = errMalformed
	return 0
}

func (reader *fieldReader) readBytes(length uint64) string {
	if length > uint64(len(reader.remaining)) {
		reader.err = errMalformed
		return ""
	}
	value := reader.remaining[:length]
	reader.remaining = reader.remaining[length:]
	return value
}
