package node

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/snapshot"
	"github.com/leasefs/leasefs/internal/snapshot/snapshotfs"
)

// serveSnapshot serves a read-only mount of config.Snapshot until ctx ends or it is unmounted.
func serveSnapshot(ctx context.Context, config Config, client *kv.Client, device *disk.Device, record meta.Volume) error {
	if errors.Is(membership.CheckNotRestored(ctx, client, device, record), meta.ErrStoreRestored) || errors.Is(membership.CheckCopiedStore(ctx, client), meta.ErrStoreRestored) {
		record.MayHaveReusedBlocks = true // The recovery has not stored that yet.
	}
	reader, err := snapshot.OpenForSalvage(ctx, client, config.Snapshot)
	if err != nil {
		return err
	}
	descriptor, err := transport.MountDescriptor(transport.SnapshotSubtype, config.Disk, config.MountPoint, append(slices.Clone(config.MountOptions), "ro"))
	if err != nil {
		return err
	}
	attachment, err := transport.IdentifyAttachment(config.MountPoint)
	if err != nil {
		return err
	}
	// The server closes descriptor when the connection ends.
	connection, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return errors.Join(err, attachment.Detach(descriptor))
	}
	defer unix.Close(connection)
	server, err := snapshotfs.NewServer(ctx, reader, chunkio.RestrictReads(device, record), descriptor)
	if err != nil {
		return errors.Join(err, attachment.Detach(connection))
	}
	served := make(chan struct{})
	go func() {
		defer close(served)
		server.Serve()
	}()
	if slog.Info("serving", "mount", config.MountPoint, "snapshot", config.Snapshot); config.Ready != nil {
		config.Ready(&Node{device: device})
	}
	select {
	case <-served:
	case <-ctx.Done():
	}
	if config.KeepsMount {
		return nil
	}
	return attachment.Detach(connection)
}
