package replica

import (
	"go.etcd.io/raft/v3/raftpb"
)

// maxInlineBytes is the largest group of storage messages that a peer's reader processes itself.
const maxInlineBytes = 64 << 10

// storageQueue holds Raft's messages for the log or for the state. Replica.mutex guards it, and
// Raft's flow control bounds it.
//
// One goroutine at a time has claimed a group of messages. It processes the group itself or passes it
// to the queue's worker, and process ends the claim when it delivers the last responses.
type storageQueue struct {
	messages  []*raftpb.Message
	bytes     int
	isClaimed bool
	process   func([]*raftpb.Message) error
	worker    *mailbox
}

// claimedGroup is the result of a claim. It may be empty.
type claimedGroup struct {
	queue    *storageQueue
	messages []*raftpb.Message
	isSmall  bool
}

func countEntryBytes(message *raftpb.Message) (size int) {
	for _, entry := range message.Entries {
		size += len(entry.Data) + entryOverheadBytes
	}
	return size
}

func (queue *storageQueue) pushMessage(message *raftpb.Message) {
	queue.messages, queue.bytes = append(queue.messages, message), queue.bytes+countEntryBytes(message)
	if message.Snapshot != nil {
		queue.bytes += maxInlineBytes + 1 // receiveSnapshot waits for the worker
	}
}

func (queue *storageQueue) claimGroup() (group claimedGroup) {
	if !queue.isClaimed && len(queue.messages) > 0 {
		group = claimedGroup{queue, queue.messages, queue.bytes <= maxInlineBytes}
		queue.messages, queue.bytes, queue.isClaimed = nil, 0, true
	}
	return group
}

// processGroup processes a small group if mayBlock is set, and passes any other to the worker.
func (replica *Replica) processGroup(group claimedGroup, mayBlock bool) {
	switch {
	case group.queue == nil:
	case !mayBlock || !group.isSmall:
		group.queue.worker.sendGroup(group.messages)
	default:
		if err := group.queue.process(group.messages); err != nil {
			replica.fail(err)
		}
	}
}

func (replica *Replica) runQueueWorker(queue *storageQueue) error {
	for {
		messages := queue.worker.receiveGroup(replica.ctx)
		if messages == nil {
			return nil
		} else if err := queue.process(messages); err != nil {
			return err
		}
	}
}

func signalChannel(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
