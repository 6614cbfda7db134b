package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// publishedFile identifies a file's path and content. It is also the notification of a distributed
// run, so its fields are exported and of fixed size.
type publishedFile struct {
	Node, Sequence uint64
	// Directory is the index of a shared directory, or the Sequence of a task's first file.
	Directory uint64
	// TaskParent is 0 for a task in the root, or 1 more than the index of the shared directory that contains it.
	TaskParent uint64
	Size       int64
	InTask     bool
}

func (f publishedFile) getKey() uint64 { return mixKey(f.Node, f.Sequence) }

func (f publishedFile) appendDirectory(buffer []byte, root string) []byte {
	buffer = append(buffer, root...)
	if f.InTask {
		if f.TaskParent > 0 {
			buffer = strconv.AppendUint(append(buffer, "/d"...), f.TaskParent-1, 10)
		}
		buffer = strconv.AppendUint(append(buffer, "/task"...), f.Node, 10)
		buffer = append(buffer, '-')
	} else {
		buffer = append(buffer, "/d"...)
	}
	return strconv.AppendUint(buffer, f.Directory, 10)
}

// formatPath overwrites buffer with the file's path under root.
func (f publishedFile) formatPath(buffer cPath, root, suffix string) cPath {
	buffer = append(f.appendDirectory(buffer[:0], root), "/result-"...)
	buffer = append(strconv.AppendUint(buffer, f.Node, 10), '-')
	return append(append(strconv.AppendUint(buffer, f.Sequence, 10), suffix...), 0)
}

const (
	finalSuffix     = ".dat"
	temporarySuffix = ".tmp"
)

// task is a directory that one worker fills.
type task struct {
	directory, parent uint64
	fileCount         int // Accessed only by the worker.
	// deletedCount reaches TaskFileCount when the directory is empty and will not be used again.
	deletedCount atomic.Int64
}

// origin is the path at which a file was written. It differs from the published one for a task's result.
type origin struct {
	written  publishedFile
	isLinked bool
}

type retainedFile struct {
	publishedFile
	origin
	task *task
	// expiry is the time of the read, and then of the deletion.
	expiry      time.Duration
	readerIndex int
}

// publishNode holds one node's arrival process and retained files. There is no dispatcher and no
// arrival queue: each idle worker draws the next arrival under mutex and sleeps until it is due.
// When all workers are busy, the next arrival drawn is already late, and the delay is counted.
type publishNode struct {
	index           int
	coldDeleteCount atomic.Int64

	mutex            sync.Mutex
	random           *rand.Rand
	sequence         uint64
	lastArrival      time.Duration
	unread, retained []retainedFile // In order of expiry.
}

// verifier reads a published file on another node and returns the latency observed there.
type verifier interface {
	verify(published publishedFile) (time.Duration, error)
	close()
}

// localVerifier reads on a mount of this process. It is not safe for concurrent use.
type localVerifier struct {
	content *content
	root    string
	path    cPath
}

func (v *localVerifier) verify(published publishedFile) (time.Duration, error) {
	v.path = published.formatPath(v.path, v.root, finalSuffix)
	start := readClock()
	err := v.content.verifyFile(v.path, published.getKey(), published.Size)
	return readClock() - start, err
}

func (*localVerifier) close() {}

// publishWorker is the state of one thread.
type publishWorker struct {
	*publishRun
	node        *publishNode
	root        string
	readerIndex int
	verifier    verifier
	task        *task

	path, temporaryPath cPath
}

type arrival struct {
	publishedFile
	origin
	scheduled time.Duration
	byRename  bool
}

func (w *publishWorker) drawArrival() arrival {
	node := w.node
	node.mutex.Lock()
	defer node.mutex.Unlock()
	node.sequence++
	if w.Rate > 0 {
		node.lastArrival += drawInterval(node.random, w.Rate/float64(len(w.labels)))
	} else {
		node.lastArrival = readClock()
	}
	return arrival{
		publishedFile: publishedFile{
			Node:      uint64(node.index),
			Sequence:  node.sequence,
			Directory: uint64(w.directories.drawIndex(node.random)),
			Size:      w.Sizes.drawSize(node.random),
			InTask:    node.random.Float64() < w.TaskShare,
		},
		scheduled: node.lastArrival,
		byRename:  node.random.Float64() < w.RenameShare,
	}
}

func (w *publishWorker) publishFiles(ctx context.Context) {
	for {
		next := w.drawArrival()
		isComplete := w.FileCount > 0 && next.Sequence > uint64(w.FileCount)
		if isComplete || next.scheduled >= w.measured.end || !w.sleepUntil(ctx, next.scheduled) {
			return
		}
		start := readClock()
		if w.writes.recordIfMissed(w.node.index, next.scheduled, start) {
			continue
		}
		if w.Rate > 0 {
			w.startDelays.recordLatency(w.node.index, start, start-next.scheduled, 0, nil)
		}
		if !w.writes.record(w.node.index, next.scheduled, next.Size, w.writeFile(&next)) {
			continue
		}
		if !w.scheduleRead(retainedFile{publishedFile: next.publishedFile, origin: next.origin, task: w.task}) {
			return
		}
		w.accessColdFiles(next.getKey())
		if w.Retention > 0 {
			// Two per file, so that deletion catches up after a burst.
			w.deleteFiles(w.deletes, readClock(), 2)
		}
	}
}

func (w *publishWorker) writeFile(next *arrival) error {
	sharedDirectory := next.Directory
	if next.InTask {
		if err := w.assignTask(&next.publishedFile); err != nil {
			return err
		}
	}
	next.written = next.publishedFile
	const resolution = 1 << 32
	draw := mixKey(w.Seed, next.getKey())
	if err := w.writeInDirectory(next); err != nil || !next.InTask || float64(draw%resolution) >= w.ResultShare*resolution {
		return err
	}
	next.InTask, next.Directory, next.isLinked = false, sharedDirectory, draw/resolution%2 == 0
	w.temporaryPath = next.formatPath(w.temporaryPath, w.root, finalSuffix)
	if next.isLinked {
		return requireExistence(linkPath(w.path, w.temporaryPath))
	}
	return requireExistence(renamePath(w.path, w.temporaryPath))
}

// writeInDirectory leaves the file's path in w.path.
func (w *publishWorker) writeInDirectory(next *arrival) error {
	w.path = next.formatPath(w.path, w.root, finalSuffix)
	if !next.byRename {
		return requireExistence(w.createFile(w.path, next))
	}
	w.temporaryPath = next.formatPath(w.temporaryPath, w.root, temporarySuffix)
	err := w.createFile(w.temporaryPath, next)
	if err == nil {
		err = renamePath(w.temporaryPath, w.path)
	}
	return requireExistence(err)
}

func (w *publishWorker) createFile(path cPath, next *arrival) error {
	key := next.getKey()
	if !w.UsesSmallWrites {
		return w.content.createFile(path, key, next.Size, w.Fsync)
	}
	return withFile(path, unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC, func(output file) error {
		return w.content.writeInCalls(output, key, next.Size, 4<<10<<(key%5), w.Fsync)
	})
}

// assignTask places next in the worker's task directory, which it creates when necessary.
func (w *publishWorker) assignTask(next *publishedFile) error {
	if w.task == nil || w.task.fileCount == w.TaskFileCount {
		next.Directory = next.Sequence
		if w.ResultShare > 0 {
			next.TaskParent = 1 + next.getKey()%uint64(w.DirectoryCount)
		}
		if err := os.Mkdir(string(next.appendDirectory(nil, w.root)), 0o755); err != nil {
			return err
		}
		w.task = &task{directory: next.Directory, parent: next.TaskParent}
	}
	w.task.fileCount++
	next.Directory, next.TaskParent = w.task.directory, w.task.parent
	return nil
}

// scheduleRead reads a new file, or with a ReadDelay the files that are due. It reports false if the reader is unreachable.
func (w *publishWorker) scheduleRead(published retainedFile) bool {
	if w.ReadDelay == 0 {
		return w.readFile(w.reads, published)
	}
	w.node.addFile(&w.node.unread, published, w.ReadDelay)
	return w.readFiles(w.reads, readClock(), 2)
}

func (w *publishWorker) readFiles(operation *operationRecorder, now time.Duration, limit int) (isReachable bool) {
	for range limit {
		if due, found := w.node.takeExpiredFile(&w.node.unread, now); !found || !w.readFile(operation, due) {
			return !found
		}
	}
	return true
}

func (w *publishWorker) readFile(operation *operationRecorder, published retainedFile) (isReachable bool) {
	latency, err := w.verifier.verify(published.publishedFile)
	operation.recordLatency(w.readerIndex, readClock(), latency, published.Size, err)
	if published.readerIndex = w.readerIndex; !w.Keep || w.Retention > 0 {
		w.node.addFile(&w.node.retained, published, w.Retention)
	}
	return !errors.Is(err, errPeerUnreachable)
}

func (n *publishNode) addFile(queue *[]retainedFile, added retainedFile, delay time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	added.expiry = readClock() + delay
	*queue = append(*queue, added)
}

func (n *publishNode) takeExpiredFile(queue *[]retainedFile, now time.Duration) (expired retainedFile, found bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if found = len(*queue) > 0 && (*queue)[0].expiry <= now; found {
		expired, *queue = (*queue)[0], (*queue)[1:]
	}
	return expired, found
}

func (w *publishWorker) getDeletingRoot(expired retainedFile) string {
	if !w.DeletesRemotely {
		return w.root
	}
	mountIndex := w.getNextMount(expired.readerIndex)
	if mountIndex == w.node.index {
		mountIndex = w.getNextMount(mountIndex)
	}
	return w.roots[mountIndex]
}

// deleteFiles deletes up to limit files that have expired at now, and their emptied task directories.
func (w *publishWorker) deleteFiles(operation *operationRecorder, now time.Duration, limit int) {
	for range limit {
		expired, found := w.node.takeExpiredFile(&w.node.retained, now)
		if !found {
			return
		}
		w.path = expired.formatPath(w.path, w.getDeletingRoot(expired), finalSuffix)
		start := readClock()
		err := unlinkPath(w.path)
		if err == nil && expired.isLinked {
			w.path = expired.written.formatPath(w.path, w.getDeletingRoot(expired), finalSuffix)
			err = unlinkPath(w.path)
		}
		if err == nil && expired.written.InTask && expired.task.deletedCount.Add(1) == int64(w.TaskFileCount) {
			w.path = append(expired.written.appendDirectory(w.path[:0], w.getDeletingRoot(expired)), 0)
			err = wrapError("rmdir", w.path, unix.Rmdir(w.path.String()))
		}
		operation.record(w.node.index, start, 0, requireExistence(err))
	}
}
