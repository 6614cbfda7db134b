package subscription

import (
	"slices"
	"sync"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

// dueBroadcasts has this incarnation's broadcasts from before their commit until the deletion of their key. Its mutex is a leaf.
type dueBroadcasts struct {
	mutex  sync.Mutex
	states map[meta.Broadcast]*broadcastState
}

// broadcastChange is a version of the sender's key. The readers of an inode only grow, so they also cover each earlier change.
type broadcastChange struct {
	revision int64
	readers  kv.Readers
}

func (c broadcastChange) hasOnlyReader(member uint64) bool {
	return slices.Equal(c.readers, kv.Readers{member})
}

type broadcastState struct {
	broadcast meta.Broadcast
	// commitMutex is held during a change's commit, whose key can be reported before the reply.
	commitMutex wait.Mutex
	// A round is due until rounds has reached lastChange, unless the sender is its only reader.
	rounds wait.SharedTask

	// dueBroadcasts.mutex guards these. deletedRevision is the last version of the key that is known to be deleted.
	lastChange      broadcastChange
	deletedRevision int64
	referenceCount  int
}

func (d *dueBroadcasts) acquire(broadcast meta.Broadcast) *broadcastState {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.states == nil {
		d.states = map[meta.Broadcast]*broadcastState{}
	}
	state := d.states[broadcast]
	if state == nil {
		state = &broadcastState{broadcast: broadcast}
		d.states[broadcast] = state
	}
	state.referenceCount++
	return state
}

// release takes the version of the key that the caller has deleted, or 0.
func (d *dueBroadcasts) release(state *broadcastState, deletedRevision int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	state.deletedRevision = max(state.deletedRevision, deletedRevision)
	if state.referenceCount--; state.referenceCount == 0 && state.deletedRevision >= state.lastChange.revision {
		delete(d.states, state.broadcast)
	}
}

// startCommit requires the inode's mutex, and must be followed by finishCommit.
func (d *dueBroadcasts) startCommit(broadcast meta.Broadcast) *broadcastState {
	state := d.acquire(broadcast)
	state.commitMutex.MustLock()
	return state
}

// finishCommit takes the revision 0 after a failure.
func (d *dueBroadcasts) finishCommit(state *broadcastState, revision int64, report kv.Readers) {
	d.noteChange(state, broadcastChange{revision, report})
	state.commitMutex.Unlock()
	d.release(state, 0)
}

func (d *dueBroadcasts) noteChange(state *broadcastState, change broadcastChange) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if change.revision > state.lastChange.revision {
		state.lastChange = change
	}
}

func (d *dueBroadcasts) getLastChange(state *broadcastState) broadcastChange {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return state.lastChange
}

// isDue requires dueBroadcasts.mutex.
func (s *broadcastState) isDue() bool {
	return s.rounds.GetVersion() < s.lastChange.revision && !s.lastChange.hasOnlyReader(s.broadcast.Sender)
}

// findDue returns nil if no round is due.
func (d *dueBroadcasts) findDue(broadcast meta.Broadcast) *broadcastState {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if state := d.states[broadcast]; state != nil && state.isDue() {
		return state
	}
	return nil
}

// isComplete reports whether the change at revision is known, and needs no further round.
func (d *dueBroadcasts) isComplete(broadcast meta.Broadcast, revision int64) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	state := d.states[broadcast]
	return state != nil && state.lastChange.revision >= revision && !state.isDue()
}
