package sqlitewal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"sync/atomic"
)

// Before 3.50.2, a transaction that rolls back to a savepoint can commit frames without salts and checksums. Only the index
// shows that they are committed: a rebuild stops at the first, and so discards all later transactions too.

const (
	logHeaderBytes = 32

	indexHeaderBytes                                    = 48
	pageSizeOffset, frameCountOffset, headerSaltsOffset = 14, 16, 32

	// A segment of the index has the page numbers of its frames, and then a hash table of their positions, counted from 1.
	// In the first segment, the headers replace the first page numbers.
	segmentBytes, segmentFrameCount, firstSegmentOmittedCount = 32 << 10, 4096, 34
	hashSlotCount, hashMultiplier                             = 8192, 383
)

// indexHeader identifies the set of committed frames.
type indexHeader [indexHeaderBytes]byte

// IndexCheck remembers the header of an index that must be kept, which saves a second scan of its log.
type IndexCheck struct{ keptHeader atomic.Pointer[indexHeader] }

// InvalidateUnlessNeeded calls InvalidateIndex for the first page of the index name, unless the rebuild would discard commits.
func (c *IndexCheck) InvalidateUnlessNeeded(name string, firstPage []byte, index io.ReaderAt, openLog func(name string) (io.ReaderAt, error)) error {
	if len(firstPage) < 2*indexHeaderBytes || !isIndexHeader(firstPage) || firstPage[initializedFlagOffset] == 0 {
		return nil
	}
	header := indexHeader(firstPage)
	if kept := c.keptHeader.Load(); kept != nil && *kept == header {
		return nil
	}
	isNeeded := false
	log, err := openLog(strings.TrimSuffix(name, indexSuffix) + logSuffix)
	if err == nil {
		isNeeded, err = wouldRebuildLoseFrames(header, index, log)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("compare the SQLite index %q with its log: %w", name, err)
	} else if isNeeded {
		c.keptHeader.Store(&header)
	} else {
		InvalidateIndex(firstPage)
	}
	return nil
}

// wouldRebuildLoseFrames reports whether index locates every frame that header announces, and one of those has no checksum.
// It reads both files in ascending order.
func wouldRebuildLoseFrames(header indexHeader, index, log io.ReaderAt) (bool, error) {
	pageBytes := int64(binary.NativeEndian.Uint16(header[pageSizeOffset:]))
	if pageBytes == 1 {
		pageBytes = 64 << 10
	}
	segment, hasUnsaltedFrame := make([]byte, segmentBytes), false
	var frameHeader [frameHeaderBytes]byte
	for frame := range int64(binary.NativeEndian.Uint32(header[frameCountOffset:])) {
		segmentIndex, entryIndex := (frame+firstSegmentOmittedCount)/segmentFrameCount, (frame+firstSegmentOmittedCount)%segmentFrameCount
		position := entryIndex + 1
		if segmentIndex == 0 {
			position -= firstSegmentOmittedCount
		}
		_, err := log.ReadAt(frameHeader[:], logHeaderBytes+frame*(frameHeaderBytes+pageBytes))
		if err == nil && position == 1 {
			_, err = index.ReadAt(segment, segmentIndex*segmentBytes)
		}
		if errors.Is(err, io.EOF) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		page, salts := binary.BigEndian.Uint32(frameHeader[:]), binary.BigEndian.Uint64(frameHeader[saltOffset:])
		if (salts != 0 && salts != binary.BigEndian.Uint64(header[headerSaltsOffset:])) ||
			page != binary.NativeEndian.Uint32(segment[4*entryIndex:]) || !hasHashEntry(segment, page, uint16(position)) {
			return false, nil
		}
		hasUnsaltedFrame = hasUnsaltedFrame || salts == 0
	}
	return hasUnsaltedFrame, nil
}

// hasHashEntry reports whether SQLite's linear probing for page reaches position.
func hasHashEntry(segment []byte, page uint32, position uint16) bool {
	for probe := range uint32(hashSlotCount) {
		slot := (page*hashMultiplier + probe) % hashSlotCount
		if entry := binary.NativeEndian.Uint16(segment[4*segmentFrameCount+2*slot:]); entry == position || entry == 0 {
			return entry == position
		}
	}
	return false
}
