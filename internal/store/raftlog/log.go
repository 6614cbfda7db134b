// Package raftlog stores Raft entries and hard state durably.
//
// Each append is one O_DIRECT|O_DSYNC write into a segment file whose blocks were written before,
// so it needs no file system journal commit. Released segments are renamed and reused.
package raftlog

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/aligned"
	"github.com/leasefs/leasefs/internal/store/durable"
)

const (
	segmentSize      = 8 << 20
	segmentSuffix    = ".log"
	maxSpareSegments = 48
	// maxRemovalCount bounds the deletions for each new segment, for which Append may be waiting.
	maxRemovalCount = 16
	// demandHistoryLength is the number of calls of Release after which the spare segments of a peak are deleted.
	demandHistoryLength = 16
	// zeroFillSize is small enough that filling a segment does not delay concurrent appends.
	zeroFillSize = 128 << 10
	// zeroFillPause follows each of those writes while the fill is ahead of the appends. Replicas switch segments together.
	zeroFillPause = 5 * time.Millisecond
	writeFlags    = os.O_WRONLY | unix.O_DIRECT | unix.O_DSYNC
)

type segment struct {
	number, maxIndex uint64
}

type preparedSegment struct {
	file *os.File
	err  error
}

// Log is a sequence of frames in numbered segments. One goroutine calls Append; Release and ReadEntries
// may run concurrently. A background goroutine prepares the next segment. Segments are reused or deleted
// oldest first, so the files on disk always hold consecutive frames.
type Log struct {
	directory   string
	file        *os.File
	current     segment
	offset      int
	frameNumber uint64
	buffer      []byte
	next        chan preparedSegment
	// neededBytes of the next segment are filled without a pause.
	neededBytes atomic.Int64

	// mutex also guards current.number against ReadEntries.
	mutex         sync.Mutex
	full          []segment
	releasedIndex uint64
	// demand counts the segments filled since the last Release, and between the earlier ones.
	demand [demandHistoryLength]int
}

// Contents is what a log held when it was opened.
type Contents struct {
	HardState HardState
	Entries   []*raftpb.Entry
}

// Open opens or creates the log in directory and returns its entries from firstIndex on.
func Open(directory string, firstIndex uint64) (*Log, Contents, error) {
	log := &Log{directory: directory, current: segment{number: 1}, next: make(chan preparedSegment, 1), releasedIndex: firstIndex}
	var contents Contents
	if err := errors.Join(os.MkdirAll(directory, 0o700), durable.SyncDirectory(filepath.Dir(directory))); err != nil {
		return nil, contents, err
	}
	files, err := os.ReadDir(directory)
	if err != nil {
		return nil, contents, err
	}
	var numbers []uint64
	for _, file := range files {
		if number, err := strconv.ParseUint(strings.TrimSuffix(file.Name(), segmentSuffix), 16, 64); err == nil {
			numbers = append(numbers, number)
		}
	}
	obsoleteCount, err := log.countObsoleteSegments(numbers, firstIndex)
	if err != nil {
		return nil, contents, err
	}
	for position, number := range numbers {
		if position < obsoleteCount {
			log.full = append(log.full, segment{number: number})
		} else if err := log.replaySegment(number, firstIndex, &contents); err != nil {
			return nil, contents, err
		}
	}
	log.demand[0] = len(log.full)
	log.neededBytes.Store(segmentSize)
	if log.file, err = log.prepareSegment(log.current.number); err != nil {
		return nil, contents, err
	}
	log.startPreparation()
	return log, contents, nil
}

func (log *Log) formatPath(number uint64) string {
	return filepath.Join(log.directory, fmt.Sprintf("%016x%s", number, segmentSuffix))
}

// countObsoleteSegments returns how many of numbers precede the last segment that starts with an entry at or below firstIndex. That
// entry replaces all of theirs from firstIndex on. They can take gigabytes while another replica is down.
func (log *Log) countObsoleteSegments(numbers []uint64, firstIndex uint64) (int, error) {
	for position, number := range slices.Backward(numbers) {
		data, err := os.ReadFile(log.formatPath(number))
		if err != nil {
			return 0, err
		}
		if first, _ := decodeFrame(data, number, firstIndex); len(first.entries) > 0 && first.entries[0].GetIndex() <= firstIndex {
			return position, nil
		}
	}
	return 0, nil
}

// replaySegment adds the frames of a segment to contents. An invalid frame is a torn write if no
// valid frame follows it, and corruption otherwise.
func (log *Log) replaySegment(number, firstIndex uint64, contents *Contents) error {
	data, err := os.ReadFile(log.formatPath(number))
	if err != nil {
		return err
	}
	for offset := 0; offset < len(data); {
		decoded, length := decodeFrame(data[offset:], number, firstIndex)
		if length == 0 {
			offset += blockSize
			continue
		}
		if log.frameNumber == 0 && offset != 0 || log.frameNumber != 0 && decoded.number != log.frameNumber+1 {
			return fmt.Errorf("log segment %q is corrupt before offset %d; empty the data directory to copy the state from the other replicas", log.formatPath(number), offset)
		}
		if log.current.number != number {
			if log.frameNumber != 0 {
				log.full = append(log.full, log.current)
			}
			log.current = segment{number: number}
		}
		offset += length
		log.offset, log.frameNumber, contents.HardState = offset, decoded.number, decoded.hardState
		for _, entry := range decoded.entries {
			log.current.maxIndex = max(log.current.maxIndex, entry.GetIndex())
			for count := len(contents.Entries); count > 0 && contents.Entries[count-1].GetIndex() >= entry.GetIndex(); count-- {
				contents.Entries = contents.Entries[:count-1]
			}
			if entry.GetIndex() >= firstIndex {
				contents.Entries = append(contents.Entries, entry)
			}
		}
	}
	return nil
}

// Append durably writes hardState and entries. An entry replaces all entries from its index on.
func (log *Log) Append(hardState HardState, entries []*raftpb.Entry) error {
	appended := frame{number: log.frameNumber + 1, hardState: hardState, entries: entries}
	length := roundUpToBlock(appended.computeLength())
	if log.offset > 0 && log.offset+length > segmentSize {
		if err := log.switchSegment(); err != nil {
			return err
		}
	}
	if len(log.buffer) < length {
		log.buffer = aligned.Allocate(2*length, blockSize)
	}
	appended.segmentNumber = log.current.number
	appended.encodeInto(log.buffer[:length])
	if _, err := log.file.WriteAt(log.buffer[:length], int64(log.offset)); err != nil {
		return err
	}
	log.offset, log.frameNumber = log.offset+length, appended.number
	log.neededBytes.Store(int64(log.offset) * 3 / 2)
	if len(entries) > 0 {
		log.current.maxIndex = max(log.current.maxIndex, entries[len(entries)-1].GetIndex())
	}
	return nil
}

// GetFrameNumber returns the number of appends since the log was created.
func (log *Log) GetFrameNumber() uint64 { return log.frameNumber }

func (log *Log) takePreparedSegment() preparedSegment {
	log.neededBytes.Store(segmentSize)
	return <-log.next
}

func (log *Log) switchSegment() error {
	prepared := log.takePreparedSegment()
	if errors.Is(prepared.err, errZeroFill) { // Its cause, such as a full disk, may have ended since.
		prepared.file, prepared.err = log.prepareSegment(log.current.number + 1)
	}
	if prepared.err != nil {
		log.next <- prepared
		return prepared.err
	}
	log.mutex.Lock()
	log.full = append(log.full, log.current)
	log.current = segment{number: log.current.number + 1}
	log.demand[0]++
	log.mutex.Unlock()
	err := log.file.Close()
	log.file, log.offset = prepared.file, 0
	log.startPreparation()
	return err
}

func (log *Log) startPreparation() {
	number := log.current.number + 1
	log.neededBytes.Store(0)
	go func() {
		file, err := log.prepareSegment(number)
		log.next <- preparedSegment{file, err}
	}()
}

// takeReleased removes the oldest segment from the log if more than keepCount are released. The
// newest full segment stays, because the current one may not have a frame yet.
func (log *Log) takeReleased(keepCount int) (path string, found bool) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if len(log.full) <= keepCount+1 {
		return "", false
	}
	for _, candidate := range log.full[:keepCount+1] {
		if candidate.maxIndex >= log.releasedIndex {
			return "", false
		}
	}
	path, log.full = log.formatPath(log.full[0].number), log.full[1:]
	return path, true
}

// errZeroFill marks the only failure of prepareSegment that leaves no segment half removed or renamed, and so allows a retry.
var errZeroFill = errors.New("fill a new segment with zeros")

// prepareSegment opens segment number, after creating it from a released segment or from zeros.
func (log *Log) prepareSegment(number uint64) (*os.File, error) {
	path := log.formatPath(number)
	if file, err := os.OpenFile(path, writeFlags, 0); !errors.Is(err, os.ErrNotExist) {
		return file, err
	}
	log.mutex.Lock()
	spareCount := min(slices.Max(log.demand[:])+1, maxSpareSegments)
	log.mutex.Unlock()
	for range maxRemovalCount {
		excess, found := log.takeReleased(spareCount)
		if !found {
			break
		}
		if err := errors.Join(os.Remove(excess), durable.SyncDirectory(log.directory)); err != nil {
			return nil, err
		}
	}
	source, found := log.takeReleased(0)
	if !found {
		source = filepath.Join(log.directory, "zero-filled.tmp")
		if err := log.writeZeroSegment(source); err != nil {
			return nil, fmt.Errorf("%w: %w", errZeroFill, err)
		}
	}
	if err := durable.Rename(source, path); err != nil {
		return nil, err
	}
	return os.OpenFile(path, writeFlags, 0)
}

func (log *Log) writeZeroSegment(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|unix.O_DIRECT, 0o600)
	if errors.Is(err, unix.EINVAL) {
		return fmt.Errorf("the data directory's file system does not support O_DIRECT: %w", err)
	} else if err != nil {
		return err
	}
	zeros := aligned.Allocate(zeroFillSize, blockSize)
	for offset := int64(0); offset < segmentSize && err == nil; offset += zeroFillSize {
		if _, err = file.WriteAt(zeros, offset); offset >= log.neededBytes.Load() {
			time.Sleep(zeroFillPause)
		}
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// Release allows the log to discard the entries below index.
func (log *Log) Release(index uint64) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.releasedIndex = max(log.releasedIndex, index)
	copy(log.demand[1:], log.demand[:])
	log.demand[0] = 0
}

// Close waits for the background goroutine and closes all files.
func (log *Log) Close() error {
	prepared := log.takePreparedSegment()
	if prepared.err == nil {
		prepared.err = prepared.file.Close()
	}
	return errors.Join(prepared.err, log.file.Close())
}
