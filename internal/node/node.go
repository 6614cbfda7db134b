// Package node assembles the layers of the file system into the two things that a machine does with
// a volume: format it, and serve a mount of it.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"time"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/eventloop"
	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/fusefs"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/fusefs/watchdog"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/volume"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	minMemoryLimit = 32 << 20
	joinTimeout    = time.Minute
	leaveTimeout   = 10 * time.Second
	hotInodeCount  = 20
)

// Config describes a mount.
type Config struct {
	Store kv.Config
	// StoreTLS names the files of Store.TLS, for the watchdog.
	StoreTLS   watchdog.TLSPaths
	Disk       string
	MountPoint string
	Fence      fence.Config
	// MemoryLimit is in bytes. 0 means vfs.DefaultMemoryLimit.
	MemoryLimit int64
	// FenceGrace is membership.Config.Grace.
	FenceGrace time.Duration
	// MountOptions are allow_other and generic options such as ro, suid and dev.
	MountOptions []string
	// KeepsMount leaves the mount attached at a stop, so that calls fail instead of using the directory beneath.
	KeepsMount bool
	// Snapshot, if set, names a snapshot to serve read-only, without joining the volume.
	Snapshot string
	// Version is that of leasefs.
	Version string
	// Ready, if set, is called once the mount serves.
	Ready func(*Node)
}

// Validate checks the settings that depend on neither the store nor the disk.
func (c *Config) Validate() error {
	if c.MemoryLimit != 0 && c.MemoryLimit < minMemoryLimit {
		return fmt.Errorf("--memory-limit is %d bytes, expected at least %dMiB; a size needs its unit, as in 4GiB", c.MemoryLimit, minMemoryLimit>>20)
	}
	if c.FenceGrace != 0 && (c.FenceGrace < membership.MinGrace || c.FenceGrace > membership.MaxGrace) {
		return fmt.Errorf("--fence-grace is %s, expected %s to %s", c.FenceGrace, membership.MinGrace, membership.MaxGrace)
	}
	return transport.CheckMountOptions(c.MountOptions)
}

// Node is a mount that is being served. That of a snapshot has no fs.
type Node struct {
	fs     *vfs.FileSystem
	device *disk.Device
}

// CheckHealth returns an error unless the node is a member with a recent heartbeat, and its disk answers.
func (n *Node) CheckHealth() error {
	if n.fs == nil {
		return n.device.CheckConnections()
	}
	return errors.Join(n.fs.CheckHealth(), n.device.CheckConnections())
}

// ListHotInodes returns the inodes with the most requests among those in use.
func (n *Node) ListHotInodes() []vfs.HotInode {
	if n.fs == nil {
		return nil
	}
	return n.fs.ListHotInodes(hotInodeCount)
}

// Run serves a mount until ctx ends or it is unmounted, then leaves the volume cleanly.
func Run(ctx context.Context, config Config) (err error) {
	if err := config.Validate(); err != nil {
		return err
	}
	config.MemoryLimit = cmp.Or(config.MemoryLimit, vfs.DefaultMemoryLimit)
	// The rest of the limit is for the program's code, the slabs and the fence's write buffers.
	chunkio.LimitSlabs(config.MemoryLimit / 16)
	debug.SetMemoryLimit(config.MemoryLimit * 3 / 4)
	debug.SetGCPercent(400)

	client, device, err := openVolume(ctx, config.Store, config.Disk)
	if err != nil {
		return err
	}
	defer client.Close()
	defer func() { err = errors.Join(err, device.Close()) }()
	joinContext, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	record, err := volume.Load(joinContext, client, device)
	if err != nil {
		return err
	}
	if config.Snapshot != "" {
		return serveSnapshot(ctx, config, client, device, record)
	}
	method, err := fence.New(config.Fence, device, record.UUID)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, method.Close()) }()

	if err := membership.CheckCopiedStore(joinContext, client); err != nil {
		return err
	}
	member := membership.Config{Client: client, Fence: method, NodeName: config.Fence.NodeName, Version: config.Version, Grace: config.FenceGrace, Now: wait.GetBootTime}
	if err := member.SetDiskBytes(device, record); err != nil {
		return err
	}

	server := fusefs.NewServer()
	server.Volume = watchdog.Volume{Endpoints: config.Store.Endpoints, Name: config.Store.Volume, UUID: record.UUID, TLS: config.StoreTLS}
	fs, err := vfs.Start(joinContext, vfs.Config{
		Membership: member, Volume: record, Disk: chunkio.RestrictReads(device, record), Kernel: server, MemoryLimit: config.MemoryLimit, WallClock: time.Now,
	})
	if err != nil {
		return err
	}
	if err := markOrphanedFiles(joinContext, fs, record.UUID); err != nil {
		return errors.Join(err, leaveVolume(fs))
	} else if err := server.Mount(fs, config.Disk, config.MountPoint, config.MountOptions); err != nil {
		return errors.Join(err, leaveVolume(fs))
	}
	eventloop.AdaptProcessors()
	err = serveMount(ctx, config, server, &Node{fs, device})
	return errors.Join(err, stopNode(config, server, fs))
}

func openVolume(ctx context.Context, store kv.Config, diskPath string) (*kv.Client, *disk.Device, error) {
	device, err := disk.Open(diskPath)
	if err != nil {
		return nil, nil, err
	}
	client, err := kv.Connect(ctx, store)
	if err != nil {
		return nil, nil, errors.Join(err, device.Close())
	}
	return client, device, nil
}

func serveMount(ctx context.Context, config Config, server *fusefs.Server, node *Node) error {
	served := make(chan error, 1)
	go func() { served <- server.Serve() }()
	for ready := server.Ready(); ; {
		select {
		case <-ready:
			slog.Info("serving", "mount", config.MountPoint)
			if ready = nil; config.Ready != nil {
				config.Ready(node)
			}
		case err := <-served:
			return err
		case <-ctx.Done():
			slog.Info("unmounting", "mount", config.MountPoint, "keep_mount", config.KeepsMount, "cause", context.Cause(ctx))
			return nil
		}
	}
}

func leaveVolume(fs *vfs.FileSystem) error {
	ctx, cancel := context.WithTimeout(context.Background(), leaveTimeout)
	defer cancel()
	if err := fs.Close(ctx); err != nil {
		return fmt.Errorf("leave the volume: %w", err)
	}
	slog.Info("left the volume")
	return nil
}
