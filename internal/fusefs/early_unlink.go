package fusefs

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/calltrace"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
)

// unlinkOutsideDirectoryLock is a prototype. If other calls wait for the kernel's lock of the directory, it replies before the commit,
// and stops the caller at the end of its system call until the outcome is known. It is not safe; see journal/decisions/kernel-requests.md.
func (o *operations) unlinkOutsideDirectoryLock(cancel <-chan struct{}, claim *transport.ReplyClaim, header *fuse.InHeader, name string) fuse.Status {
	if !o.fs.HasLookupWaiters(o.getInode(header.NodeId)) {
		return o.Unlink(cancel, header, name)
	}
	control, actions := o.newCallControl(interruption(cancel), header), make(chan calltrace.Action, 1)
	call, isKnown := control.readCall()
	isWaiting := func() bool {
		current, isKnown := control.readCall()
		return isKnown && current == call
	}
	stopped := calltrace.Call{Thread: header.Pid, FirstArgument: call.Arguments[0], Is32Bit: call.Is32Bit, IsWaiting: isWaiting}
	if !isKnown || !call.IsRemoval() || o.server.watchdog.StopCall(stopped, func(context.Context) calltrace.Action { return <-actions }) != nil {
		return o.Unlink(cancel, header, name)
	} else if !claim.TryAcquire() {
		actions <- calltrace.Fail
		return fuse.EIO
	}
	o.server.device.WriteReply(transport.EncodeStatus(header.Unique, fuse.OK))
	header.Unique = answeredEarly
	switch status := o.Unlink(nil, header, name); status {
	case fuse.OK:
		actions <- calltrace.Return
	case fuse.EIO:
		actions <- calltrace.Fail
	default:
		actions <- calltrace.Repeat
	}
	return fuse.OK
}
