package fence_test

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/disk/straggler"
	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/fsck"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/vfs/cacheless"
	"github.com/leasefs/leasefs/internal/wait"
	"github.com/leasefs/leasefs/test/simulation/memdisk"
	"github.com/leasefs/leasefs/test/simulation/memstore"
)

func TestFencedNodeWritesRightAfterLossOfReservation(t *testing.T) {
	requireLateWriteDamagesNoFile(t, fence.SetUpLostReservation)
}

func TestIndistinguishableCloneUndoesFence(t *testing.T) {
	requireLateWriteDamagesNoFile(t, fence.SetUpIndistinguishableClone)
}

func TestPathUnderAnotherHostsNameEscapesAFence(t *testing.T) {
	requireLateWriteDamagesNoFile(t, fence.SetUpPathUnderAnotherHostsName)
}

func TestSwappedPlugsMisdirectAFence(t *testing.T) {
	requireLateWriteDamagesNoFile(t, fence.SetUpSwappedPlugs)
}

func TestOptionNamedLikeAPathSelectsAnotherDevice(t *testing.T) {
	requireLateWriteDamagesNoFile(t, fence.SetUpOptionThatSelectsAnotherDevice)
}

func TestSecondFenceEndsBeforeThePreemptionOfALostFencerHasDrained(t *testing.T) {
	requireLateWriteDamagesNoFile(t, fence.SetUpUndrainedPreemption)
}

// host is a real fence method whose data goes to a disk in memory.
type host struct {
	fence.Method
	disk *memdisk.Disk
	// beforeDataWrite, if set, runs after all checks of the Writer.
	beforeDataWrite atomic.Pointer[func() error]
	isPartitioned   atomic.Bool
}

type hostWriter struct {
	fence.Writer
	host *host
}

func (h *host) Attach(ctx context.Context, incarnation uint64) (fence.Writer, error) {
	w, err := h.Method.Attach(ctx, incarnation)
	return hostWriter{w, h}, err
}

func (h *host) InspectLiveness(victim fence.Identity) fence.Liveness {
	return fence.InspectLiveness(h.Method, victim)
}

func (w hostWriter) FindHole(int64) int64 { return math.MaxInt64 }

func (w hostWriter) GetStripeMonitor() *straggler.Monitor { return nil }

func (w hostWriter) Write(offset int64, segments [][]byte) error {
	err := w.Writer.Write(offset, segments)
	if hook := w.host.beforeDataWrite.Load(); err == nil && hook != nil && offset >= meta.FirstDataBlock*disk.BlockSize {
		err = (*hook)()
	}
	for index := 0; index < len(segments) && err == nil; index++ {
		err = w.host.disk.WriteAt(segments[index], offset)
		offset += int64(meta.CountBlocks(len(segments[index]))) * disk.BlockSize
	}
	return err
}

// cluster runs in real time, because the fence methods make system calls.
type cluster struct {
	t      *testing.T
	volume meta.Volume
	store  *memstore.Store
	disk   memdisk.Disk
	client *kv.Client
	// contents has the expected content of each file.
	contents map[string][]byte
}

func formatCluster(t *testing.T) *cluster {
	c := &cluster{t: t, volume: meta.Volume{FormatVersion: meta.FormatVersion, AreaBlocks: 64, AreaCount: 8}, store: memstore.New(), contents: map[string][]byte{}}
	c.client = c.buildConfig(&host{}).Client
	_, err := c.client.Apply(t.Context(), meta.PlanFormat(c.volume, 0, 0, time.Now().UnixNano()))
	require.NoError(t, err)
	return c
}

func (c *cluster) buildConfig(h *host) membership.Config {
	planDelivery := func() memstore.Delivery { return memstore.Delivery{DropsRequest: h.isPartitioned.Load()} }
	client := kv.NewClient(&memstore.Connection{Store: c.store, PlanDelivery: planDelivery}, "")
	c.t.Cleanup(client.Close)
	h.disk = &c.disk
	return membership.Config{Client: client, Disk: &c.disk, Fence: h, Now: wait.GetBootTime}
}

func (c *cluster) startNode(h *host) *vfs.FileSystem {
	fs, err := vfs.Start(c.t.Context(), vfs.Config{Membership: c.buildConfig(h), Volume: c.volume, Disk: &c.disk, Kernel: cacheless.Kernel{}, WallClock: time.Now})
	require.NoError(c.t, err)
	c.t.Cleanup(func() {
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		defer cancel()
		_ = fs.Close(ctx) // The node may be fenced or closed.
	})
	return fs
}

func writeFile(ctx context.Context, fs *vfs.FileSystem, name string, content []byte) error {
	handle, _, err := fs.Create(ctx, vfs.NewInode{Parent: meta.RootInode, Name: name, Mode: syscall.S_IFREG | 0o644}, vfs.OpenOptions{IsWritable: true})
	if err != nil {
		return err
	}
	defer handle.Close()
	return handle.Write(ctx, 0, content, vfs.WriteOptions{IsSynchronous: true})
}

func (c *cluster) publishFile(fs *vfs.FileSystem, name string) error {
	content := bytes.Repeat([]byte(name), meta.ChunkSize)[:meta.ChunkSize]
	err := writeFile(c.t.Context(), fs, name, content)
	if err == nil {
		c.contents[name] = content
	}
	return err
}

// requireContents reads through a node that has not read before.
func (c *cluster) requireContents(fs *vfs.FileSystem) {
	ctx := c.t.Context()
	for name, expected := range c.contents {
		attributes, err := fs.Lookup(ctx, meta.RootInode, name)
		require.NoError(c.t, err)
		handle, err := fs.Open(ctx, attributes.Inode, vfs.OpenOptions{})
		require.NoError(c.t, err)
		buffer := make([]byte, len(expected)+1)
		length, err := handle.Read(ctx, 0, buffer)
		handle.Close()
		require.NoError(c.t, err, "read %q", name)
		require.True(c.t, bytes.Equal(expected, buffer[:length]), "content of %q", name)
	}
	report, err := fsck.Check(ctx, c.client, &c.disk, fsck.Options{Checksums: true})
	require.NoError(c.t, err)
	require.Empty(c.t, report.Violations)
}

// requireLateWriteDamagesNoFile pauses a write of the victim just before the disk. The survivor fences the victim, deletes
// one of its files, and fills the volume. Then the write lands.
func requireLateWriteDamagesNoFile(t *testing.T, setUp func(*testing.T) fence.MissedFence) {
	t.Parallel()
	missed, c, ctx := setUp(t), formatCluster(t), t.Context()
	victimHost, survivorHost := &host{Method: missed.Victim}, &host{Method: missed.Survivor}
	victim, survivor := c.startNode(victimHost), c.startNode(survivorHost)
	require.NoError(t, c.publishFile(victim, "kept"))
	require.NoError(t, c.publishFile(victim, "deleted"))

	paused, resumed, returned := make(chan struct{}), make(chan struct{}), make(chan struct{})
	resume := sync.OnceFunc(func() { close(resumed) })
	defer resume()
	var hasLanded atomic.Bool
	victimHost.beforeDataWrite.Store(new(func() error {
		victimHost.beforeDataWrite.Store(new(func() error { return fence.ErrFenced }))
		close(paused)
		if <-resumed; !missed.AcceptsVictim() {
			return fence.ErrFenced
		}
		hasLanded.Store(true)
		return nil
	}))
	go func() {
		defer close(returned)
		assert.Error(t, writeFile(context.Background(), victim, "late", bytes.Repeat([]byte{0xff}, meta.ChunkSize)))
	}()
	<-paused
	victimHost.isPartitioned.Store(true)
	members, err := membership.ListMembers(ctx, c.client)
	require.NoError(t, err)
	if missed.BeforeFence != nil {
		missed.BeforeFence(members[0].FenceIdentity)
	}
	require.NoError(t, membership.FenceMember(ctx, c.buildConfig(&host{Method: missed.Survivor}), members[0].Member))
	if missed.Clone != nil {
		require.NoError(t, c.startNode(&host{Method: missed.Clone}).Close(ctx))
	}

	require.NoError(t, survivor.Remove(ctx, meta.RootInode, "deleted", false))
	delete(c.contents, "deleted")
	for index := 0; err == nil; index++ {
		err = c.publishFile(survivor, fmt.Sprint("file-", index))
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.NoError(t, survivor.Close(ctx))
	if missed.BeforeLateWrite != nil {
		missed.BeforeLateWrite()
	}
	resume()
	require.Eventually(t, hasLanded.Load, 10*time.Second, time.Millisecond, "the fence has stopped the write")

	// The victim learns of its fence, and its acknowledgement releases its areas.
	victimHost.isPartitioned.Store(false)
	<-returned
	_ = victim.Close(ctx) // It reports the lost write.
	reader := c.startNode(survivorHost)
	c.requireContents(reader)
	retentions, err := membership.ListRetentions(ctx, c.client)
	require.NoError(t, err)
	require.Empty(t, retentions)
	require.NoError(t, c.publishFile(reader, "in-released-area"))
}
