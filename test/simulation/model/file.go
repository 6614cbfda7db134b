package model

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// FileKind is the kind of a FileOperation.
type FileKind string

// The operations on the content of a file.
const (
	Read       FileKind = "read"
	GetSize    FileKind = "size"
	SeekData   FileKind = "seek-data"
	SeekHole   FileKind = "seek-hole"
	Write      FileKind = "write"
	Append     FileKind = "append"
	WritePages FileKind = "write-pages"
	Truncate   FileKind = "truncate"
	PunchHole  FileKind = "punch-hole"
	ZeroRange  FileKind = "zero-range"
	Extend     FileKind = "extend"
)

// NoOffset is the Result of a seek that fails with ENXIO.
const NoOffset = ^uint64(0)

// FileOperation has the arguments and results of one call.
type FileOperation struct {
	Interval
	Kind FileKind
	// Process is the node process that made the call.
	Process string
	// Offset is the new size for Truncate. Source is the position of written data in the pool.
	Offset, Length, Source uint64
	// Previous is a write that must take effect first.
	Previous *FileOperation
	// BufferedAt is the time at which a write returned, or 0.
	BufferedAt int64

	Result uint64
	Data   []byte

	index  int
	budget *budget
	// localWrites may be in the buffer of the node during this call.
	localWrites []*FileOperation
}

func (o *FileOperation) String() string {
	return fmt.Sprintf("%v %s %s offset=%d length=%d source=%d buffered=%d result=%d data=%v",
		o.Interval, o.Process, o.Kind, o.Offset, o.Length, o.Source, o.BufferedAt, int64(o.Result), describeData(o.Offset, o.Data))
}

// IsMutation reports whether the operation changes the file.
func (o *FileOperation) IsMutation() bool {
	return o.Kind != Read && o.Kind != GetSize && o.Kind != SeekData && o.Kind != SeekHole
}

func (o *FileOperation) isBuffered() bool {
	return o.Kind == Write || o.Kind == Append || o.Kind == WritePages
}

// CheckFile returns an error unless operations are a possible history of a new, empty file.
func CheckFile(operations []*FileOperation) error {
	shared := &budget{}
	for index, o := range operations {
		o.index, o.budget, o.localWrites = index, shared, nil
		for _, other := range operations {
			if other != o && other.isBuffered() && other.Process == o.Process && other.Call < o.Return && o.Call < other.Return {
				o.localWrites = append(o.localWrites, other)
			}
		}
	}
	return checkLinearizable(file{applied: make([]bool, len(operations))}, operations, shared)
}

// file is the published content, and which operations have taken effect on it. It is immutable.
type file struct {
	content
	applied []bool
}

func (f file) isEqual(other file) bool {
	return f.size == other.size && slices.Equal(f.extents, other.extents) && slices.Equal(f.applied, other.applied)
}

func (f file) computeHash() uint64 {
	hash := mixFlags(mixHash(1, f.size), f.applied)
	for _, e := range f.extents {
		hash = mixHash(hash, e.start, e.end, e.source)
	}
	return hash
}

func (o *FileOperation) isQuery() bool { return !o.IsMutation() }

func (o *FileOperation) getExpectedOrder() (time int64, process string) {
	time, _ = o.Interval.getExpectedOrder()
	return cmp.Or(o.BufferedAt, time), o.Process
}

func (o *FileOperation) step(f file) (file, bool) {
	if !o.IsMutation() {
		return f, o.isExplainedBy(f, map[uint64]bool{})
	} else if !o.isReady(f) {
		return f, false
	}
	return o.apply(f), true
}

func (o *FileOperation) isReady(f file) bool {
	return (o.Previous == nil || f.applied[o.Previous.index]) && !o.missesLocalWrite(f)
}

// missesLocalWrite reports whether f lacks a write of the node that returned before the call began, and was not lost.
func (o *FileOperation) missesLocalWrite(f file) bool {
	return slices.ContainsFunc(o.localWrites, func(write *FileOperation) bool {
		return !f.applied[write.index] && !write.IsUnknown && write.BufferedAt != 0 && write.BufferedAt < o.Call
	})
}

func (o *FileOperation) apply(f file) file {
	next := file{f.content, slices.Clone(f.applied)}
	next.applied[o.index] = true
	switch o.Kind {
	case Write:
		next.content = f.write(o.Offset, o.Length, o.Source)
	case Append:
		next.content = f.write(f.size, o.Length, o.Source)
	case WritePages:
		next.content = f.write(o.Offset, f.clampLength(o.Offset, o.Length), o.Source)
	case Truncate:
		next.content = f.truncate(o.Offset)
	case PunchHole, ZeroRange:
		next.content = f.zeroRange(o.Offset, o.Offset+o.Length)
	}
	if o.Kind == ZeroRange || o.Kind == Extend {
		next.size = max(f.size, o.Offset+o.Length)
	}
	return next
}

// isExplainedBy reports whether the result matches f after some sequence of the node's own writes.
func (o *FileOperation) isExplainedBy(f file, visitedHashes map[uint64]bool) bool {
	if !o.missesLocalWrite(f) && o.matches(f.content) {
		return true
	}
	return slices.ContainsFunc(o.localWrites, func(write *FileOperation) bool {
		if f.applied[write.index] || !write.isReady(f) || !o.budget.spend(1) {
			return false
		}
		next := write.apply(f)
		if o.Kind == Read || o.Kind == GetSize { // Orders that differ only outside the range are equivalent.
			next.content = next.zeroRange(0, o.Offset).zeroRange(o.Offset+o.Length, math.MaxUint64)
		}
		hash := next.computeHash()
		wasVisited := visitedHashes[hash]
		visitedHashes[hash] = true
		return !wasVisited && o.isExplainedBy(next, visitedHashes)
	})
}

// matches allows a seek to report zeros as data, but never data as a hole.
func (o *FileOperation) matches(c content) bool {
	switch {
	case o.Kind == Read:
		return uint64(len(o.Data)) == c.clampLength(o.Offset, o.Length) && c.matches(o.Offset, o.Data)
	case o.Kind == GetSize:
		return o.Result == c.size
	case o.Result == NoOffset:
		return o.Offset >= c.size || (o.Kind == SeekData && !c.hasData(o.Offset, c.size))
	case o.Offset >= c.size || o.Result < o.Offset || o.Result > c.size:
		return false
	case o.Kind == SeekData:
		return o.Result < c.size && !c.hasData(o.Offset, o.Result)
	default:
		return !c.hasData(o.Result, o.Result+1)
	}
}
