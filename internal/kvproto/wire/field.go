package wire

import "google.golang.org/protobuf/encoding/protowire"

// FieldReader iterates over the fields of one protobuf message.
type FieldReader struct {
	Remaining string
	Number    uint64
	Integer   int64  // value of a varint field, otherwise 0
	Bytes     string // value of a length-delimited field, otherwise empty
	Err       error
}

// ReadNext advances to the next field. It returns false at the end of the message or on an error.
func (reader *FieldReader) ReadNext() bool {
	if reader.Remaining == "" {
		return false
	}
	// Most fields have a one-byte tag, and a one-byte value or length.
	if data := reader.Remaining; len(data) >= 2 && data[0]|data[1] < 0x80 {
		switch value := int(data[1]); protowire.Type(data[0] & 7) {
		case protowire.VarintType:
			reader.Number, reader.Integer, reader.Bytes, reader.Remaining = uint64(data[0]>>3), int64(value), "", data[2:]
			return true
		case protowire.BytesType:
			if data = data[2:]; value <= len(data) {
				reader.Number, reader.Integer, reader.Bytes, reader.Remaining = uint64(reader.Remaining[0]>>3), 0, data[:value], data[value:]
				return true
			}
		default:
		}
	}
	tag := reader.readVarint()
	reader.Number, reader.Integer, reader.Bytes = tag>>3, 0, ""
	switch protowire.Type(tag & 7) {
	case protowire.VarintType:
		reader.Integer = int64(reader.readVarint())
	case protowire.BytesType:
		reader.Bytes = reader.readBytes(reader.readVarint())
	case protowire.Fixed32Type:
		reader.readBytes(4)
	case protowire.Fixed64Type:
		reader.readBytes(8)
	default:
		reader.Err = errMalformed
	}
	return reader.Err == nil
}

func (reader *FieldReader) readVarint() uint64 {
	var value uint64
	for index := range min(len(reader.Remaining), 10) {
		octet := reader.Remaining[index]
		value |= uint64(octet&0x7f) << (7 * uint(index))
		if octet < 0x80 {
			reader.Remaining = reader.Remaining[index+1:]
			return value
		}
	}
	reader.Err = errMalformed
	return 0
}

func (reader *FieldReader) readBytes(length uint64) string {
	if length > uint64(len(reader.Remaining)) {
		reader.Err = errMalformed
		return ""
	}
	value := reader.Remaining[:length]
	reader.Remaining = reader.Remaining[length:]
	return value
}
