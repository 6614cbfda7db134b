package model

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
)

// PoolSize is the length of the byte sequence that all written data is cut from.
const PoolSize = 8 << 20

// getPool returns random bytes, none of which is zero.
var getPool = sync.OnceValue(func() []byte {
	pool := make([]byte, PoolSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(pool)
	return bytes.ReplaceAll(pool, []byte{0}, []byte{1})
})

// GetData returns length bytes of the pool from source on. The caller must not change them.
func GetData(source, length uint64) []byte { return getPool()[source : source+length : source+length] }

// extent is the bytes of a file from start up to end, which equal the pool from source on.
type extent struct{ start, end, source uint64 }

// content is an immutable sparse file. Its extents are sorted.
type content struct {
	size    uint64
	extents []extent
}

func (c content) String() string {
	return fmt.Sprintf("size=%d extents(start end source)=%v", c.size, c.extents)
}

func (c content) zeroRange(start, end uint64) content {
	remaining := make([]extent, 0, len(c.extents)+2)
	for _, e := range c.extents {
		if e.start < start {
			remaining = append(remaining, extent{e.start, min(e.end, start), e.source})
		}
		if from := max(e.start, end); from < e.end {
			remaining = append(remaining, extent{from, e.end, e.source + from - e.start})
		}
	}
	return content{c.size, remaining}
}

func (c content) write(offset, length, source uint64) content {
	if length == 0 {
		return c
	}
	extents := append(c.zeroRange(offset, offset+length).extents, extent{offset, offset + length, source})
	slices.SortFunc(extents, func(x, y extent) int { return cmp.Compare(x.start, y.start) })
	return content{max(c.size, offset+length), extents}
}

func (c content) truncate(size uint64) content {
	return content{size, c.zeroRange(size, math.MaxUint64).extents}
}

func (c content) clampLength(offset, length uint64) uint64 {
	return min(length, c.size-min(offset, c.size))
}

func (c content) hasData(start, end uint64) bool {
	return slices.ContainsFunc(c.extents, func(e extent) bool { return max(e.start, start) < min(e.end, end) })
}

func (c content) matches(offset uint64, data []byte) bool {
	isZero := func(data []byte) bool { return bytes.Count(data, []byte{0}) == len(data) }
	position, end := offset, offset+uint64(len(data))
	for _, e := range c.extents {
		if from, to := max(e.start, offset), min(e.end, end); from < to {
			if !isZero(data[position-offset:from-offset]) || !bytes.Equal(data[from-offset:to-offset], GetData(e.source+from-e.start, to-from)) {
				return false
			}
			position = to
		}
	}
	return isZero(data[position-offset:])
}

// describeData returns the extents of the pool that data, read at offset, consists of.
func describeData(offset uint64, data []byte) (extents []extent) {
	for position := 0; position < len(data) && len(extents) < 32; {
		if data[position] == 0 {
			position++
			continue
		}
		source, length := bytes.Index(getPool(), data[position:min(position+6, len(data))]), 1
		for source >= 0 && position+length < len(data) && source+length < PoolSize && getPool()[source+length] == data[position+length] {
			length++
		}
		extents = append(extents, extent{offset + uint64(position), offset + uint64(position+length), uint64(max(source, 0))})
		position += length
	}
	return extents
}
