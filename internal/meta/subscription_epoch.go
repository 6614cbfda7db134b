package meta

import "github.com/leasefs/leasefs/internal/kv"

// ClassSubscriptionEpoch has one key, whose value is an EpochState. A node deletes it if a full store refuses its
// subscription or pin.
const ClassSubscriptionEpoch Class = "I"

// EpochState tells whether every node that has a file open can be found by its key or its recorded read lease.
type EpochState string

// The values of EpochState, in byte order.
const (
	ConfirmedEpoch   EpochState = "\x00"
	UnconfirmedEpoch EpochState = "\x01"
)

var confirmedEpochLimit = []byte(UnconfirmedEpoch)

// PutEpoch writes the key of ClassSubscriptionEpoch.
func PutEpoch(operation *kv.Operation, state EpochState) {
	operation.Put(ClassSubscriptionEpoch.Key(), []byte(state))
}

// RequireConfirmedEpoch adds the condition that the key of ClassSubscriptionEpoch is a ConfirmedEpoch.
func RequireConfirmedEpoch(operation *kv.Operation) {
	operation.RequireValueBelow(ClassSubscriptionEpoch.BuildKey(operation), confirmedEpochLimit)
}

// IsEpochConfirmed reports whether the pair of ClassSubscriptionEpoch, which may be absent, is a ConfirmedEpoch.
func IsEpochConfirmed(pair kv.Pair) bool { return EpochState(pair.Value) == ConfirmedEpoch }
