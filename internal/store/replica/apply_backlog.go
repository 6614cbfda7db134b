package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// backlogCheckBytes of received entries lie between two checks of the backlog, each of which reads the log.
	backlogCheckBytes   = 2 << 20
	backlogPollInterval = 10 * time.Millisecond
)

// appendThrottle delays the appends of one connection while this replica has too many committed entries to apply.
// Raft acknowledges an entry once it is logged, so nothing else bounds the memory of a follower that applies more
// slowly than the leader, or its replay after a restart.
type appendThrottle struct {
	replica        *Replica
	uncheckedBytes int
}

func (throttle *appendThrottle) waitForRoom(message *raftpb.Message) error {
	if throttle.uncheckedBytes += countEntryBytes(message); throttle.uncheckedBytes < backlogCheckBytes || message.GetType() != raftpb.MsgApp {
		return nil
	}
	for throttle.uncheckedBytes = 0; throttle.replica.hasApplyBacklog(); {
		if err := wait.Sleep(throttle.replica.ctx, backlogPollInterval); err != nil {
			return err
		}
	}
	return nil
}

// hasApplyBacklog reports whether the entries that are committed and not applied exceed twice Config.RetainedLogBytes.
func (replica *Replica) hasApplyBacklog() bool {
	var appliedIndex, commitIndex uint64
	replica.driveRaft(func() { appliedIndex, commitIndex = replica.applied.Index, replica.hardState.Commit })
	lastIndex, _ := replica.storage.LastIndex() // never fails
	if commitIndex = min(commitIndex, lastIndex); commitIndex <= appliedIndex {
		return false
	}
	entries, err := replica.storage.Entries(appliedIndex+1, commitIndex+1, uint64(max(2*replica.config.RetainedLogBytes, backlogCheckBytes)))
	return err == nil && uint64(len(entries)) < commitIndex-appliedIndex
}
