// Package headless runs the file system inside a process, as a member of a volume without a mount.
package headless

import (
	"context"
	"errors"
	"os"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/vfs/cacheless"
	"github.com/leasefs/leasefs/internal/volume"
	"github.com/leasefs/leasefs/internal/wait"
)

const leaveTimeout = 30 * time.Second

// Node is a member of a volume. It is safe for concurrent use.
type Node struct {
	*vfs.FileSystem
	client *kv.Client
	method fence.Method
}

// Join joins the volume on device, with its own connections to the store.
func Join(ctx context.Context, store kv.Config, device *disk.Device, fenceConfig fence.Config) (*Node, error) {
	client, err := kv.Connect(ctx, store)
	if err != nil {
		return nil, err
	}
	node := &Node{client: client}
	if err := node.start(ctx, device, fenceConfig); err != nil {
		client.Close()
		return nil, err
	}
	return node, nil
}

func (n *Node) start(ctx context.Context, device *disk.Device, fenceConfig fence.Config) error {
	record, err := volume.Load(ctx, n.client, device)
	if err != nil {
		return err
	} else if err := membership.CheckCopiedStore(ctx, n.client); err != nil {
		return err
	}
	if n.method, err = fence.New(fenceConfig, device, record.UUID); err != nil {
		return err
	}
	member := membership.Config{Client: n.client, Fence: n.method, NodeName: fenceConfig.NodeName, Now: wait.GetBootTime}
	if err := member.SetDiskBytes(device, record); err != nil {
		return errors.Join(err, n.method.Close())
	}
	n.FileSystem, err = vfs.Start(ctx, vfs.Config{
		Membership: member, Volume: record, Disk: chunkio.RestrictReads(device, record), Kernel: cacheless.Kernel{}, WallClock: time.Now,
	})
	if err != nil {
		return errors.Join(err, n.method.Close())
	}
	return nil
}

// Leave publishes buffered writes and leaves the volume.
func (n *Node) Leave() error {
	ctx, cancel := context.WithTimeout(context.Background(), leaveTimeout)
	defer cancel()
	defer n.client.Close()
	return errors.Join(n.Close(ctx), n.method.Close())
}

var caller = vfs.Caller{UID: uint32(os.Geteuid()), GID: uint32(os.Getegid())}

// MakeDirectory returns the inode number of a new directory.
func (n *Node) MakeDirectory(ctx context.Context, parent uint64, name string) (uint64, error) {
	attributes, err := n.Make(ctx, vfs.NewInode{Parent: parent, Name: name, Caller: caller, Mode: syscall.S_IFDIR | 0o755})
	return attributes.Inode, err
}

// CreateFile publishes a new file with content, and returns its inode number.
func (n *Node) CreateFile(ctx context.Context, parent uint64, name string, content []byte) (uint64, error) {
	request := vfs.NewInode{Parent: parent, Name: name, Caller: caller, Mode: syscall.S_IFREG | 0o644}
	if len(content) == 0 {
		attributes, err := n.Make(ctx, request)
		return attributes.Inode, err
	}
	handle, attributes, err := n.Create(ctx, request, vfs.OpenOptions{IsWritable: true})
	if err != nil {
		return 0, err
	}
	defer handle.Close()
	if err := handle.Write(ctx, 0, content, vfs.WriteOptions{}); err != nil {
		return 0, err
	}
	return attributes.Inode, handle.Flush(ctx, 0)
}

// RefreshAttributes implements vfs.Kernel.
