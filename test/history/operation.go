// Package history defines the record of what clients sent to a file system and what they got
// back, and reads and writes that record. Package workload produces histories, and package check
// compares them with the promises. None of the three imports the file system, apart from its io_uring client.
package history

import (
	"fmt"
	"math"
	"strings"
	"time"
)

// Workload names a family of operations that has its own checker.
type Workload string

// The workloads. journal/details/test-coverage.md describes each.
const (
	Names     Workload = "names"
	Tree      Workload = "tree"
	Registers Workload = "registers"
	Versions  Workload = "versions"
	Publish   Workload = "publish"
	Durable   Workload = "durable"
	Appends   Workload = "appends"
	Locks     Workload = "locks"
	Quiet     Workload = "quiet"
	Archives  Workload = "archives"
	Owned     Workload = "owned"
	// These run only where a WorkloadSet selects them.
	Mixed        Workload = "mixed"
	Ranges       Workload = "ranges"
	SplitAppends Workload = "split_appends"
	// Roots holds the clients' opens of the run's directory.
	Roots Workload = "roots"
	// Faults holds the injected faults: Action is the kind, and Node the target or AllNodes.
	Faults Workload = "faults"
)

// Workloads lists the workloads that clients run by default.
var Workloads = []Workload{Names, Tree, Registers, Versions, Publish, Durable, Appends, Locks, Quiet, Archives, Owned}

// WorkloadSet names the workloads of a run.
type WorkloadSet string

// The workload sets.
const (
	DefaultSet WorkloadSet = ""
	MixedSet   WorkloadSet = "mixed"
	// ExtendedSet has fallocate, io_uring and split appends. Its audit also works on a snapshot.
	ExtendedSet WorkloadSet = "extended"
)

// SelectWorkloads returns the workloads of set, or nil if set is unknown. The first is in no other set.
func SelectWorkloads(set WorkloadSet) []Workload {
	return map[WorkloadSet][]Workload{DefaultSet: Workloads, MixedSet: {Mixed}, ExtendedSet: {Ranges, SplitAppends, Publish, Durable}}[set]
}

// Action names one system call, or a short fixed sequence of them.
type Action string

// The actions.
const (
	Create          Action = "create"
	CreateExclusive Action = "create_exclusive"
	CreateChild     Action = "create_child"
	UnlinkChild     Action = "unlink_child"
	Mkdir           Action = "mkdir"
	Rmdir           Action = "rmdir"
	Unlink          Action = "unlink"
	Link            Action = "link"
	Rename          Action = "rename"
	RenameNoReplace Action = "rename_noreplace"
	RenameExchange  Action = "rename_exchange"
	Stat            Action = "stat"
	StatParent      Action = "stat_parent"
	List            Action = "list"
	Open            Action = "open"
	Close           Action = "close"
	Read            Action = "read"
	ReadReplaced    Action = "read_replaced"
	Write           Action = "write"
	WriteTemporary  Action = "write_temporary"
	Truncate        Action = "truncate"
	Allocate        Action = "allocate"
	Zero            Action = "zero"
	Chmod           Action = "chmod"
	Commit          Action = "commit"
	LockShared      Action = "lock_shared"
	LockExclusive   Action = "lock_exclusive"
)

const (
	// AllNodes is the Node of a fault that can affect every node.
	AllNodes = -1
	// NoNode is the Node of a fault that must not make any call fail.
	NoNode = -2
	// Never is the Return of a call that did not return.
	Never = int64(math.MaxInt64 / 2)
	// NoReturn is the Error of a call that did not return.
	NoReturn = "no return"
	// Killed is the Error of a call whose process was killed. Its Return is a time after the exit.
	Killed = "killed"
	// HolderKilled is the Error of the call that has found its lock process killed by the file system.
	HolderKilled = "lock holder killed"
)

// Operation is one call and its result. Times are in nanoseconds of the recorder's Clock.
type Operation struct {
	// ID increases with each call of one recorder.
	ID       uint64   `json:"id"`
	Node     int      `json:"node"`
	Workload Workload `json:"workload"`
	// Process is the process id of the recorder.
	Process int `json:"process,omitempty"`
	// Object names the unit that is checked independently of all others.
	Object string `json:"object,omitempty"`
	Action Action `json:"action"`
	Call   int64  `json:"call"`
	Return int64  `json:"return"`
	// OpenedAt is the time at which the descriptor was opened, if that was before Call.
	OpenedAt int64 `json:"opened_at,omitempty"`
	// IsAudit marks the final reads, which start after all clients and faults have ended.
	IsAudit bool `json:"audit,omitempty"`

	Name   string `json:"name,omitempty"`
	Target string `json:"target,omitempty"`
	Stamp  uint64 `json:"stamp,omitempty"`
	Offset int64  `json:"offset,omitempty"`
	Length int64  `json:"length,omitempty"`
	// Section identifies the critical section, for the operations of Locks.
	Section uint64 `json:"section,omitempty"`
	// IsBlocking marks a request that waits for an advisory lock.
	IsBlocking bool `json:"blocking,omitempty"`
	// HasAdvisoryLock marks a call through a descriptor that has taken an advisory lock.
	HasAdvisoryLock bool `json:"advisory_lock,omitempty"`
	// IsSynced marks an fsync, and a write with one or with O_SYNC.
	IsSynced bool `json:"synced,omitempty"`
	// HasNoExit marks a fault during which no process of its nodes ended.
	HasNoExit bool `json:"no_exit,omitempty"`

	Inode       uint64  `json:"inode,omitempty"`
	IsDirectory bool    `json:"directory,omitempty"`
	Size        int64   `json:"size,omitempty"`
	Mode        uint32  `json:"mode,omitempty"`
	Runs        []Run   `json:"runs,omitempty"`
	Entries     []Entry `json:"entries,omitempty"`
	// IsPaged marks a listing that took several getdents calls, and so is not one snapshot.
	IsPaged bool `json:"paged,omitempty"`

	// Answer is an errno that states a fact, such as ENOENT. The call had no effect.
	Answer string `json:"answer,omitempty"`
	// Error is any other failure. The call may or may not take effect, at any later time.
	Error string `json:"error,omitempty"`
	// CloseError is the errno of the close that has followed a write's EDQUOT in the same operation.
	CloseError string `json:"close_error,omitempty"`
}

// Entry is one line of a directory listing.
type Entry struct {
	Name        string `json:"name"`
	Inode       uint64 `json:"inode"`
	IsDirectory bool   `json:"directory,omitempty"`
}

// HasFailed reports whether the outcome of the operation is unknown.
func (o Operation) HasFailed() bool { return o.Error != "" }

// GetStart returns the earliest time at which a fault can have affected the operation.
func (o Operation) GetStart() int64 {
	if o.OpenedAt != 0 {
		return o.OpenedAt
	}
	return o.Call
}

// String formats the operation on one line, without its zero fields.
func (o Operation) String() string {
	var line strings.Builder
	end := "never"
	if o.Return < Never {
		end = fmt.Sprintf("%.6f", time.Duration(o.Return).Seconds())
	}
	fmt.Fprintf(&line, "[%.6f, %s] node %d %s %s", time.Duration(o.Call).Seconds(), end, o.Node, o.Object, o.Action)
	appendField(&line, " %q", o.Name)
	appendField(&line, " target=%q", o.Target)
	appendField(&line, " section=%#x", o.Section)
	appendField(&line, " blocking=%t", o.IsBlocking)
	appendField(&line, " stamp=%#x", o.Stamp)
	appendField(&line, " offset=%d", o.Offset)
	appendField(&line, " length=%d", o.Length)
	appendField(&line, " inode=%d", o.Inode)
	appendField(&line, " directory=%t", o.IsDirectory)
	appendField(&line, " size=%d", o.Size)
	appendField(&line, " mode=%#o", o.Mode)
	if o.Runs != nil {
		fmt.Fprintf(&line, " runs=%s", FormatRuns(o.Runs))
	}
	for _, entry := range o.Entries[:min(len(o.Entries), 8)] {
		fmt.Fprintf(&line, " entry=%q:%d", entry.Name, entry.Inode)
	}
	appendField(&line, " opened_at=%.6f", time.Duration(o.OpenedAt).Seconds())
	appendField(&line, " audit=%t", o.IsAudit)
	appendField(&line, " answer=%s", o.Answer)
	appendField(&line, " error=%q", o.Error)
	return line.String()
}

func appendField[T comparable](line *strings.Builder, format string, value T) {
	var zero T
	if value != zero {
		fmt.Fprintf(line, format, value)
	}
}
