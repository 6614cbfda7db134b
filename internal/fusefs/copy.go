package fusefs

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/vfs"
)

// CopyFileRange copies what fits in one transfer. It declines any other call, on which the kernel copies
// with a splice, because the kernel ignores all attributes of the destination until the reply, and then
// discards the pages of the range, even dirty ones. A synchronous write would meanwhile wait for other
// nodes, which may be waiting for this kernel to apply their attributes.
func (o *operations) CopyFileRange(cancel <-chan struct{}, in *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
	ctx, destination := interruption(cancel), o.files.get(in.FhOut)
	if in.Len <= transport.MaxTransferBytes && in.NodeId != in.NodeIdOut && !destination.isSynchronous && !destination.HasMapping() &&
		destination.TryStartInvalidatingCall(in.Pid) {
		defer o.server.blockStats(ctx, &in.InHeader, in.NodeIdOut)()
		length, err := o.copyRange(ctx, in, destination)
		return uint32(length), toStatus(err)
	}
	return 0, fuse.ENOTSUP
}

func (o *operations) copyRange(ctx context.Context, in *fuse.CopyFileRangeIn, destination *openFile) (int, error) {
	source, buffer := o.files.get(in.FhIn), chunkio.GetBuffer(int(in.Len))
	defer chunkio.PutBuffer(buffer)
	length, err := source.Read(ctx, in.OffIn, buffer)
	if err != nil || length == 0 {
		return 0, err
	}
	return length, destination.Write(ctx, in.OffOut, buffer[:length], vfs.WriteOptions{ClearsPrivileges: in.Uid != 0})
}
