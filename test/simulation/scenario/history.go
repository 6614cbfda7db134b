package scenario

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memdisk"
	"github.com/leasefs/leasefs/test/simulation/model"
)

// history collects the operations for the model.
type history struct {
	mutex          sync.Mutex
	nameOperations []*model.NameOperation
	fileOperations map[uint64][]*model.FileOperation
	writers        map[uint64]fileWriters
	// roundEndTasks complete the records of the round's failed calls.
	roundEndTasks []func()
}

func (h *history) addRoundEndTask(task func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.roundEndTasks = append(h.roundEndTasks, task)
}

// endRound requires a recovered cluster without running calls, in which no outcome is still open.
func (h *history) endRound() {
	for _, task := range h.roundEndTasks {
		task()
	}
	h.roundEndTasks = nil
}

// markUnknown lets an operation take effect until the end of the round.
func (s *simulation) markUnknown(interval *model.Interval) {
	interval.IsUnknown = true
	s.addRoundEndTask(func() { interval.Return = s.advanceTime() })
}

func (h *history) addNameOperation(operation *model.NameOperation) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.nameOperations = append(h.nameOperations, operation)
}

func (h *history) addFileOperation(inode uint64, operation *model.FileOperation) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.fileOperations == nil {
		h.fileOperations = map[uint64][]*model.FileOperation{}
	}
	h.fileOperations[inode] = append(h.fileOperations[inode], operation)
}

// checkHistory returns only if no object has a violation.
func (s *simulation) checkHistory() (isUndecided bool) {
	evaluate := func(err error, object string) {
		if errors.Is(err, model.ErrInconclusive) {
			isUndecided = true
		} else {
			s.requireNoError(err, object)
		}
	}
	evaluate(model.CheckNamespace(s.nameOperations), "namespace")
	for _, inode := range slices.Sorted(maps.Keys(s.fileOperations)) {
		evaluate(model.CheckFile(s.fileOperations[inode]), fmt.Sprintf("file %x", inode))
	}
	return isUndecided
}

// origin is the state of a process when a call began or a handle was opened.
type origin struct {
	*process
	// incarnationID is 0 if the process was not healthy.
	incarnationID uint64
}

func (p *process) getOrigin() origin {
	p.paused.waitUntilOver()
	if id := p.incarnation.Load(); p.fs.CheckHealth() == nil {
		return origin{p, id}
	}
	return origin{p, 0}
}

type outcome int

const (
	succeeded outcome = iota
	// rejected is an errno that the model must explain.
	rejected
	// interrupted calls have had no effect.
	interrupted
	// failed calls have an unknown effect.
	failed
)

// classify fails the run on an error that no injected fault explains.
func (o origin) classify(err error, call fmt.Stringer, validErrnos ...syscall.Errno) outcome {
	var errno syscall.Errno
	switch errors.As(err, &errno); {
	case o.hasCrashed.Load():
		return failed
	case err == nil || errors.Is(err, errInterruptedAfterChange): // The model must show the effect of both.
		return succeeded
	case errors.Is(err, vfs.ErrNotificationPending):
		o.failf("%s: %s skipped a notification without an interruption: %v", o.name, call, err)
	case errors.Is(err, chunkio.ErrChecksum) || errors.Is(err, meta.ErrCorrupt):
		o.failf("%s: %s failed on intact hardware: %v", o.name, call, err)
	case slices.Contains(validErrnos, errno):
		return rejected
	case errors.Is(err, context.DeadlineExceeded):
		return interrupted
	case errors.Is(err, memdisk.ErrInjected) || (errno == syscall.ENOSPC && o.isVolumeSmall) || errors.Is(err, kv.ErrStoreFull):
	case errors.Is(err, vfs.ErrIncompleteFile):
		hadFault := o.mayHaveLostWrites()
		o.addRoundEndTask(func() { o.checkMark(err, hadFault) })
	case errno == syscall.EFBIG && slices.Contains(o.offsets, meta.MaxFileSize):
	default:
		o.addRoundEndTask(func() {
			if !o.isRevoked(o.incarnationID) {
				o.failf("%s: %s failed although incarnation %d was never lost: %v", o.name, call, o.incarnationID, err)
			}
		})
	}
	return failed
}

// callName describes a call that has no record in the history.
type callName string

func (n callName) String() string { return string(n) }
