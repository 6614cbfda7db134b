// Package readfailure keeps a program from taking a failed read for the end of its input.
//
// R, htslib, Perl and the shells do that, and then exit with 0 on a part of the file. So the error comes with SIGBUS, as for a
// mapping. A program that ignores or handles that signal gets only the error, as with SIGPIPE.
package readfailure

import (
	"context"
	"log/slog"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
)

// MayCutStream reports whether in continues a program's read of a descriptor that has no other way to show a failure.
func MayCutStream(in *fuse.ReadIn) bool {
	return in.Offset > 0 && in.ReadFlags&fuse.READ_LOCKOWNER != 0 && in.Flags&unix.O_ACCMODE == unix.O_RDONLY && in.Pid != 0
}

// SignalReader precedes the failure of in, which a fence or the end of the node has caused. A positional or asynchronous read
// gets no signal, because its caller has asked for a range that it knows to exist.
func SignalReader(ctx context.Context, proc *procinfo.Reader, in *fuse.ReadIn) {
	if !MayCutStream(in) {
		return
	} else if call, isKnown := proc.ReadCall(ctx, in.Pid); isKnown && call.Number != unix.SYS_READ && call.Number != unix.SYS_READV {
		return
	} else if proc.IsKilled(in.Pid) {
		return
	}
	name, signal := proc.ReadName(in.Pid), proc.SelectFaultSignal(in.Pid, unix.SIGBUS)
	if signal == 0 {
		return
	}
	// The kernel prefers that thread, and selects another if it blocks the signal.
	if err := unix.Kill(int(in.Pid), signal); err != nil {
		slog.Error("cannot signal a process whose read fails", "pid", in.Pid, "name", name, "inode", in.NodeId, "error", err)
	} else {
		slog.Warn("signalled a process whose read fails within a file", "signal", unix.SignalName(signal), "pid", in.Pid, "name", name, "inode", in.NodeId, "offset", in.Offset)
	}
}
