package replica

import (
	"context"
	"sync"

	"go.etcd.io/raft/v3/raftpb"
)

// messageQueue passes storage messages to one consumer. push never blocks, because its caller holds
// Replica.mutex; Raft's flow control bounds the contents.
type messageQueue struct {
	mutex    sync.Mutex
	messages []*raftpb.Message
	nonEmpty chan struct{}
}

func newMessageQueue() messageQueue { return messageQueue{nonEmpty: make(chan struct{}, 1)} }

func (queue *messageQueue) push(message *raftpb.Message) {
	queue.mutex.Lock()
	queue.messages = append(queue.messages, message)
	queue.mutex.Unlock()
	signalChannel(queue.nonEmpty)
}

// consumeMessages calls process with all queued messages, until ctx ends or process fails.
func (queue *messageQueue) consumeMessages(ctx context.Context, process func([]*raftpb.Message) error) error {
	var messages []*raftpb.Message
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-queue.nonEmpty:
		}
		clear(messages)
		queue.mutex.Lock()
		messages, queue.messages = queue.messages, messages[:0]
		queue.mutex.Unlock()
		if len(messages) > 0 {
			if err := process(messages); err != nil {
				return err
			}
		}
	}
}

func signalChannel(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
