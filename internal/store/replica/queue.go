package replica

import (
	"slices"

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
	worker    *mailbox[[]*raftpb.Message]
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

// claimUpTo is claimGroup for the messages whose entries end at lastIndex or before.
func (queue *storageQueue) claimUpTo(lastIndex uint64) claimedGroup {
	count := slices.IndexFunc(queue.messages, func(message *raftpb.Message) bool { return getLastIndex(message) > lastIndex })
	if count < 0 || queue.isClaimed {
		return queue.claimGroup()
	} else if count == 0 {
		return claimedGroup{}
	}
	waiting := queue.messages[count:]
	queue.messages = queue.messages[:count:count]
	group := queue.claimGroup()
	for _, message := range waiting {
		queue.pushMessage(message)
	}
	return group
}

func getLastIndex(message *raftpb.Message) uint64 {
	return message.Entries[len(message.Entries)-1].GetIndex()
}

// processGroup processes group, or passes it to the worker.
func (replica *Replica) processGroup(group claimedGroup, isInline bool) {
	switch {
	case group.queue == nil:
	case !isInline:
		group.queue.worker.sendTask(group.messages)
	default:
		if err := group.queue.process(group.messages); err != nil {
			replica.fail(err)
		}
	}
}

func (replica *Replica) runQueueWorker(queue *storageQueue) error {
	for {
		messages := queue.worker.receiveTask(replica.ctx)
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
