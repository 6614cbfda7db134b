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
	"sync"
	"time"

	"github.com/google/uuid"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/eventloop"
	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/fusefs"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/fusefs/watchdog"
	"github.com/leasefs/leasefs/internal/handover"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/volume"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	minMemoryLimit = 32 << 20
	joinTimeout    = time.Minute
	leaveTimeout   = 10 * time.Second
	// leaveCancelTimeout is how long a leave may take to return after leaveTimeout.
	leaveCancelTimeout = 2 * time.Second
	hotInodeCount      = 20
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
	// ReadCacheBytes is the memory for reused file data, in addition to MemoryLimit.
	ReadCacheBytes int64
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
	// Program is the path that a reload runs. HandOver is called with the id of that process, before it serves.
	Program  string
	HandOver func(successor int)
	// Predecessor, unless it is nil, has the mount.
	Predecessor *handover.Predecessor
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

// Run serves a mount until ctx ends, it is unmounted or another process takes it over. It then leaves the volume cleanly.
func Run(ctx context.Context, config Config) (err error) {
	if err := config.Validate(); err != nil {
		return err
	}
	config.MemoryLimit = cmp.Or(config.MemoryLimit, vfs.DefaultMemoryLimit)
	// The rest of the limit is for the program's code, the slabs and the fence's write buffers.
	chunkio.LimitSlabs(config.MemoryLimit / 16)
	debug.SetGCPercent(400)

	e := &environment{config: config, heapLimit: startHeapLimit(ctx, config.MemoryLimit), reloader: &reloader{requests: make(chan struct{}, 1)}, closeDisk: func() error { return nil }}
	if config.Predecessor == nil || !disk.IsRemotePath(config.Disk) { // An NBD export serves one process at a time.
		if err := e.openDisk(); err != nil {
			return err
		}
	}
	defer func() { err = errors.Join(err, e.closeDisk()) }()
	if e.client, err = kv.Connect(ctx, config.Store); err != nil {
		return err
	}
	defer e.client.Close()
	joinContext, cancel := context.WithTimeout(ctx, joinTimeout+config.Fence.GetAgentTimeLimit())
	defer cancel()
	if config.Snapshot != "" {
		record, err := volume.Load(joinContext, e.client, e.device)
		if err != nil {
			return err
		}
		return serveSnapshot(ctx, config, e.client, e.device, record)
	}
	var current *mount
	if config.Predecessor != nil {
		current, err = e.takeOver(ctx, config.Predecessor)
	} else {
		current, err = e.createMount(joinContext)
	}
	if err != nil {
		return err
	}
	eventloop.AdaptProcessors()
	return e.serve(ctx, current)
}

// environment is what the successive mounts of one process share. It has a second one only after a failed reload.
type environment struct {
	config    Config
	heapLimit *heapLimit
	client    *kv.Client
	reloader  *reloader
	// device is nil until openDisk, and after closeDisk. The rest is set by loadVolume.
	device    *disk.Device
	closeDisk func() error
	member    membership.Config
	volume    meta.Volume
}

func (e *environment) openDisk() error {
	device, err := disk.Open(e.config.Disk)
	if err != nil {
		return err
	}
	e.device, e.closeDisk = device, sync.OnceValue(func() (err error) {
		if e.member.Fence != nil {
			err = e.member.Fence.Close()
		}
		e.device, e.member = nil, membership.Config{}
		return errors.Join(err, device.Close())
	})
	return nil
}

// loadVolume has no effect after a success, until closeDisk.
func (e *environment) loadVolume(ctx context.Context) (err error) {
	if e.member.Fence != nil {
		return nil
	} else if e.device == nil {
		if err := e.openDisk(); err != nil {
			return err
		}
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, e.closeDisk())
		}
	}()
	record, err := volume.Load(ctx, e.client, e.device)
	if err != nil {
		return err
	} else if e.volume.UUID != uuid.Nil && e.volume.UUID != record.UUID {
		return fmt.Errorf("the store now has volume %s, expected %s", record.UUID, e.volume.UUID)
	}
	method, err := fence.New(e.config.Fence, e.device, record.UUID)
	if err != nil {
		return err
	}
	e.volume = record
	e.member = membership.Config{Client: e.client, Fence: method, NodeName: e.config.Fence.NodeName, Version: e.config.Version, Grace: e.config.FenceGrace, Now: wait.GetBootTime}
	if err := membership.CheckCopiedStore(ctx, e.client); err != nil {
		return err
	}
	return e.member.SetDiskBytes(e.device, record)
}

type mount struct {
	server *fusefs.Server
	fs     *vfs.FileSystem
	// served gets the result of Serve.
	served chan error
}

func (m *mount) startServing() {
	go func() { m.served <- m.server.Serve() }()
}

// join returns a mount without a connection. predecessor may be 0.
func (e *environment) join(ctx context.Context, predecessor uint64) (_ *mount, err error) {
	if err := e.loadVolume(ctx); err != nil {
		return nil, err
	}
	m, member, store := &mount{server: fusefs.NewServer(), served: make(chan error, 1)}, e.member, e.config.Store
	member.Predecessor, m.server.Reloader = predecessor, e.reloader
	m.server.Volume = watchdog.Volume{Endpoints: store.Endpoints, Name: store.Volume, UUID: e.volume.UUID, TLS: e.config.StoreTLS, Grace: e.config.FenceGrace}
	m.fs, err = vfs.Start(ctx, vfs.Config{
		Membership: member, Volume: e.volume, Disk: chunkio.RestrictReads(e.device, e.volume), Kernel: m.server, MemoryLimit: e.config.MemoryLimit, WallClock: time.Now,
		ReadCacheBytes: e.config.ReadCacheBytes, OnReadCacheUse: e.heapLimit.setReadCacheBytes,
	})
	return m, err
}

func (e *environment) createMount(ctx context.Context) (*mount, error) {
	m, err := e.join(ctx, 0)
	if err != nil {
		return nil, err
	} else if err := markOrphanedFiles(ctx, m.fs, e.volume.UUID); err != nil {
		return nil, errors.Join(err, leaveVolume(m.fs))
	} else if err := m.server.Mount(m.fs, e.config.Disk, e.config.MountPoint, e.config.MountOptions); err != nil {
		return nil, errors.Join(err, leaveVolume(m.fs))
	}
	m.server.ApplyReadOnlyOption(e.config.MountOptions)
	m.startServing()
	return m, nil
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

func (e *environment) serve(ctx context.Context, current *mount) error {
	config := e.config
	for ready := current.server.Ready(); ; {
		select {
		case <-ready:
			slog.Info("serving", "mount", config.MountPoint)
			if ready = nil; config.Ready != nil {
				config.Ready(&Node{current.fs, e.device})
			}
		case <-e.reloader.requests:
			next, err := e.handOver(ctx, current)
			if next == nil {
				return err
			} else if next != current {
				current, ready = next, next.server.Ready()
			}
		case err := <-current.served:
			return errors.Join(err, stopNode(config, current.server, current.fs))
		case <-ctx.Done():
			slog.Info("unmounting", "mount", config.MountPoint, "keep_mount", config.KeepsMount, "cause", context.Cause(ctx))
			return stopNode(config, current.server, current.fs)
		}
	}
}

func leaveVolume(fs *vfs.FileSystem) error {
	ctx, cancel := context.WithTimeout(context.Background(), leaveTimeout)
	defer cancel()
	// Close waits for each disk write, which has no timeout. Without a recorded leave, a fence ends such writes, as after a crash.
	closed := make(chan error, 1)
	go func() { closed <- fs.Close(ctx) }()
	select {
	case err := <-closed:
		if err != nil {
			return fmt.Errorf("leave the volume: %w", err)
		}
	case <-time.After(leaveTimeout + leaveCancelTimeout):
		return fmt.Errorf("leave the volume: the disk has not answered for %s, so another node or the next mount has to fence this one", leaveTimeout)
	}
	slog.Info("left the volume")
	return nil
}
