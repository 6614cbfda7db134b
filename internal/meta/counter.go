package meta

import "encoding/binary"

// MaxIncarnation is the highest incarnation id.
const MaxIncarnation = 1<<(InodeNumberBits-InodeSequenceBits) - 1

// markedFormatVersion is the first format version whose ClassIncarnation and ClassMember values contain a marker byte,
// which has this value. Release 0.3 fences members, takes an id and attaches to the disk before it reads the format
// version. The marker makes its decoders fail before those steps.
const markedFormatVersion = 3

// EncodeCounter returns the value of ClassIncarnation in a volume of formatVersion.
func EncodeCounter(lastIncarnation uint64, formatVersion uint32) []byte {
	if formatVersion < markedFormatVersion {
		return EncodeNumber(lastIncarnation)
	}
	return append(EncodeNumber(lastIncarnation), markedFormatVersion)
}

// DecodeCounter is the inverse of EncodeCounter. The value of an absent key decodes as 0.
func DecodeCounter(value []byte) (uint64, error) {
	if _, length := binary.Uvarint(value); length > 0 && length == len(value)-1 && value[length] == markedFormatVersion {
		value = value[:length]
	}
	return DecodeNumber(value)
}
