package wire

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// Encoder appends protobuf fields to Buffer. Field numbers must be below 16.
type Encoder struct{ Buffer []byte }

// AppendInteger appends a varint field, unless value is the default 0.
func (encoder *Encoder) AppendInteger(field byte, value int64) {
	if value != 0 {
		encoder.Buffer = binary.AppendUvarint(append(encoder.Buffer, field<<3), uint64(value))
	}
}

// AppendBytes appends a length-delimited field, unless value is empty.
func (encoder *Encoder) AppendBytes(field byte, value string) {
	if value != "" {
		encoder.Buffer = protowire.AppendString(append(encoder.Buffer, field<<3|byte(protowire.BytesType)), value)
	}
}

// BeginMessage starts a nested message and returns the offset to pass to EndMessage.
func (encoder *Encoder) BeginMessage(field byte) int {
	encoder.Buffer = append(encoder.Buffer, field<<3|byte(protowire.BytesType), 0)
	return len(encoder.Buffer)
}

// EndMessage writes the length of the nested message that starts at offset.
func (encoder *Encoder) EndMessage(offset int) {
	length := len(encoder.Buffer) - offset
	if extra := protowire.SizeVarint(uint64(length)) - 1; extra > 0 {
		encoder.Buffer = append(encoder.Buffer, make([]byte, extra)...)
		copy(encoder.Buffer[offset+extra:], encoder.Buffer[offset:])
	}
	binary.PutUvarint(encoder.Buffer[offset-1:], uint64(length))
}

// Header is a ResponseHeader.
type Header struct {
	ClusterID, MemberID, Term uint64
	Revision                  int64
}

// AppendHeader appends the non-zero fields of header as field 1. Protobuf merges repeated
// occurrences of a message field, so each layer appends the fields that it knows.
func (encoder *Encoder) AppendHeader(header Header) {
	offset := encoder.BeginMessage(1)
	encoder.AppendInteger(1, int64(header.ClusterID))
	encoder.AppendInteger(2, int64(header.MemberID))
	encoder.AppendInteger(3, header.Revision)
	encoder.AppendInteger(4, int64(header.Term))
	encoder.EndMessage(offset)
}
