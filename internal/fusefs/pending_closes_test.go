package fusefs

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/meta"
)

const markedInode = meta.RootInode + 1

// markerDiscarder serves one file. It drops a marker, as the kernel does with its queue when the connection ends.
type markerDiscarder struct {
	transport.Handler
	server    *Server
	discarded chan struct{}
}

func (d markerDiscarder) Inspect(r transport.Request) (needsAnswer bool) {
	switch header := r.GetHeader(); header.Opcode {
	case transport.OpNotifyReply:
		close(d.discarded)
	case transport.OpGetAttributes:
		sendReply(d.server, header.Unique, fuse.OK, fuse.AttrOut{Attr: fuse.Attr{Mode: unix.S_IFDIR | 0o777}})
	case transport.OpLookup:
		sendReply(d.server, header.Unique, fuse.OK, fuse.EntryOut{NodeId: markedInode, Attr: fuse.Attr{Mode: unix.S_IFREG}})
	default:
		sendReply(d.server, header.Unique, fuse.ENOSYS, struct{}{})
	}
	return false
}

func TestWaitForWritebackReturnsWhenTheConnectionEnds(t *testing.T) {
	if unix.Geteuid() != 0 {
		t.Skip("a mount needs root")
	}
	mountPoint := t.TempDir()
	device, err := transport.Mount("test", mountPoint, nil, 1<<20)
	require.NoError(t, err)
	defer device.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	handler, results := markerDiscarder{server: &Server{device: device}, discarded: make(chan struct{})}, make(chan error, 2)
	go func() { results <- device.Serve(handler) }()
	descriptor, err := unix.Open(mountPoint+"/file", unix.O_PATH|unix.O_CLOEXEC, 0)
	require.NoError(t, errors.Join(err, device.Unmount()))

	go func() { results <- handler.server.WaitForWriteback(ctx, markedInode) }()
	require.NoError(t, errors.Join(waitForChannel(ctx, handler.discarded), unix.Close(descriptor)))
	require.NoError(t, <-results)
	require.NoError(t, <-results)
}
