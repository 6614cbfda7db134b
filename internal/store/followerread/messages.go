// Package followerread is the protocol by which followers answer linearizable reads. It has no I/O, clock or lock:
// each call gets the boot time of its replica, and the caller serializes the calls.
//
// A follower blocks reads of the keys of each log entry from its arrival until it is applied, and acknowledges
// that. The leader applies an entry only when each follower with a lease has acknowledged it, and no replica applies
// an entry before the leader does. So nothing reveals a write while a follower could still return the old value.
//
// A follower also grants read leases on keys (package readlease). If an entry writes such a key, the acknowledgement
// carries a Hold. The leader applies the entry, but hides that command until the hold ends, and with it each later
// command that does not commute with a hidden one. Followers apply only the entries before the first hidden command.
//
// A read lease ends within its follower's lease, and that within the leader's own lease. So the next election waits
// out all of them, whichever release or setting its winner has.
package followerread

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/leasefs/leasefs/internal/store/readlease"
)

// SessionID is random. It names a period in which one process has followed one leader without a snapshot.
type SessionID uint64

// Request asks the leader for a lease.
type Request struct {
	Session SessionID
	SentAt  time.Duration
}

// Grant is a lease for Duration from Request.SentAt. It is usable once the follower has applied MinIndex.
type Grant struct {
	Request
	Duration time.Duration
	MinIndex uint64
}

// CommandID is a log index and the position of a command in that entry.
type CommandID struct{ Index, Position uint64 }

// Hold says that a command writes a key whose read lease lasts for Remaining, or answers its queries for FormerHolders.
type Hold struct {
	CommandID
	Remaining     time.Duration
	FormerHolders readlease.Groups
}

// Acknowledgement accompanies Raft's response to an append. It repeats all current holds, because messages can be lost.
type Acknowledgement struct {
	Session SessionID
	Holds   []Hold
}

// Encode returns the fixed-size encoding of message.
func Encode[Message Request | Grant | SessionID | []Hold](message Message) []byte {
	encoded, _ := binary.Append(nil, binary.LittleEndian, message) // Each of the types has a fixed size.
	return encoded
}

// Decode is the inverse of Encode.
func Decode[Message Request | Grant | SessionID | Hold](encoded []byte) (message Message, remaining []byte, err error) {
	length, err := binary.Decode(encoded, binary.LittleEndian, &message)
	if err != nil {
		return message, nil, fmt.Errorf("decode %T from %d bytes: %w", message, len(encoded), err)
	}
	return message, encoded[length:], nil
}

// Encode returns the session followed by the holds.
func (acknowledgement Acknowledgement) Encode() []byte {
	return append(Encode(acknowledgement.Session), Encode(acknowledgement.Holds)...)
}

// DecodeAcknowledgement is the inverse of Acknowledgement.Encode.
func DecodeAcknowledgement(encoded []byte) (acknowledgement Acknowledgement, err error) {
	acknowledgement.Session, encoded, err = Decode[SessionID](encoded)
	for len(encoded) > 0 {
		var hold Hold
		hold, encoded, err = Decode[Hold](encoded)
		acknowledgement.Holds = append(acknowledgement.Holds, hold)
	}
	return acknowledgement, err
}

// addDrift returns a duration that outlasts duration on a clock that runs 12% slower.
func addDrift(duration time.Duration) time.Duration { return duration * 9 / 8 }

func subtractDrift(duration time.Duration) time.Duration { return duration * 8 / 9 }
