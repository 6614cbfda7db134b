package meta

// GetChunkRange returns the indexes of the chunks that length bytes at offset touch.
func GetChunkRange(offset uint64, length int) (first, end uint64) {
	if length == 0 {
		return 0, 0
	}
	return offset / ChunkSize, (offset+uint64(length)-1)/ChunkSize + 1
}

// GetChunkBounds returns the part of the chunk at index that lies between two offsets of the file.
func GetChunkBounds(index, offset, endOffset uint64) (from, to int) {
	start := index * ChunkSize
	return int(max(offset, start) - start), int(min(endOffset-start, ChunkSize))
}
