package state

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/leasefs/leasefs/internal/store/readlease"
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
	// FormerHolders has the followers' answers to the command's holder queries. Apply does not use it.
	FormerHolders readlease.Groups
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

// pendingCommand is a command of the entries in Apply. result is nil if no client waits on this replica.
type pendingCommand struct {
	Command
	result *Result
}

// getParsedRequest returns the request if the proposer has parsed it, or nil.
func (command pendingCommand) getParsedRequest() *wire.Operation {
	if command.result == nil {
		return nil
	}
	return command.result.Request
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
		if err := engine.queueEntry(entry); err != nil {
			engine.failure = fmt.Errorf("apply log entry %d: %w", entry.Index, err)
			return engine.failure
		}
	}
	engine.cache.insertRanges(engine.loads.takeRanges())
	engine.loadForeignKeys(engine.commands)
	engine.applyCommands(engine.commands)
	clear(engine.commands)
	engine.commands = engine.commands[:0]
	if err := engine.cache.disk.err; err != nil {
		engine.failure = fmt.Errorf("apply log entries up to %d: %w", engine.metadata.Index, err)
		return engine.failure
	}
	engine.refreshView()
	engine.revision.Store(engine.metadata.Revision)
	engine.History.appendEvents(engine.events, engine.metadata.Revision)
	engine.parallel.partitions.sampleEvents(engine.events)
	clear(engine.events)
	engine.events = engine.events[:0]
	return nil
}

// queueEntry appends the commands of entry to engine.commands, and applies the rest of it.
func (engine *Engine) queueEntry(entry Entry) error {
	for index, remaining := 0, entry.Commands; len(remaining) > 0; index++ {
		var command pendingCommand
		var ok bool
		if command.Command, remaining, ok = cutCommand(remaining); !ok {
			return fmt.Errorf("command %d is truncated", index)
		}
		if entry.Results != nil {
			command.result = entry.Results[index]
		}
		engine.commands = append(engine.commands, command)
	}
	if entry.Members != nil {
		engine.metadata.Members = entry.Members
	}
	engine.metadata.Index, engine.metadata.Term = entry.Index, entry.Term
	return nil
}

func (engine *Engine) applySerially(commands []pendingCommand) {
	var discarded Result
	for _, command := range commands {
		if engine.cache.disk.err != nil {
			return
		}
		result := command.result
		if result == nil {
			result, discarded.Response = &discarded, engine.executor.Buffer[:0]
		}
		engine.executor = executor{
			Encoder: wire.Encoder{Buffer: result.Response}, writer: &engine.writer, leases: engine.metadata.Leases, disk: &engine.cache.disk,
			revision: engine.metadata.Revision, writeRevision: engine.metadata.Revision + 1,
			discardResponse: command.result == nil, matches: engine.executor.matches,
		}
		result.Err = engine.applyCommand(command.Command, command.getParsedRequest())
		result.Response, engine.metadata.Revision = engine.executor.Buffer, engine.executor.revision
		if command.result != nil {
			engine.executor.Buffer = nil // the buffer belongs to the client's goroutine
		}
	}
}

func (engine *Engine) applyCommand(command Command, operation *wire.Operation) (err error) {
	if command.Kind < kindGrantLease {
		if operation == nil {
			if operation, err = engine.parser.Parse(command.Kind, command.Payload); err != nil {
				return err
			}
		}
		eventStart := len(engine.events)
		err = engine.executor.executeRequest(operation)
		engine.updateLeaseKeys(engine.events[eventStart:])
		return err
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
			engine.executor.executeDeleteRange(&wire.Operation{Span: wire.Span{Key: key}})
		}
		delete(engine.metadata.Leases, id)
	}
	return nil
}

func (engine *Engine) updateLeaseKeys(events []event) {
	for _, change := range events {
		if change.detachesLease() {
			delete(engine.metadata.Leases[change.getReplaced().lease].keys, change.subject.getKey())
		}
		if !change.isDelete && change.subject.lease != 0 {
			engine.metadata.Leases[change.subject.lease].keys[change.subject.getKey()] = struct{}{}
		}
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
