package alloc

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

// An edit of holds needs the merge state unchanged for three round trips, which over a slow link exceed MergeInterval.
// So an editor that keeps conflicting writes the meta.ClassMergePause key, and the merger waits until the next
// edit has deleted it.
const (
	// conflictsBeforePause is the number of conflicts after which an editor asks for pauses.
	conflictsBeforePause = 3
	// maxMergePause ends a pause whose editor has died.
	maxMergePause = 5 * time.Second
	// editConflictTimeout ends an edit that even the pauses do not let through.
	editConflictTimeout = 2 * time.Minute
)

// retryEdit calls edit until that does not conflict. conflictCount is the number of conflicts of the editor so far.
func (e HoldEditor) retryEdit(ctx context.Context, pacer *wait.Pacer, conflictCount *int, edit func(HoldEditor) error) error {
	for start := time.Now(); time.Since(start) < editConflictTimeout; *conflictCount++ {
		err := pacer.RunStep(ctx, func() error {
			if *conflictCount < conflictsBeforePause {
				return edit(e)
			}
			return e.editDuringPause(edit)
		})
		if !errors.Is(err, kv.ErrConflict) {
			return err
		}
	}
	return fmt.Errorf("the holds of the snapshot conflicted with other changes for %v; run the command closer to the key store", editConflictTimeout)
}

func (e HoldEditor) editDuringPause(edit func(HoldEditor) error) error {
	var request kv.Operation
	request.Put(meta.ClassMergePause.Key(), nil)
	if _, err := e.Commit(&request); err != nil {
		return err
	}
	return edit(HoldEditor{Client: e.Client, Volume: e.Volume, Commit: func(operation *kv.Operation) (int64, error) {
		operation.Delete(meta.ClassMergePause.Key())
		return e.Commit(operation)
	}})
}

// isPaused takes the pair of meta.ClassMergePause, which it deletes after maxMergePause.
func (merger *Merger) isPaused(request kv.Pair) (bool, error) {
	if !request.Exists() {
		return false, nil
	}
	now := merger.incarnation.Now()
	if request.CreateRevision != merger.pauseRevision {
		merger.pauseRevision, merger.pausedAt = request.CreateRevision, now
	}
	if now-merger.pausedAt < maxMergePause {
		return true, nil
	}
	var operation kv.Operation
	operation.Delete(request.Key)
	_, err := merger.incarnation.Committer.Commit(&operation)
	return false, err
}
