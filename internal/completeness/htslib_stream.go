package completeness

import "bytes"

// htslib calls fdatasync in the middle of an output: after a SAM or CRAM header, and after every 512 BGZF blocks of a writer with threads.
// Its requests equal those of a program that has saved a whole file, so only the content tells that more follows.
// https://samtools.github.io/hts-specs/ has the formats.

// StreamFormat is a format that htslib writes. The zero value is any other.
type StreamFormat uint8

const (
	formatSAM StreamFormat = iota + 1
	formatBGZF
	formatCRAM
)

const (
	bgzfStart  = "\x1f\x8b\x08\x04\x00\x00\x00\x00\x00\xff\x06\x00BC\x02\x00"
	bgzfEnd    = bgzfStart + "\x1b\x00\x03\x00\x00\x00\x00\x00\x00\x00\x00\x00"
	cramStart  = "CRAM\x03"
	cram2Start = "CRAM\x02\x01"
	cram2End   = "\x0b\x00\x00\x00\xff\xff\xff\xff\x0f\xe0EOF\x00\x00\x00\x00\x01\x00\x00\x01\x00\x06\x06\x01\x00\x01\x00\x01\x00"
	cramEnd    = "\x0f\x00\x00\x00\xff\xff\xff\xff\x0f\xe0EOF\x00\x00\x00\x00\x01\x00\x05\xbd\xd9\x4f\x00\x01\x00\x06\x06\x01\x00\x01\x00\x01\x00\xee\x63\x01\x4b"
)

// HTSStream follows the sequential writes through one handle. Its fields are exported for WriterState.
type HTSStream struct {
	Format StreamFormat
	// NextOffset is the end of the latest write.
	NextOffset uint64
	// Tail has the last bytes, enough for each end marker. It is unused for SAM.
	Tail [len(cramEnd)]byte
	// IsInLine means that SAM text does not end with a newline, and IsInRecord that its last line is no header line.
	IsInLine, IsInRecord bool
}

func detectFormat(data []byte) StreamFormat {
	switch {
	case bytes.HasPrefix(data, []byte(bgzfStart)):
		return formatBGZF
	case bytes.HasPrefix(data, []byte(cramStart)), bytes.HasPrefix(data, []byte(cram2Start)):
		return formatCRAM
	case len(data) > 3 && data[0] == '@' && data[3] == '\t':
		switch string(data[1:3]) {
		case "HD", "SQ", "RG", "PG", "CO":
			return formatSAM
		}
	}
	return 0
}

// noteWrite looks for a format if isFirst. A write that does not continue the previous one ends the stream.
func (s *HTSStream) noteWrite(offset uint64, data []byte, isFirst, isAppend bool) {
	if s.Format == 0 && isFirst {
		*s = HTSStream{Format: detectFormat(data)}
	} else if offset != s.NextOffset && !isAppend {
		s.Format = 0
	}
	if s.NextOffset = offset + uint64(len(data)); s.Format == 0 || len(data) == 0 {
		return
	} else if s.Format != formatSAM {
		suffix := data[max(len(data)-len(s.Tail), 0):]
		copy(s.Tail[copy(s.Tail[:], s.Tail[len(suffix):]):], suffix)
		return
	}
	if lineStart := bytes.LastIndexByte(data[:len(data)-1], '\n') + 1; lineStart > 0 || !s.IsInLine {
		s.IsInRecord = data[lineStart] != '@'
	}
	s.IsInLine = data[len(data)-1] != '\n'
}

// lacksEnd reports whether the bytes so far are no whole file of their format, or only a header.
func (s *HTSStream) lacksEnd() bool {
	switch s.Format {
	case formatSAM:
		return s.IsInLine || !s.IsInRecord
	case formatBGZF:
		return !bytes.HasSuffix(s.Tail[:], []byte(bgzfEnd))
	case formatCRAM:
		return string(s.Tail[:]) != cramEnd && !bytes.HasSuffix(s.Tail[:], []byte(cram2End))
	}
	return false
}
