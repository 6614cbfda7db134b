package bench

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// blockSize is the unit of content generation and the largest read or write call.
	blockSize = 1 << 20
	// windowCount is the number of distinct blocks, so the wrong block passes with probability 2^-23.
	windowCount = 1 << 23
)

// errWrongAnswer marks an incorrect result, as opposed to a failed call.
var errWrongAnswer = errors.New("wrong answer")

func newWrongAnswer(path cPath, format string, values ...any) error {
	return fmt.Errorf("%w: %q: %s", errWrongAnswer, path.String(), fmt.Sprintf(format, values...))
}

// requireExistence reclassifies ENOENT for a name that is known to exist.
func requireExistence(err error) error {
	if errors.Is(err, unix.ENOENT) && !errors.Is(err, errWrongAnswer) {
		return fmt.Errorf("%w: %w", errWrongAnswer, err)
	}
	return err
}

// mixKey hashes two values into one with the SplitMix64 finalizer.
func mixKey(first, second uint64) uint64 {
	value := (first*0xd1342543de82ef95 ^ second) + 0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// content defines an unbounded, incompressible byte sequence for each 64-bit key. Each block of a
// sequence is a window into one seeded random pool, so neither writing nor verifying generates or
// copies data. It is safe for concurrent use: pool is immutable.
type content struct {
	pool []byte
	// buffers has idle read buffers of type *[blockSize]byte. Behind one mutex, readers would queue for seconds
	// when the threads outnumber the cores, because each hand-over waits for the kernel's scheduler.
	buffers sync.Pool
}

func newContent(seed uint64) *content {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	pool := make([]byte, windowCount+blockSize)
	_, _ = rand.NewChaCha8(key).Read(pool) // Documented never to fail.
	return &content{pool: pool}
}

// getBytes returns up to length bytes of sequence key at offset, stopping at a block boundary.
func (c *content) getBytes(key uint64, offset, length int64) []byte {
	window := c.pool[mixKey(key, uint64(offset/blockSize))%windowCount:][offset%blockSize : blockSize]
	return window[:min(length, int64(len(window)))]
}

func (c *content) acquireBuffer() []byte {
	if buffer, ok := c.buffers.Get().(*[blockSize]byte); ok {
		return buffer[:]
	}
	return make([]byte, blockSize)
}

func (c *content) releaseBuffer(buffer []byte) { c.buffers.Put((*[blockSize]byte)(buffer)) }

// verifyBytes compares data, read from path at offset, with sequence key.
func (c *content) verifyBytes(path cPath, key uint64, offset int64, data []byte) error {
	for len(data) > 0 {
		expected := c.getBytes(key, offset, int64(len(data)))
		if !bytes.Equal(expected, data[:len(expected)]) {
			index := 0
			for expected[index] == data[index] {
				index++
			}
			return newWrongAnswer(path, "byte at offset %d is %#02x, expected %#02x",
				offset+int64(index), data[index], expected[index])
		}
		data, offset = data[len(expected):], offset+int64(len(expected))
	}
	return nil
}

// copyBytes fills buffer with sequence key from offset.
func (c *content) copyBytes(buffer []byte, key uint64, offset int64) {
	for len(buffer) > 0 {
		count := copy(buffer, c.getBytes(key, offset, int64(len(buffer))))
		buffer, offset = buffer[count:], offset+int64(count)
	}
}

// readExactly fills buffer from a range that is known to be within the file.
func readExactly(input file, buffer []byte, offset int64) error {
	count, err := input.readAt(buffer, offset)
	if err == nil && count != len(buffer) {
		return newWrongAnswer(input.path, "read %d bytes at offset %d, expected %d", count, offset, len(buffer))
	}
	return err
}

// verifyRange reads len(buffer) bytes at offset and compares them with sequence key.
func (c *content) verifyRange(input file, key uint64, offset int64, buffer []byte) error {
	if err := readExactly(input, buffer, offset); err != nil {
		return err
	}
	return c.verifyBytes(input.path, key, offset, buffer)
}

// createFlags open a new file for writing.
const createFlags = unix.O_WRONLY | unix.O_CREAT | unix.O_EXCL

// createFile creates path exclusively with the first size bytes of sequence key.
func (c *content) createFile(path cPath, key uint64, size int64, fsync bool) error {
	return withFile(path, createFlags, func(output file) error { return c.writeSequence(output, key, size, fsync) })
}

// writeSequence writes the first size bytes of sequence key at the file position.
func (c *content) writeSequence(output file, key uint64, size int64, fsync bool) error {
	return c.writeInCalls(output, key, size, blockSize, fsync)
}

// writeInCalls is writeSequence in calls of callBytes, which divides blockSize.
func (c *content) writeInCalls(output file, key uint64, size, callBytes int64, fsync bool) error {
	for offset := int64(0); offset < size; offset += callBytes {
		if err := output.write(c.getBytes(key, offset, min(size-offset, callBytes))); err != nil {
			return err
		}
	}
	if fsync {
		return output.sync()
	}
	return nil
}

// verifyFile checks with open, fstat, read to end of file and close that path holds exactly the
// first size bytes of sequence key.
func (c *content) verifyFile(path cPath, key uint64, size int64) error {
	buffer := c.acquireBuffer()
	defer c.releaseBuffer(buffer)
	return requireExistence(withFile(path, unix.O_RDONLY, func(input file) error {
		if err := verifySize(input, size); err != nil {
			return err
		}
		for offset := int64(0); ; {
			count, err := input.read(buffer[:min(size-offset+1, blockSize)])
			if err != nil {
				return err
			}
			end := offset + int64(count)
			if end > size || (count == 0 && end < size) {
				return newWrongAnswer(path, "read %d bytes, expected %d", end, size)
			}
			if count == 0 {
				return nil
			}
			if err := c.verifyBytes(path, key, offset, buffer[:count]); err != nil {
				return err
			}
			offset = end
		}
	}))
}

func verifySize(input file, expected int64) error {
	size, err := input.getSize()
	if err == nil && size != expected {
		return newWrongAnswer(input.path, "size is %d, expected %d", size, expected)
	}
	return err
}
