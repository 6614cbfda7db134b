package state

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/leasefs/leasefs/internal/store/wire"
)

// Command kinds beyond those of package wire.
const (
	kindGrantLease wire.Kind = iota + 16
	kindRevokeLease
)

// Command is one replicated request. For a key-value request, Payload is the client's protobuf.
type Command struct {
	Kind    wire.Kind
	Payload []byte
}

// NewGrantCommand returns the command that grants lease id for ttl seconds.
func NewGrantCommand(id, ttl int64) Command {
	return Command{kindGrantLease, binary.LittleEndian.AppendUint64(NewRevokeCommand(id).Payload, uint64(ttl))}
}

// NewRevokeCommand returns the command that removes lease id and its keys.
func NewRevokeCommand(id int64) Command {
	return Command{kindRevokeLease, binary.LittleEndian.AppendUint64(nil, uint64(id))}
}

// AppendTo appends the command in the format of Entry.Commands.
func (command Command) AppendTo(commands []byte) []byte {
	return protowire.AppendBytes(append(commands, byte(command.Kind)), command.Payload)
}

func cutCommand(commands []byte) (command Command, remaining []byte, ok bool) {
	payload, length := protowire.ConsumeBytes(commands[1:])
	if length < 0 {
		return Command{}, nil, false
	}
	return Command{wire.Kind(commands[0]), payload}, commands[1+length:], true
}

// Result receives the outcome of a command. The encoded response is appended to Response.
type Result struct {
	Response []byte
	Err      error
	// Request, if the proposer sets it, is the parsed command. Apply then does not parse it again.
	Request *wire.Operation
}

// Entry is a committed log entry.
type Entry struct {
	Index, Term uint64
	Commands    []byte
	// Results has one element per command, or is nil if no client waits on this replica.
	Results []*Result
	// Members, if not nil, replaces the member list.
	Members []Member
}

// Apply applies entries in order and skips those that the state already reflects. After an error
// the state is undefined and the engine must be closed.
func (engine *Engine) Apply(entries []Entry) error {
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	for _, entry := range entries {
		if entry.Index <= engine.metadata.Index {
			continue
		}
		if err := engine.applyEntry(entry); err != nil {
			engine.failure = fmt.Errorf("apply log entry %d: %w", entry.Index, err)
			return engine.failure
		}
	}
	if engine.eagerPublishes > 0 {
		engine.eagerPublishes--
		engine.publishView()
	} else {
		engine.replaceView(nil)
	}
	engine.revision.Store(engine.metadata.Revision)
	engine.History.appendEvents(engine.events, engine.metadata.Revision)
	clear(engine.events)
	engine.events = engine.events[:0]
	return nil
}

func (engine *Engine) applyEntry(entry Entry) error {
	var discarded Result
	for index, remaining := 0, entry.Commands; len(remaining) > 0; index++ {
		command, next, ok := cutCommand(remaining)
		if !ok {
			return fmt.Errorf("command %d is truncated", index)
		}
		remaining = next
		result := &discarded
		if entry.Results != nil {
			result = entry.Results[index]
		} else {
			discarded.Response = engine.writer.Buffer[:0]
		}
		engine.writer = executor{
			Encoder: wire.Encoder{Buffer: result.Response}, engine: engine, disk: &engine.cache.disk,
			revision: engine.metadata.Revision, writeRevision: engine.metadata.Revision + 1,
			discardResponse: entry.Results == nil, matches: engine.writer.matches,
		}
		result.Err = engine.applyCommand(command, result.Request)
		result.Response, engine.metadata.Revision = engine.writer.Buffer, engine.writer.revision
		if entry.Results != nil {
			engine.writer.Buffer = nil // the buffer belongs to the client's goroutine
		}
	}
	if entry.Members != nil {
		engine.metadata.Members = entry.Members
	}
	engine.metadata.Index, engine.metadata.Term = entry.Index, entry.Term
	return engine.cache.disk.err
}

func (engine *Engine) applyCommand(command Command, operation *wire.Operation) (err error) {
	if command.Kind < kindGrantLease {
		if operation == nil {
			if operation, err = engine.parser.Parse(command.Kind, command.Payload); err != nil {
				return err
			}
		}
		if engine.cache.hints.isEnabled = len(command.Payload) >= minHintedBytes; engine.cache.hints.isEnabled {
			engine.prefetcher.prefetchRequest(&engine.cache.tree, operation)
		}
		return engine.writer.executeRequest(operation)
	}
	id := int64(binary.LittleEndian.Uint64(command.Payload))
	lease := engine.metadata.Leases[id]
	switch {
	case command.Kind == kindGrantLease && lease != nil:
		return rpctypes.ErrGRPCLeaseExist
	case command.Kind == kindGrantLease:
		engine.metadata.Leases[id] = &Lease{TTL: int64(binary.LittleEndian.Uint64(command.Payload[8:])), keys: map[string]struct{}{}}
	case lease == nil:
		return rpctypes.ErrGRPCLeaseNotFound
	default:
		for _, key := range slices.Sorted(maps.Keys(lease.keys)) {
			engine.writer.executeDeleteRange(&wire.Operation{Span: wire.Span{Key: key}})
		}
		delete(engine.metadata.Leases, id)
	}
	return nil
}

// putKey applies a put at the writer's revision and returns the previous record, or nil.
func (engine *Engine) putKey(put *wire.Operation) *record {
	written, previous := engine.cache.putKey(put.Key, put.Value, put.Lease, engine.writer.writeRevision)
	engine.detachLease(previous)
	if put.Lease != 0 {
		engine.metadata.Leases[put.Lease].keys[written.getKey()] = struct{}{}
	}
	engine.events = append(engine.events, event{revision: written.modRevision, subject: written, previous: previous})
	return previous
}

func (engine *Engine) deleteKey(previous *record) {
	engine.cache.deleteKey(previous.getKey(), engine.writer.writeRevision)
	engine.detachLease(previous)
	deletion := event{revision: engine.writer.writeRevision, subject: previous, previous: previous, isDelete: true}
	if previous.modRevision == deletion.revision { // this transaction has put the key
		for _, earlier := range slices.Backward(engine.events) {
			if earlier.revision == deletion.revision && earlier.subject.getKey() == previous.getKey() {
				deletion.previous = earlier.previous
			}
		}
	}
	engine.events = append(engine.events, deletion)
}

func (engine *Engine) detachLease(previous *record) {
	if previous != nil && previous.lease != 0 {
		delete(engine.metadata.Leases[previous.lease].keys, previous.getKey())
	}
}

// ListLeases returns the TTL in seconds of each lease.
func (engine *Engine) ListLeases() map[int64]int64 {
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	ttls := make(map[int64]int64, len(engine.metadata.Leases))
	for id, lease := range engine.metadata.Leases {
		ttls[id] = lease.TTL
	}
	return ttls
}

// GetLease returns the TTL of a lease, 0 if it does not exist, and its keys if withKeys is set.
func (engine *Engine) GetLease(id int64, withKeys bool) (ttl int64, keys [][]byte) {
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	lease := engine.metadata.Leases[id]
	if lease == nil {
		return 0, nil
	}
	if withKeys {
		for _, key := range slices.Sorted(maps.Keys(lease.keys)) {
			keys = append(keys, []byte(key))
		}
	}
	return lease.TTL, keys
}
