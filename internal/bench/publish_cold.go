package bench

import (
	"bytes"
	"os"

	"github.com/leasefs/leasefs/internal/admin/populate/layout"
)

// ColdFiles describes accesses to the files of bench populate, beside the publication of new ones.
type ColdFiles struct {
	// Directory is relative to each mount, and has FileCount files.
	Directory string
	FileCount int64
	// ReadShare and DeleteShare are the accesses for each published file. Reads use the files with an even
	// number. Deletes use each of the others at most once, from the position DeleteOffset of a fixed order.
	ReadShare, DeleteShare float64
	DeleteOffset           int64
}

func (c ColdFiles) validate() error {
	if c.ReadShare == 0 && c.DeleteShare == 0 {
		return nil
	}
	return checkRequirements(
		requireRange("cold files", c.FileCount, 2, 1<<32), requireAtLeast("cold delete offset", c.DeleteOffset, 0),
		requireRange("cold read share", c.ReadShare, 0, 1), requireRange("cold delete share", c.DeleteShare, 0, 1),
	)
}

// getDeletedIndex returns the number of the file at a position of the order of deletes.
func (c ColdFiles) getDeletedIndex(position int64) (fileIndex int64, exists bool) {
	const primeAboveCount = 2654435761
	count := c.FileCount / 2
	return 2*(position*primeAboveCount%count) + 1, position < count
}

func (w *publishWorker) getColdPath(fileIndex int64) cPath {
	return newCPath(w.Mounts[w.node.index-w.Group.getIndex()] + "/" + w.Cold.Directory + "/" + layout.GetPath(fileIndex))
}

// accessColdFiles follows the publication of the file with key.
func (w *publishWorker) accessColdFiles(key uint64) {
	const resolution = 1 << 32
	draw := func(purpose uint64) uint64 { return mixKey(mixKey(w.Seed, key), purpose) }
	if float64(draw(1)%resolution) < w.Cold.ReadShare*resolution {
		w.coldReads.measure(w.node.index, func() (int64, error) { return w.readColdFile(2 * int64(draw(2)%uint64(w.Cold.FileCount/2))) })
	}
	if float64(draw(3)%resolution) < w.Cold.DeleteShare*resolution {
		position := w.Cold.DeleteOffset + (w.node.coldDeleteCount.Add(1)-1)*int64(len(w.labels)) + int64(w.node.index)
		if fileIndex, exists := w.Cold.getDeletedIndex(position); exists {
			w.coldDeletes.measure(w.node.index, func() (int64, error) { return 0, unlinkPath(w.getColdPath(fileIndex)) })
		}
	}
}

func (w *publishWorker) readColdFile(fileIndex int64) (byteCount int64, err error) {
	path := w.getColdPath(fileIndex)
	data, err := os.ReadFile(path.String())
	if byteCount = int64(len(data)); err == nil && !bytes.Equal(data, layout.GetContent(fileIndex, byteCount)) {
		err = newWrongAnswer(path, "its %d bytes do not repeat its name", byteCount)
	}
	return byteCount, requireExistence(err)
}
