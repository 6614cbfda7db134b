package vfs_test

import (
	"context"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/markrequest"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

func TestWriteThatFailsAfterARemoteTruncationMarksTheFile(t *testing.T) {
	t.Parallel()
	for name, truncate := range map[string]func(f *fencedWriter){
		"by path": func(f *fencedWriter) {
			_, err := f.renamer.SetAttributes(f.t.Context(), f.inode, vfs.AttributeChange{Size: new(uint64)})
			require.NoError(f.t, err)
		},
		"by an open": func(f *fencedWriter) {
			for range 2 { // The second one takes the lock in its only commit.
				openFile(f.t, f.renamer, f.inode, vfs.OpenOptions{IsWritable: true, IsWriteOnly: true, Truncates: true}).Close()
				time.Sleep(20 * time.Second)
			}
		},
	} {
		runWithFencedWriter(t, name, func(f *fencedWriter) {
			require.NoError(f.t, f.handle.Flush(f.t.Context(), 0))
			f.handle.Close() // The node of a readable handle is notified of each change.
			time.Sleep(time.Minute)
			f.handle = openFile(f.t, f.writer, f.inode, vfs.OpenOptions{IsWritable: true, IsWriteOnly: true, Truncates: true})
			writeByte(f.t, f.handle, false)
			truncate(f)
			time.Sleep(time.Second)
			f.partition()
			require.NoError(f.t, openFile(f.t, f.renamer, f.inode, vfs.OpenOptions{}).Sync(f.t.Context()), "the idle writer has left a mark")
			f.failPendingWrite(vfs.WriteOptions{})
			require.ErrorIs(f.t, renameLog(f.t, f.renamer), vfs.ErrIncompleteFile)
		})
	}
}

func TestFailedAdoptionKeepsTheMarkOfAnOutput(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 4), t.Context()
		predecessor, err := vfs.Start(ctx, vfs.Config{Membership: v.NewConfig(nil, nil), Volume: v.Volume, Disk: v.Disk, Kernel: cachelessKernel{}, WallClock: time.Now})
		require.NoError(t, err)
		output, _ := createFile(t, predecessor, "log")
		writeByte(t, output, false)
		require.NoError(t, output.FlushDuplicate(ctx, 0))
		state := output.Export()
		leave, err := predecessor.Retire(ctx)
		require.NoError(t, err)

		successor := startSuccessor(ctx, t, v, predecessor.GetIncarnation(), cachelessKernel{})
		output = successor.ImportHandle(state, false)
		v.Store.SetFull(true)
		_, err = successor.AdoptHandles(ctx)
		v.Store.SetFull(false)
		require.Error(t, err)
		require.NoError(t, leave(context.Background()))
		time.Sleep(time.Minute)

		_, err = successor.SetAttributes(ctx, state.Inode, vfs.AttributeChange{Mode: new(uint32(0o600))})
		require.NoError(t, err)
		output.Close()
		require.ErrorIs(t, successor.Rename(ctx, meta.RootInode, "log", meta.RootInode, "out", vfs.RenameReplace), vfs.ErrIncompleteFile)
	})
}

func TestMarkRequestSparesAFileThatWasRewrittenSince(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := memvolume.Format(t, 4)
		dead, fs := startNode(t, v, nil), startNode(t, v, nil)
		_, inode := createFile(t, dead, "log")
		require.NoError(t, dead.Close(t.Context()))
		rewriter := openFile(t, fs, inode, vfs.OpenOptions{IsWritable: true, IsWriteOnly: true, Truncates: true})
		writeByte(t, rewriter, false)
		require.NoError(t, rewriter.Flush(t.Context(), 0))
		rewriter.Close()
		require.NoError(t, fs.MarkFiles(t.Context(), []markrequest.Request{{Inode: inode, Writer: dead.GetIncarnation(), Kind: meta.Update}}))
		knownbug.ExpectViolation(t, "E101", "file is incomplete", renameLog(t, fs))
	})
}

func TestFenceFailsNoReaderOfAnUnlinkedFile(t *testing.T) {
	t.Parallel()
	runWithFencedWriter(t, "published", func(f *fencedWriter) {
		reader := openFile(f.t, f.writer, f.inode, vfs.OpenOptions{})
		require.NoError(f.t, f.writer.Remove(f.t.Context(), meta.RootInode, "log", false))
		time.Sleep(10 * time.Second)
		f.partition()
		f.rejoin()
		_, err := reader.Read(f.t.Context(), 0, make([]byte, 1))
		require.NoError(f.t, err)
	})
}

func TestIdleChildLeavesAClosedOutputReadable(t *testing.T) {
	t.Parallel()
	runWithFencedWriter(t, "not renamed", func(f *fencedWriter) {
		f.handle.NoteInheritance(true)
		require.NoError(f.t, f.handle.Flush(f.t.Context(), 0))
		time.Sleep(5 * time.Second)
		f.partition()
		knownbug.ExpectViolation(f.t, "E103", "file is incomplete", renameLog(f.t, f.renamer))
	})
}

func TestOnlyARequestedSyncSavesAnOutput(t *testing.T) {
	t.Parallel()
	for name, expectedSize := range map[string]uint64{"periodic writeback": 0, "sync": 1} {
		runWithFencedWriter(t, name, func(f *fencedWriter) {
			require.NoError(f.t, f.writer.SyncAllIfRequested(f.t.Context(), func() bool { return expectedSize > 0 }))
			f.partition()
			reader, err := f.renamer.Open(f.t.Context(), f.inode, vfs.OpenOptions{})
			if expectedSize == 0 {
				require.ErrorIs(f.t, err, vfs.ErrIncompleteFile)
				return
			}
			require.NoError(f.t, err)
			reader.Close()
		})
	}
}

func TestFenceFailsTheReaderOfAnUnlinkedFileThatLosesAWrite(t *testing.T) {
	t.Parallel()
	runWithFencedWriter(t, "buffered", func(f *fencedWriter) {
		reader := openFile(f.t, f.writer, f.inode, vfs.OpenOptions{})
		require.NoError(f.t, f.writer.Remove(f.t.Context(), meta.RootInode, "log", false))
		time.Sleep(10 * time.Second)
		writeByte(f.t, f.handle, false)
		f.partition()
		f.rejoin()
		_, err := reader.Read(f.t.Context(), 0, make([]byte, 16))
		require.ErrorIs(f.t, err, vfs.ErrIncompleteFile)
	})
}

func TestFenceKeepsAnEarlierMarkOfAnUnlinkedFile(t *testing.T) {
	t.Parallel()
	runWithFencedWriter(t, "failed write", func(f *fencedWriter) {
		reader := openFile(f.t, f.writer, f.inode, vfs.OpenOptions{})
		require.NoError(f.t, f.writer.Remove(f.t.Context(), meta.RootInode, "log", false))
		f.handle.ReportFailedCall(completeness.IdentifyWrite([]byte("gap")), syscall.EIO)
		time.Sleep(10 * time.Second)
		f.partition()
		f.rejoin()
		_, err := reader.Read(f.t.Context(), 0, make([]byte, 16))
		require.ErrorIs(f.t, err, vfs.ErrIncompleteFile)
	})
}
