package fusefs

import (
	"context"
	"os"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/sparse"
	"github.com/leasefs/leasefs/internal/vfs"
)

// unlinkPrototype selects an unsafe way to commit the unlinks of one directory concurrently: "retry" or "parent".
// Both are off by default, and only for measurements. See journal/decisions/unlinks-of-one-directory.md.
var unlinkPrototype = os.Getenv("LEASEFS_UNSAFE_UNLINK_PROTOTYPE")

// retriedUnlink is an UNLINK that got ESTALE, and that commits in the retry's permission check of its parent.
// Only the requests of its thread access it.
type retriedUnlink struct {
	parent      uint64
	name        string
	victim      fuse.EntryOut
	isArmed     bool
	isCommitted bool
}

var retriedUnlinks sparse.Map[uint32, *retriedUnlink]

// tryAnswerUnlinkPrototype answers the requests that differ from those of an ordinary unlink.
func (o *operations) tryAnswerUnlinkPrototype(cancel <-chan struct{}, e *exchange, opcode uint32) (_ fuse.Status, isAnswered bool) {
	const lookup, getAttributes, unlink = 1, 3, 10
	if unlinkPrototype != "retry" || (opcode != lookup && opcode != getAttributes && opcode != unlink) {
		return 0, false
	}
	header := getArguments[fuse.InHeader](e)
	state := retriedUnlinks.Get(header.Pid)
	if state == nil || state.parent != header.NodeId {
		return 0, false
	}
	switch {
	case opcode == getAttributes && state.isArmed && !state.isCommitted:
		options := vfs.RemovalOptions{Victim: state.victim.Ino, RejectsLinkedFile: true}
		if state.isCommitted = o.fs.RemoveWithOptions(interruption(cancel), o.getInode(state.parent), state.name, false, options) == nil; !state.isCommitted {
			retriedUnlinks.Remove(header.Pid, state)
		}
	case opcode == getAttributes || e.takeName() != state.name:
	case opcode == lookup && state.isCommitted:
		*makeResult[fuse.EntryOut](e) = state.victim
		return fuse.OK, true
	case opcode == unlink && state.isCommitted:
		retriedUnlinks.Remove(header.Pid, state)
		o.server.retryingThreads.Remove(header.Pid, o.server.retryingThreads.Get(header.Pid))
		return fuse.OK, true
	case opcode == unlink && !state.isArmed && !o.retries.HasPending(header.Pid):
		state.isArmed = true
		return fuse.Status(syscall.ESTALE), true
	}
	return 0, false
}

// noteLookupForPrototype follows a successful LOOKUP, and may replace the node id in out.
func (o *operations) noteLookupForPrototype(ctx context.Context, header *fuse.InHeader, name string, out *fuse.EntryOut) {
	if unlinkPrototype == "parent" {
		out.SetEntryTimeout(0) // A cached name is not looked up.
	}
	if unlinkPrototype == "" || out.IsDir() != (unlinkPrototype == "parent") {
		return
	}
	directory := header.NodeId
	if out.IsDir() {
		directory = out.Ino
	}
	if _, isContended := o.fs.NotePathCall(o.getInode(directory), header.Pid); !isContended {
		return
	}
	call, isKnown := o.server.proc.ReadCall(ctx, header.Pid)
	if !isKnown || !call.IsRemoval() || call.IsRename() {
		return
	} else if !out.IsDir() {
		if state := retriedUnlinks.Get(header.Pid); state == nil || !state.isArmed {
			retriedUnlinks.Set(header.Pid, &retriedUnlink{parent: header.NodeId, name: name, victim: *out})
		}
	} else if path, _ := call.GetPath(0); o.server.readFinalName(header.Pid, path.Address, name) != "" {
		o.server.directories.DropLookups(out.NodeId, 1)
		out.NodeId = o.server.directories.AddPrivateNode(out.Ino)
	}
}
