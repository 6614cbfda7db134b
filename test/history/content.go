package history

import (
	"encoding/binary"
	"fmt"
	"strings"
)

// WordSize is the granularity of file content. Every offset and length is a multiple of it.
//
// Each word names the write that produced it by that write's unique stamp, so any byte range can
// be attributed without a copy of the data.
const WordSize = 8

// The stamps that no write uses.
const (
	// HoleStamp stands for zero bytes.
	HoleStamp = 0
	// FragmentStamp stands for trailing bytes that do not fill a word.
	FragmentStamp = ^uint64(0)
)

// Run is a range of content that one write produced.
type Run struct {
	Stamp  uint64 `json:"stamp"`
	Length int64  `json:"length"`
}

// Encoding maps a file offset to the mask that is XORed into the word at that offset.
type Encoding func(offset int64) uint64

// Positional is the Encoding under which data at a wrong offset decodes to unknown stamps.
func Positional(offset int64) uint64 { return mixBits(uint64(offset)) | 1<<63 }

// Relocatable is the Encoding for appends, whose offset the writer does not know.
func Relocatable(int64) uint64 { return 1 << 63 }

// Encode returns the bytes of a write of length bytes at offset.
func (e Encoding) Encode(stamp uint64, offset, length int64) []byte {
	data := make([]byte, length)
	for index := int64(0); index < length; index += WordSize {
		binary.LittleEndian.PutUint64(data[index:], stamp^e(offset+index))
	}
	return data
}

// Decode attributes the bytes that were read at offset.
func (e Encoding) Decode(data []byte, offset int64) []Run {
	var runs []Run
	for ; len(data) >= WordSize; data, offset = data[WordSize:], offset+WordSize {
		stamp := binary.LittleEndian.Uint64(data)
		if stamp != HoleStamp {
			stamp ^= e(offset)
		}
		runs = AppendRun(runs, Run{stamp, WordSize})
	}
	return AppendRun(runs, Run{FragmentStamp, int64(len(data))})
}

// AppendRun appends run to runs, keeping the list free of empty runs and of equal neighbors.
func AppendRun(runs []Run, run Run) []Run {
	if run.Length <= 0 {
		return runs
	}
	if last := len(runs) - 1; last >= 0 && runs[last].Stamp == run.Stamp {
		runs[last].Length += run.Length
		return runs
	}
	return append(runs, run)
}

// SumLengths returns the number of bytes in runs.
func SumLengths(runs []Run) int64 {
	var total int64
	for _, run := range runs {
		total += run.Length
	}
	return total
}

// SliceRuns returns a copy of the part of runs that a read of length bytes at offset returns.
func SliceRuns(runs []Run, offset, length int64) []Run {
	var result []Run
	var start int64
	for _, run := range runs {
		result = AppendRun(result, Run{run.Stamp, min(start+run.Length, offset+length) - max(start, offset)})
		start += run.Length
	}
	return result
}

// FormatRuns formats the first runs of a list as stamp*length.
func FormatRuns(runs []Run) string {
	const limit = 12
	var parts []string
	for _, run := range runs[:min(len(runs), limit)] {
		parts = append(parts, fmt.Sprintf("%#x*%d", run.Stamp, run.Length))
	}
	if len(runs) > limit {
		parts = append(parts, fmt.Sprintf("and %d more", len(runs)-limit))
	}
	return "[" + strings.Join(parts, " ") + "]"
}

// mixBits is the SplitMix64 output function.
func mixBits(value uint64) uint64 {
	value += 0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
