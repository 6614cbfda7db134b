// Package testvolume creates small volumes in a real key store, and lets a test use, read and damage
// them without a mount.
package testvolume

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/admin/headless"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/fsck"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/node"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/harness"
)

var volumeCount atomic.Int64

// StartStore returns the endpoints of a new store with one replica. An empty kind is the default store.
func StartStore(t *testing.T, kind string) []string {
	return harness.StartCluster(t, harness.Options{StoreOnly: true, Replicas: 1, Store: kind}).GetState().Endpoints
}

// Volume is a volume under test. Its methods fail the test on error.
type Volume struct {
	t      *testing.T
	Config kv.Config
	Client *kv.Client
	Device *disk.Device
}

// Connect returns an unused volume name in a store, paired with the disk at diskPath.
func Connect(t *testing.T, endpoints []string, diskPath string) *Volume {
	v := &Volume{t: t, Config: kv.Config{Endpoints: endpoints, Volume: fmt.Sprintf("test%d", volumeCount.Add(1))}}
	var err error
	v.Client, err = kv.Connect(t.Context(), v.Config)
	require.NoError(t, err)
	t.Cleanup(v.Client.Close)
	v.Device, err = disk.Open(diskPath)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, v.Device.Close()) })
	return v
}

// Format returns an empty volume on a new disk file.
func Format(t *testing.T, endpoints []string, diskSize int64) *Volume {
	diskPath := filepath.Join(t.TempDir(), "disk")
	require.NoError(t, disk.CreateFile(diskPath, diskSize, false))
	v := Connect(t, endpoints, diskPath)
	require.NoError(t, node.Format(t.Context(), node.FormatConfig{Store: v.Config, Disk: diskPath}))
	return v
}

// Use calls use with a member of the volume, which then leaves.
func (v *Volume) Use(use func(*headless.Node)) {
	member, err := headless.Join(v.t.Context(), v.Config, v.Device, fence.Config{NodeName: "test"})
	require.NoError(v.t, err)
	defer func() { require.NoError(v.t, member.Leave()) }()
	use(member)
}

// OpenFence implements fsck.Options.GetFence with the file fence.
func (v *Volume) OpenFence() (fence.Method, string, error) {
	method, err := fence.New(fence.Config{}, v.Device, uuid.Nil)
	if err == nil {
		v.t.Cleanup(func() { require.NoError(v.t, method.Close()) })
	}
	return method, "repair", err
}

// Check runs fsck with checksums.
func (v *Volume) Check() fsck.Report {
	report, err := fsck.Check(v.t.Context(), v.Client, v.Device, fsck.Options{Checksums: true})
	require.NoError(v.t, err)
	return report
}

// WaitForPendingWork returns once a member has done all pending work.
func (v *Volume) WaitForPendingWork() {
	harness.WaitUntil(v.t, "no orphan, append or log record remains", func() bool {
		// A compaction ends with a free, so it is checked first.
		isCompacted := len(v.List(meta.ClassCompactionOwner.Key())) == 0
		work, err := fsck.CountPendingWork(v.t.Context(), v.Client)
		require.NoError(v.t, err)
		return isCompacted && work == fsck.PendingWork{}
	})
}

// Get returns the pair of a key.
func (v *Volume) Get(key string) kv.Pair {
	pair, err := v.Client.ReadKey(v.t.Context(), key)
	require.NoError(v.t, err)
	return pair
}

// List returns the pairs with a prefix.
func (v *Volume) List(prefix string) []kv.Pair {
	snapshot, err := v.Client.ReadAlone(v.t.Context(), kv.List(prefix))
	require.NoError(v.t, err)
	return snapshot.Results[0].Pairs
}

// Apply commits the operation that plan builds, and returns its revision.
func (v *Volume) Apply(plan func(*kv.Operation)) int64 {
	var operation kv.Operation
	plan(&operation)
	revision, err := v.Client.Apply(v.t.Context(), &operation)
	require.NoError(v.t, err)
	return revision
}

// Put sets one key.
func (v *Volume) Put(key string, value []byte) int64 {
	return v.Apply(func(operation *kv.Operation) { operation.Put(key, value) })
}

// Delete removes keys.
func (v *Volume) Delete(keys ...string) {
	v.Apply(func(operation *kv.Operation) {
		for _, key := range keys {
			operation.Delete(key)
		}
	})
}

// GetInode returns the record at a path from the root.
func (v *Volume) GetInode(volumePath string) *meta.Inode {
	number := uint64(meta.RootInode)
	if volumePath != "/" {
		entry, err := meta.DecodeEntry(v.Get(v.GetEntryKey(volumePath)))
		require.NoError(v.t, err)
		number = entry.Number
	}
	inode, err := meta.DecodeInode(v.Get(meta.ClassInode.Key(number)))
	require.NoError(v.t, err)
	return inode
}

// GetEntryKey returns the key of the entry at a path from the root.
func (v *Volume) GetEntryKey(volumePath string) string {
	return meta.EntryKey(v.GetInode(path.Dir(volumePath)).Number, path.Base(volumePath))
}

// EditInode rewrites an inode together with the copy in its entry.
func (v *Volume) EditInode(volumePath string, edit func(*meta.Inode)) {
	inode := v.GetInode(volumePath)
	edit(inode)
	v.Apply(func(operation *kv.Operation) { meta.PutInode(operation, inode) })
}

// OverwriteDisk changes bytes of the disk.
func (v *Volume) OverwriteDisk(offset int64, data []byte) {
	file, err := os.OpenFile(v.Device.Path(), os.O_WRONLY, 0)
	require.NoError(v.t, err)
	defer file.Close()
	_, err = file.WriteAt(data, offset)
	require.NoError(v.t, err)
	require.NoError(v.t, file.Sync())
}

// File is what the file system shows of an inode.
type File struct {
	Mode, UID, GID, Links, Device uint32
	Size                          uint64
	ModifyTime                    int64
	// Content is the Digest of a regular file or the target of a link. It is Unreadable after an error.
	Content string
	Xattrs  map[string]string `json:",omitempty"`
}

// Unreadable is the Content of a file whose read fails.
const Unreadable = "unreadable"

// Digest returns the Content of a file with data.
func Digest(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

// ReadTree joins the volume, and returns everything in it by path.
func (v *Volume) ReadTree() map[string]File {
	tree := map[string]File{}
	v.Use(func(member *headless.Node) {
		root, err := member.GetAttributes(v.t.Context(), meta.RootInode)
		require.NoError(v.t, err)
		v.addToTree(member, tree, "/", root)
	})
	return tree
}

func (v *Volume) addToTree(member *headless.Node, tree map[string]File, volumePath string, attributes vfs.Attributes) {
	ctx, number := v.t.Context(), attributes.Inode
	file := File{
		Mode: attributes.Mode, UID: attributes.UID, GID: attributes.GID, Links: attributes.Links, Device: attributes.Device,
		Size: attributes.Size, ModifyTime: attributes.ModifyTime,
	}
	xattrs, err := member.ListXattrs(ctx, number)
	require.NoError(v.t, err)
	if len(xattrs) > 0 {
		file.Xattrs = map[string]string{}
	}
	for _, xattr := range xattrs {
		file.Xattrs[xattr.Name] = xattr.Value
	}
	switch attributes.Mode & syscall.S_IFMT {
	case syscall.S_IFLNK:
		file.Content, err = member.ReadLink(ctx, number)
		require.NoError(v.t, err)
	case syscall.S_IFREG:
		file.Content = v.readContent(member, attributes)
	case syscall.S_IFDIR:
		for _, name := range v.listNames(member, number) {
			child, err := member.Lookup(ctx, number, name)
			require.NoError(v.t, err)
			child, err = member.GetAttributes(ctx, child.Inode)
			require.NoError(v.t, err)
			v.addToTree(member, tree, path.Join(volumePath, name), child)
		}
	}
	tree[volumePath] = file
}

func (v *Volume) listNames(member *headless.Node, directory uint64) (names []string) {
	listing := member.OpenListing(directory)
	defer listing.Close()
	for offset, previousOffset := uint64(0), uint64(1); offset != previousOffset; {
		previousOffset = offset
		require.NoError(v.t, listing.Read(v.t.Context(), offset, func(entry vfs.DirectoryEntry) bool {
			if offset++; entry.Name != "." && entry.Name != ".." {
				names = append(names, entry.Name)
			}
			return true
		}))
	}
	return names
}

func (v *Volume) readContent(member *headless.Node, attributes vfs.Attributes) string {
	handle, err := member.Open(v.t.Context(), attributes.Inode, vfs.OpenOptions{})
	require.NoError(v.t, err)
	defer handle.Close()
	data := make([]byte, attributes.Size)
	for offset := 0; offset < len(data); {
		length, err := handle.Read(v.t.Context(), uint64(offset), data[offset:min(offset+1<<20, len(data))])
		if offset += length; err != nil || length == 0 {
			return Unreadable
		}
	}
	return Digest(data)
}
