package chunkio

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/metrics"
)

const readConcurrency = 16

// ErrChecksum reports that the disk returned other bytes than were written.
var ErrChecksum = errors.New("checksum mismatch")

// Disk reads whole blocks into an aligned buffer.
type Disk interface {
	ReadAt(buffer []byte, offset int64) error
}

// Contents holds the data of the chunks of one Read.
type Contents struct {
	// Data has the valid bytes of each chunk, and none for a hole.
	Data   [][]byte
	buffer []byte
}

// CopyToContents returns what Read would for a chunk with data.
func CopyToContents(data []byte) Contents {
	buffer := CopyToBuffer(data)
	return Contents{Data: [][]byte{buffer}, buffer: buffer}
}

// Release recycles the memory. Data must not be used afterwards.
func (c Contents) Release() { PutBuffer(c.buffer) }

// Read reads and verifies chunks, with one disk request for each sequence of adjacent blocks.
func Read(device Disk, chunks []meta.Chunk) (Contents, error) {
	var requests []meta.Run
	var blockCount uint64
	order := sortByBlock(chunks)
	for _, index := range order {
		for _, run := range chunks[index].Runs {
			blockCount += run.Count
			if last := len(requests) - 1; last >= 0 && requests[last].GetEnd() == run.Block {
				requests[last].Count += run.Count
			} else {
				requests = append(requests, run)
			}
		}
	}
	contents := Contents{Data: make([][]byte, len(chunks)), buffer: GetBuffer(int(blockCount) * disk.BlockSize)}
	hook.Pause(hook.BeforeDiskRead)
	err := readRuns(device, requests, contents.buffer)
	remaining := contents.buffer
	for position := 0; position < len(order) && err == nil; position++ {
		index := order[position]
		chunk := chunks[index]
		if chunk.IsHole() {
			continue
		} else if err = verifyChunk(device, chunk, remaining[:chunk.Length]); err != nil {
			metrics.ChecksumErrors.Inc()
			err = fmt.Errorf("chunk at disk block %d: %w", chunk.Runs[0].Block, err)
		}
		contents.Data[index] = remaining[:chunk.ValidLength]
		remaining = remaining[chunk.CountBlocks()*disk.BlockSize:]
	}
	if err != nil {
		contents.Release()
		return Contents{}, err
	}
	return contents, nil
}

// sortByBlock returns the indexes of chunks in disk order. The appends of many nodes alternate in a
// file, but those of each node are adjacent on the disk.
func sortByBlock(chunks []meta.Chunk) []int {
	order := make([]int, len(chunks))
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(x, y int) int {
		return slices.CompareFunc(chunks[x].Runs, chunks[y].Runs, func(x, y meta.Run) int { return cmp.Compare(x.Block, y.Block) })
	})
	return order
}

func readRuns(device Disk, runs []meta.Run, buffer []byte) error {
	if len(runs) == 1 {
		return readBlocks(device, runs[0].Block, buffer)
	}
	var group errgroup.Group
	group.SetLimit(readConcurrency)
	for _, run := range runs {
		destination := buffer[:run.Count*disk.BlockSize]
		buffer = buffer[len(destination):]
		group.Go(func() error { return readBlocks(device, run.Block, destination) })
	}
	return group.Wait()
}

func readBlocks(device Disk, block uint64, buffer []byte) error {
	start := time.Now()
	time.Sleep(hook.GetDuration(hook.DiskDelay))
	err := device.ReadAt(buffer, int64(block)*disk.BlockSize)
	metrics.DiskReadDuration.Observe(time.Since(start).Seconds())
	metrics.DiskReadBytes.Add(float64(len(buffer)))
	return err
}
