package bench

import (
	"encoding/binary"
)

// recordHeaderSize covers the writer index and the sequence number, each a little-endian uint64.
// The rest of a record is the content sequence of those two values.
const recordHeaderSize = 16

func (c *content) formatRecord(record []byte, writer int, sequence uint64) {
	binary.LittleEndian.PutUint64(record, uint64(writer))
	binary.LittleEndian.PutUint64(record[8:], sequence)
	payload := record[recordHeaderSize:]
	copy(payload, c.getBytes(mixKey(uint64(writer), sequence), 0, int64(len(payload))))
}

// sequenceRange is an inclusive range of sequence numbers or versions.
type sequenceRange struct {
	low, high uint64
}

// logReader verifies that a log holds whole records, each once and in its writer's order.
type logReader struct {
	content    *content
	recordSize int
	// next holds the acceptable sequence numbers of each writer's next record. A range has more
	// than one value only before the first record that follows a truncation.
	next    []sequenceRange
	buffer  []byte
	pending int // The length of the incomplete record at the start of buffer.
}

func newLogReader(generator *content, recordSize, writerCount int) *logReader {
	return &logReader{
		content: generator, recordSize: recordSize,
		next: make([]sequenceRange, writerCount), buffer: make([]byte, blockSize),
	}
}

// readToEnd verifies the records from the file position to the end, and returns the bytes read.
func (l *logReader) readToEnd(input file, noteProgress func()) (int64, error) {
	for total := int64(0); ; noteProgress() {
		count, err := input.read(l.buffer[l.pending:])
		if err != nil || count == 0 {
			return total, err
		}
		total += int64(count)
		data := l.buffer[:l.pending+count]
		for ; len(data) >= l.recordSize; data = data[l.recordSize:] {
			if err := l.verifyRecord(input.path, data[:l.recordSize]); err != nil {
				return total, err
			}
		}
		l.pending = copy(l.buffer, data)
	}
}

func (l *logReader) verifyRecord(path cPath, record []byte) error {
	writer, sequence := binary.LittleEndian.Uint64(record), binary.LittleEndian.Uint64(record[8:])
	if writer >= uint64(len(l.next)) {
		return newWrongAnswer(path, "record names writer %d, expected less than %d", writer, len(l.next))
	}
	if expected := l.next[writer]; sequence < expected.low || sequence > expected.high {
		return newWrongAnswer(path, "writer %d has record %d, expected %d to %d", writer, sequence, expected.low, expected.high)
	}
	l.next[writer] = sequenceRange{sequence + 1, sequence + 1}
	return l.content.verifyBytes(path, mixKey(writer, sequence), 0, record[recordHeaderSize:])
}

// verifyCounts checks that the first counts[writer] records of each writer have been read.
func (l *logReader) verifyCounts(path cPath, counts []uint64) error {
	for writer, count := range counts {
		if next := l.next[writer].high; next < count {
			return newWrongAnswer(path, "log ends before record %d of writer %d, expected %d records", next, writer, count)
		}
	}
	return nil
}

// verifyComplete checks that a file without writers ended at a record boundary.
func (l *logReader) verifyComplete(path cPath) error {
	if l.pending != 0 {
		return newWrongAnswer(path, "log ends with %d bytes of a record of %d bytes", l.pending, l.recordSize)
	}
	return nil
}
