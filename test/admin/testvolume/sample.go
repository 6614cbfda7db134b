package testvolume

import (
	"bytes"
	"path"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/admin/headless"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/quota"
	"github.com/leasefs/leasefs/internal/vfs"
)

// AppendedContent is the content of /appended, of which all but the first word is in append records.
const AppendedContent = "zero one two three "

// BuildContent returns size bytes that repeat label.
func BuildContent(label string, size int) []byte {
	return bytes.Repeat([]byte(label), size/len(label)+1)[:size]
}

// BuildSparseContent returns the content of /sparse, which has data in pages 0, 1 and 3.
func BuildSparseContent() []byte {
	content := make([]byte, 3*meta.ExtentBlockSize+5000)
	copy(content, BuildContent("first page", 3000))
	copy(content[meta.ExtentBlockSize+meta.ChunkSize:], BuildContent("second page", 70_000))
	copy(content[3*meta.ExtentBlockSize:], BuildContent("fourth page", 5000))
	return content
}

// CreateSample returns a volume without members that has every type of inode and stored record:
// bitmaps, both logs on both sides of the free bound, extent blocks, uncompacted appends and an orphan.
func CreateSample(t *testing.T, endpoints []string) *Volume {
	v := Format(t, endpoints, meta.MinDiskSize+meta.ExtraSlotCount*disk.BlockSize)
	v.Use(func(member *headless.Node) {
		v.createSampleFiles(member)
		v.WaitForPendingWork()
	})
	v.addPendingWork()
	return v
}

func (v *Volume) createSampleFiles(member *headless.Node) {
	t, ctx := v.t, v.t.Context()
	numbers := map[string]uint64{"/": meta.RootInode}
	var err error
	for _, name := range []string{"/outer", "/outer/inner", "/vacant"} {
		numbers[name], err = member.MakeDirectory(ctx, numbers[path.Dir(name)], path.Base(name))
		require.NoError(t, err)
	}
	for name, size := range map[string]int{
		"/empty": 0, "/small": 100, "/medium": 150_000, "/outer/inner/nested": 5000, "/linked": 9000, "/attributed": 10,
		"/shortened": 30_000, "/sparse": 0, "/naïve \"name\"\n": 1, "/orphan": 6000, "/early-free": 5000, "/late-free": 5000,
	} {
		numbers[name], err = member.CreateFile(ctx, numbers[path.Dir(name)], path.Base(name), BuildContent(name, size))
		require.NoError(t, err)
	}
	for index, word := range strings.Fields(AppendedContent) {
		name := word
		if index == 0 {
			name = "appended"
		}
		_, err = member.CreateFile(ctx, meta.RootInode, name, []byte(word+" "))
		require.NoError(t, err)
	}
	for _, request := range []vfs.NewInode{
		{Name: "symlink", Mode: syscall.S_IFLNK | 0o777, Target: "outer/inner"},
		{Name: "fifo", Mode: syscall.S_IFIFO | 0o640, Caller: vfs.Caller{UID: 1001, GID: 1002}},
		{Name: "device", Mode: syscall.S_IFCHR | 0o600, Device: 0x103},
	} {
		request.Parent = meta.RootInode
		_, err = member.Make(ctx, request)
		require.NoError(t, err)
	}
	_, err = member.Link(ctx, numbers["/linked"], numbers["/outer"], "second-name")
	require.NoError(t, err)
	// This record is too large for a copy in its entry.
	require.NoError(t, member.SetXattr(ctx, numbers["/attributed"], vfs.XattrChange{Xattr: meta.Xattr{Name: "user.large", Value: strings.Repeat("v", 2000)}}))
	_, err = member.SetAttributes(ctx, numbers["/shortened"], vfs.AttributeChange{Size: new(uint64(10_001)), ModifyTime: new(int64(-1234))})
	require.NoError(t, err)

	handle, err := member.Open(ctx, numbers["/sparse"], vfs.OpenOptions{IsWritable: true})
	require.NoError(t, err)
	defer handle.Close()
	for content, offset := BuildSparseContent(), 0; offset < len(content); offset += meta.ChunkSize {
		if chunk := content[offset:min(offset+meta.ChunkSize, len(content))]; chunk[0] != 0 {
			require.NoError(t, handle.Write(ctx, uint64(offset), bytes.TrimRight(chunk, "\x00"), vfs.WriteOptions{}))
		}
	}
	require.NoError(t, handle.Flush(ctx, 0))
}

// takeChunks deletes a file without freeing its blocks, and returns them.
func (v *Volume) takeChunks(volumePath string) []meta.Chunk {
	inode := v.GetInode(volumePath)
	v.Delete(v.GetEntryKey(volumePath), meta.ClassInode.Key(inode.Number))
	return inode.FirstExtentBlock
}

// addPendingWork writes the state that members leave if they crash at the right instants.
func (v *Volume) addPendingWork() {
	const revoked = 1
	orphan := v.GetInode("/orphan")
	v.Delete(v.GetEntryKey("/orphan"))
	orphan.Links, orphan.Parent, orphan.Name = 0, 0, ""
	v.Put(meta.ClassInode.Key(orphan.Number), orphan.Encode())
	v.Put(meta.ClassOrphan.Key(orphan.Number), meta.EncodeNumber(revoked))

	// The order of the keys is the reverse of the order of the appends.
	appended := v.GetInode("/appended")
	for index, word := range strings.Fields(AppendedContent)[1:] {
		v.Put(meta.ClassAppend.Key(appended.Number, uint64(9-index), 1), meta.Append{Time: appended.ModifyTime, Chunks: v.takeChunks("/" + word)}.Encode())
	}
	v.EditInode("/appended", func(inode *meta.Inode) { inode.SharedAppend = true })
	v.Put(meta.ClassAppendGate.Key(appended.Number), nil)
	v.Put(meta.ClassCompactionOwner.Key(appended.Number), meta.EncodeNumber(revoked))

	// The blocks of /small were freed and then allocated again, and those of /late-free the reverse.
	reused, late := v.GetInode("/small").FirstExtentBlock[0].Runs, v.takeChunks("/late-free")[0].Runs
	state, err := meta.DecodeMergeState(v.Get(meta.ClassMergeState.Key()))
	require.NoError(v.t, err)
	// An area keeps its owner until its allocations are merged. A member could otherwise claim it between the merges of the two logs.
	volume, err := meta.DecodeVolume(v.Get(meta.ClassVolume.Key()))
	require.NoError(v.t, err)
	for _, run := range append(reused, late...) {
		v.Put(meta.ClassAreaOwner.Key(volume.GetArea(run.Block)), meta.AreaOwner{Incarnation: revoked}.Encode())
	}
	state.FreeCursor = 0
	state.FreeBound = v.Put(meta.ClassFreeLog.Key(revoked, 102), meta.EncodeRuns(append(v.takeChunks("/early-free")[0].Runs, reused...)))
	v.Apply(func(operation *kv.Operation) {
		operation.Put(meta.ClassMergeState.Key(), state.Encode())
		operation.Put(meta.ClassAllocationLog.Key(revoked, 100), meta.EncodeRuns(append(reused, late...)))
		operation.Put(meta.ClassFreeLog.Key(revoked, 101), meta.EncodeRuns(late))
		operation.Put(meta.ClassTombstone.Key(revoked), nil)
		quota.PlanRecount(operation)
	})
}
