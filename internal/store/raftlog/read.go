package raftlog

import (
	"errors"
	"fmt"
	"os"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/aligned"
)

// readPieceSize is the most that an append finds ahead of it in the disk's queue.
const readPieceSize = 256 << 10

// ReadEntries returns the consecutive entries from index on that one segment holds. An entry that a later one has
// replaced is still in its segment, so isCommitted must tell them apart. It may run beside Append.
func (log *Log) ReadEntries(index uint64, isCommitted func(index, term uint64) bool) ([]*raftpb.Entry, error) {
	for _, number := range log.listSegmentsFrom(index) {
		data, err := readWithoutCache(log.formatPath(number))
		if err != nil {
			return nil, err
		}
		var entries []*raftpb.Entry
		for decoded, length := decodeFrame(data, number, index); length > 0; decoded, length = decodeFrame(data, number, index) {
			for _, entry := range decoded.entries {
				if entry.GetIndex() == index+uint64(len(entries)) && isCommitted(entry.GetIndex(), entry.GetTerm()) {
					entries = append(entries, entry)
				}
			}
			data = data[length:]
		}
		if len(entries) > 0 {
			return entries, nil
		}
	}
	return nil, fmt.Errorf("no segment of the log in %q has entry %d", log.directory, index)
}

// CountBytesFrom returns the size of the segments that Release(index) keeps, to within one segment.
func (log *Log) CountBytesFrom(index uint64) uint64 {
	return uint64(len(log.listSegmentsFrom(index))-1) * segmentSize
}

// GetReleasedIndex returns the index from which the log is known to have all entries.
func (log *Log) GetReleasedIndex() uint64 {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return log.releasedIndex
}

// listSegmentsFrom returns the numbers of the full segments with an entry at or after index, and of the current one.
func (log *Log) listSegmentsFrom(index uint64) (numbers []uint64) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	for _, candidate := range log.full {
		if candidate.maxIndex >= index {
			numbers = append(numbers, candidate.number)
		}
	}
	return append(numbers, log.current.number)
}

// readWithoutCache uses O_DIRECT as Append does, because the page cache is not coherent with a concurrent direct write.
func readWithoutCache(path string) ([]byte, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	var data []byte
	if err == nil {
		data = aligned.Allocate(int(info.Size())&^(blockSize-1), blockSize)
	}
	for offset := 0; offset < len(data) && err == nil; offset += readPieceSize {
		_, err = file.ReadAt(data[offset:min(offset+readPieceSize, len(data))], int64(offset))
	}
	return data, errors.Join(err, file.Close())
}
