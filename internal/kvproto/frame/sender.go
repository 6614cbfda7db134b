package frame

import (
	"fmt"
	"sync"

	"github.com/leasefs/leasefs/internal/rawio"
)

// maxUnsentBytes is reached only if the peer reuses call ids without reading their responses.
const maxUnsentBytes = (MaxCalls + 4) * MaxFrameBytes

var errPeerNotReading = fmt.Errorf("the peer has not read %d bytes", maxUnsentBytes)

// sender writes the messages of one side of a connection. It is safe for concurrent use.
type sender struct {
	stream        *rawio.Stream
	fragmentMutex sync.Mutex
}

// queueFrame queues the next frame of message, and removes its payload from the message. It does not block.
func (s *sender) queueFrame(callID uint8, message *Message) {
	if header, payload := message.splitFrame(callID); s.stream.Queue(header[:], payload) > maxUnsentBytes {
		s.stream.Close(errPeerNotReading)
	}
}

// sendFragments queues each fragment once the socket has taken the previous one, so that other messages wait
// behind one at most. It calls beforeLast before it queues the last one.
func (s *sender) sendFragments(callID uint8, message Message, beforeLast func()) {
	s.fragmentMutex.Lock()
	defer s.fragmentMutex.Unlock()
	for len(message.Payload) > MaxPayloadBytes {
		if s.queueFrame(callID, &message); s.stream.Drain() != nil {
			return
		}
	}
	beforeLast()
	s.queueFrame(callID, &message)
	s.stream.Flush()
}
