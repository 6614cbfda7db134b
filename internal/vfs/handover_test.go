package vfs_test

import (
	"context"
	"fmt"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/markrequest"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/simulation/memstore"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

const handoverStepTimeout = 10 * time.Second

// retireNode returns the id of a retired incarnation, which stays a member until the end of the test. prepare precedes its Retire.
func retireNode(t *testing.T, v *memvolume.Volume, prepare func(*vfs.FileSystem)) uint64 {
	fs, err := vfs.Start(t.Context(), vfs.Config{Membership: v.NewConfig(nil, nil), Volume: v.Volume, Disk: v.Disk, Kernel: cachelessKernel{}, WallClock: time.Now})
	require.NoError(t, err)
	prepare(fs)
	leave, err := fs.Retire(t.Context())
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, leave(context.Background())) })
	return fs.GetIncarnation()
}

func startSuccessor(ctx context.Context, t *testing.T, v *memvolume.Volume, predecessor uint64, kernel vfs.Kernel) *vfs.FileSystem {
	return startSuccessorWithConfig(ctx, t, v, predecessor, kernel, v.NewConfig(nil, nil))
}

func startSuccessorWithConfig(ctx context.Context, t *testing.T, v *memvolume.Volume, predecessor uint64, kernel vfs.Kernel, member membership.Config) *vfs.FileSystem {
	member.Predecessor = predecessor
	fs, err := vfs.Start(ctx, vfs.Config{Membership: member, Volume: v.Volume, Disk: v.Disk, Kernel: kernel, WallClock: time.Now})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, fs.Close(context.Background())) })
	return fs
}

// A background task, such as the mark of a dead node's file, can be queued for a lock when its incarnation retires.
func TestQueuePositionOfARetiredIncarnationBlocksNoJoin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		var inode uint64
		retired := retireNode(t, v, func(fs *vfs.FileSystem) {
			var handle *vfs.Handle
			handle, inode = createFile(t, fs, "file")
			handle.Close()
			var operation kv.Operation
			operation.Put(meta.ClassLock.Key(inode, meta.LockWaiting, fs.GetIncarnation(), 1), nil)
			_, err := v.Client.Apply(t.Context(), &operation)
			require.NoError(t, err)
		})
		require.NoError(t, markrequest.Store(t.Context(), v.Client, v.UUID, markrequest.Request{Inode: inode, Writer: 99, Kind: meta.Output}))
		ctx, cancel := context.WithTimeout(t.Context(), handoverStepTimeout)
		defer cancel()
		startSuccessor(ctx, t, v, retired, cachelessKernel{})
		startSuccessor(ctx, t, v, 0, cachelessKernel{})
		require.Zero(t, v.CountKeys(meta.ClassMarkRequest))
	})
}

type renameFollowingKernel struct {
	cachelessKernel
	follow func(ctx context.Context, directory uint64) error
}

func (k renameFollowingKernel) FollowRename(ctx context.Context, directory uint64) error {
	return k.follow(ctx, directory)
}

// The update for one rename needs a lock that the kernel holds until another rename has returned. Both wait for the predecessor.
func TestSuccessorAnswersForItsPredecessorDuringTheRefresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		other := startNode(t, v, nil)
		ctx, cancel := context.WithTimeout(t.Context(), handoverStepTimeout)
		defer cancel()
		var directories [2]uint64
		for index, name := range []string{"first", "second"} {
			attributes, err := other.Make(ctx, vfs.NewInode{Parent: meta.RootInode, Name: name, Mode: syscall.S_IFDIR | 0o755})
			require.NoError(t, err)
			directories[index] = attributes.Inode
		}
		var renames sync.WaitGroup
		t.Cleanup(renames.Wait) // The first can last until the leave.
		retired := retireNode(t, v, func(fs *vfs.FileSystem) {
			for _, name := range []string{"first", "second"} {
				_, err := fs.Lookup(ctx, meta.RootInode, name)
				require.NoError(t, err)
			}
		})
		rename := func(name string, directory uint64) chan struct{} {
			done := make(chan struct{})
			require.NoError(t, other.Rename(ctx, meta.RootInode, name, meta.RootInode, name+".new", vfs.RenameReplace))
			renames.Go(func() {
				defer close(done)
				assert.NoError(t, other.WaitForRenameBroadcast(directory))
			})
			return done
		}
		rename("first", directories[0])
		secondDone := rename("second", directories[1])
		require.Eventually(t, func() bool {
			snapshot, err := v.Client.Read(ctx, kv.List(meta.ClassRecall.Key(retired)))
			return err == nil && len(snapshot.Results[0].Pairs) == len(directories)
		}, handoverStepTimeout, time.Millisecond)
		successor := startSuccessor(ctx, t, v, retired, renameFollowingKernel{follow: func(_ context.Context, directory uint64) error {
			if directory == directories[0] {
				select {
				case <-secondDone:
				case <-ctx.Done():
				}
			}
			return nil
		}})
		refreshKernel, err := successor.AdoptHandles(ctx)
		require.NoError(t, err)
		require.NoError(t, refreshKernel(ctx))
		require.NoError(t, ctx.Err())
	})
}

// The leave of the predecessor deletes its pins, and follows the refresh.
func TestUnlinkedFilesSurviveAFenceOfTheSuccessorBeforeItsPins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileCount = 200
		v := memvolume.FormatWithAreaBlocks(t, 8, 1024)
		var states []vfs.HandleState
		retired := retireNode(t, v, func(fs *vfs.FileSystem) {
			var handles []*vfs.Handle
			for index := range fileCount {
				handles = append(handles, openFile(t, fs, publishSmallFile(t, fs, fmt.Sprint(index)), vfs.OpenOptions{}))
				require.NoError(t, fs.Remove(t.Context(), meta.RootInode, fmt.Sprint(index), false))
			}
			time.Sleep(5 * time.Second)
			for _, handle := range handles {
				states = append(states, handle.Export())
			}
		})
		member := v.NewConfig(func() memstore.Delivery { return memstore.Delivery{RequestDelay: 10 * time.Millisecond} }, nil)
		successor := startSuccessorWithConfig(t.Context(), t, v, retired, cachelessKernel{}, member)
		var handles []*vfs.Handle
		for _, state := range states {
			handles = append(handles, successor.ImportHandle(state, false))
		}
		refreshKernel, err := successor.AdoptHandles(t.Context())
		require.NoError(t, err)
		members, err := membership.ListMembers(t.Context(), v.Client)
		require.NoError(t, err)
		require.NoError(t, v.Client.RevokeLease(t.Context(), members[1].Lease))
		require.Eventually(t, func() bool { return successor.CheckHealth() != nil }, handoverStepTimeout, time.Millisecond)
		require.NoError(t, refreshKernel(t.Context()))
		require.Equal(t, 2*fileCount, v.CountKeys(meta.ClassPin))
		successor.RevokePredecessor()
		time.Sleep(time.Minute)
		for _, handle := range handles {
			_, err := handle.Read(t.Context(), 0, make([]byte, 1))
			require.NoError(t, err)
		}
	})
}

type delayedRefreshKernel struct{ cachelessKernel }

func (delayedRefreshKernel) RefreshAttributes(context.Context, uint32, *vfs.Attributes) bool {
	time.Sleep(90 * time.Millisecond)
	return true
}

func TestTakeoverTimesOutOnlyWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 2 * time.Second
		v := memvolume.FormatWithAreaBlocks(t, 8, 1024)
		successor, handles := importOpenFiles(t, v, 500, delayedRefreshKernel{})
		for _, handle := range handles {
			handle.GetKernelCopy().MarkStale()
		}
		start, result := time.Now(), make(chan error, 1)
		go func() { result <- successor.KeepPredecessor(t.Context(), timeout) }()
		refreshKernel, err := successor.AdoptHandles(t.Context())
		require.NoError(t, err)
		require.NoError(t, refreshKernel(t.Context()))
		require.Greater(t, time.Since(start), 2*timeout)
		require.Empty(t, result)
		require.ErrorContains(t, <-result, "no progress")
	})
}

// The buffer of a large write can be a mapping, whose pages the suspension has dropped.
func TestSuspensionAdmitsPageFillsDuringALargeWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pieceBytes = 4096
		fs := startNode(t, memvolume.Format(t, 4), nil)
		input := openFile(t, fs, publishSmallFile(t, fs, "input"), vfs.OpenOptions{})
		output, _ := createFile(t, fs, "output")
		piece, options := make([]byte, pieceBytes), vfs.WriteOptions{Call: vfs.AppendCall{ID: 1, Length: 2 * pieceBytes}}
		require.NoError(t, output.Write(t.Context(), 0, piece, options))
		dropped := make(chan error, 1)
		go func() { dropped <- fs.DropPages() }()
		synctest.Wait()
		_, fillErr := input.ReadPages(t.Context(), 0, make([]byte, pieceBytes))
		require.NoError(t, output.Write(t.Context(), pieceBytes, piece, options))
		require.NoError(t, <-dropped)
		require.NoError(t, fillErr)
		_, fillErr = input.ReadPages(t.Context(), 0, make([]byte, pieceBytes))
		require.ErrorIs(t, fillErr, vfs.ErrSuspended)
	})
}
