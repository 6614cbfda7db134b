package state

import (
	"iter"

	"github.com/leasefs/leasefs/internal/kvproto/wire"
)

// RevocationRequest stands for the revocation of a lease, whose keys are unknown until it is applied.
var RevocationRequest = &wire.Operation{Kind: wire.KindDeleteRange, Span: wire.AllKeys}

// ListRequests yields the position and the request of each command in Entry.Commands that can read or write keys. A
// request is valid until the next one.
func ListRequests(parser *wire.Parser, commands []byte) iter.Seq2[uint64, *wire.Operation] {
	return func(yield func(uint64, *wire.Operation) bool) {
		for position, proceeds := uint64(0), true; proceeds && len(commands) > 0; position++ {
			var command Command
			if command, commands, proceeds = cutCommand(commands); command.Kind == kindRevokeLease {
				proceeds = yield(position, RevocationRequest)
			} else if proceeds && command.Kind < kindGrantLease {
				request, err := parser.Parse(command.Kind, command.Payload)
				proceeds = err != nil || yield(position, request) // Apply fails in the same way, without an effect.
			}
		}
	}
}
