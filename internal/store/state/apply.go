package state

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/leasefs/leasefs/internal/kvproto/wire"
	"github.com/leasefs/leasefs/internal/prefetch"
)

// Command kinds beyond those of package wire.
const (
	kindGrantLease wire.Kind = iota + 16
	kindRevokeLease
)

// typicalOutcomeBytes is what a buffer reserves for the outcomes of one command.
const typicalOutcomeBytes = 16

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

func (command Command) isForLease() bool { return command.Kind >= kindGrantLease }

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

	// responseBytes is what the last execution has appended to Response.
	responseBytes int
	outcomes      wire.Outcomes
}

// Entry is a committed log entry.
type Entry struct {
	Index, Term uint64
	Commands    []byte
	// Results has one element per command, or is nil if no client waits on this replica.
	Results []*Result
	// Outcomes is empty, or what AppendOutcomes has returned for this entry on another replica.
	Outcomes string
	// Members, if not nil, replaces the member list.
	Members []Member
}

// AppendOutcomes follows Apply of an entry with Results, and encodes the outcomes of its compares.
func (entry Entry) AppendOutcomes(buffer []byte) []byte {
	buffer = slices.Grow(buffer, typicalOutcomeBytes*len(entry.Results))
	for _, result := range entry.Results {
		buffer = protowire.AppendString(protowire.AppendTag(buffer, 1, protowire.BytesType), string(result.outcomes))
	}
	return buffer
}

// pendingCommand is a command of the entries in Apply. result is nil if no client waits on this replica.
type pendingCommand struct {
	Command
	result   *Result
	outcomes wire.Outcomes
	// prepareCommands sets one of these, unless the command is for a lease.
	request  *wire.Operation
	parseErr error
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
	engine.mutex.applied.Lock()
	entries = engine.commitSpeculations(entries)
	if engine.mutex.applied.Unlock(); len(entries) == 0 {
		return nil
	}
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	if entries = engine.commitSpeculations(entries); len(entries) == 0 {
		return nil
	}
	engine.discardSpeculations()
	defer engine.clearCommands()
	for _, entry := range entries {
		if entry.Index <= engine.metadata.Index {
			continue
		}
		if err := engine.queueCommands(entry); err != nil {
			engine.failure = fmt.Errorf("apply log entry %d: %w", entry.Index, err)
			return engine.failure
		}
		if entry.Members != nil {
			engine.metadata.Members = entry.Members
		}
		engine.metadata.Index, engine.metadata.Term = entry.Index, entry.Term
	}
	engine.executeCommands(true)
	if err := engine.cache.disk.err; err != nil {
		engine.failure = fmt.Errorf("apply log entries up to %d: %w", engine.metadata.Index, err)
		return engine.failure
	}
	engine.refreshView()
	engine.events = engine.publishEvents(engine.events, engine.cache.revision)
	return nil
}

// publishEvents follows the view of revision. It returns the memory of events. The caller holds mutex.applied.
func (engine *Engine) publishEvents(events []event, revision int64) []event {
	engine.metadata.Revision = revision
	engine.revision.Store(revision)
	engine.History.appendEvents(events, revision)
	clear(events)
	return events[:0]
}

// queueCommands appends the commands of entry to engine.commands.
func (engine *Engine) queueCommands(entry Entry) error {
	outcomes := wire.FieldReader{Remaining: entry.Outcomes}
	for index, remaining := 0, entry.Commands; len(remaining) > 0; index++ {
		var command pendingCommand
		var ok bool
		if command.Command, remaining, ok = cutCommand(remaining); !ok {
			return fmt.Errorf("command %d is truncated", index)
		}
		if entry.Results != nil {
			command.result = entry.Results[index]
			prefetch.Object(command.result)
		} else if outcomes.ReadNext() {
			command.outcomes = wire.Outcomes(outcomes.Bytes)
		}
		engine.commands = append(engine.commands, command)
	}
	return nil
}

func (engine *Engine) clearCommands() {
	clear(engine.commands)
	engine.commands = engine.commands[:0]
}

// executeCommands runs engine.commands on the cache. The caller holds mutex.cache, and with isCommitted all of mutex.
func (engine *Engine) executeCommands(isCommitted bool) {
	engine.cache.insertRanges(engine.loads.takeRanges())
	engine.loadForeignKeys(engine.commands)
	for remaining := engine.commands; len(remaining) > 0; {
		count := engine.prepareCommands(remaining)
		engine.warmer.warmCommands(&engine.cache.tree, remaining[:count])
		engine.executePrepared(remaining[:count], isCommitted)
		remaining = remaining[count:]
	}
}

// prepareCommands parses the first commands, up to warmedBytes, and returns their number.
func (engine *Engine) prepareCommands(commands []pendingCommand) (count int) {
	engine.parser.Reset()
	for size := 0; count < len(commands) && size < warmedBytes; count++ {
		command := &commands[count]
		if command.request = command.getParsedRequest(); command.request == nil && !command.isForLease() {
			if command.request, command.parseErr = engine.parser.ParseNext(command.Kind, command.Payload, command.outcomes); command.parseErr != nil {
				command.request = nil
			}
		}
		size += len(command.Payload)
	}
	return count
}

func (engine *Engine) executePrepared(commands []pendingCommand, isCommitted bool) {
	var discarded Result
	engine.executor.outcomes = make([]byte, 0, typicalOutcomeBytes*len(commands))
	for _, command := range commands {
		if engine.cache.disk.err != nil {
			return
		}
		result := command.result
		if result == nil {
			result, discarded = &discarded, Result{Response: engine.executor.Buffer[:0]}
		}
		prefix, eventStart := result.Response[:len(result.Response)-result.responseBytes], len(engine.events)
		engine.executor = executor{
			Encoder: wire.Encoder{Buffer: prefix}, writer: &engine.writer, leases: engine.metadata.Leases, disk: &engine.cache.disk,
			revision: engine.cache.revision, writeRevision: engine.cache.revision + 1,
			discardResponse: command.result == nil, matches: engine.executor.matches, outcomes: engine.executor.outcomes[len(engine.executor.outcomes):],
		}
		result.Err = engine.executeCommand(command)
		result.Response, result.responseBytes = engine.executor.Buffer, len(engine.executor.Buffer)-len(prefix)
		result.outcomes = wire.Outcomes(wire.ViewAsString(engine.executor.outcomes))
		if engine.cache.revision = engine.executor.revision; isCommitted && !command.isForLease() {
			engine.updateLeaseKeys(engine.events[eventStart:])
		}
		if command.result != nil {
			engine.executor.Buffer = nil // the buffer belongs to the client's goroutine
		}
	}
}

func (engine *Engine) executeCommand(command pendingCommand) error {
	if command.request != nil {
		return engine.executor.executeRequest(command.request)
	} else if command.parseErr != nil {
		return command.parseErr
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
