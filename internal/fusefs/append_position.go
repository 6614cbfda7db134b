package fusefs

import (
	"context"
	"math"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
)

// movesPosition reports whether call is a write that sets the position of its descriptor.
func movesPosition(call procinfo.Call) bool {
	if call.Number == unix.SYS_PWRITEV2 {
		return call.Arguments[3] == math.MaxUint64 || (call.Is32Bit && call.Arguments[3] == math.MaxUint32)
	}
	return call.Number == unix.SYS_WRITE || call.Number == unix.SYS_WRITEV
}

// prepareFirstAppend precedes an append through a handle that is not subscribed, because it has O_APPEND from F_SETFL or the call
// has RWF_APPEND. If the kernel has computed the position from an old size, the call has no effect and restarts with the current one.
func (o *operations) prepareFirstAppend(ctx context.Context, handle *openFile, in *fuse.WriteIn) error {
	if isCurrent, err := handle.SubscribeForAppend(ctx, in.Offset); isCurrent || err != nil {
		return err
	}
	outcome := make(chan error, 1)
	outcome <- nil
	o.newCallControl(ctx, &in.InHeader).TryRestartAfter(outcome) // A traced caller gets EINTR.
	return syscall.EINTR
}
