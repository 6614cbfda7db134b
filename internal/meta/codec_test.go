package meta_test

import (
	"math"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

const (
	testNumber   = 42
	testRevision = 7
)

var testVolume = meta.Volume{FormatVersion: meta.FormatVersion, AreaBlocks: 64, AreaCount: 1000}

func buildPair(value []byte) kv.Pair {
	return kv.Pair{Key: meta.EntryKey(testNumber, "name"), Value: value, ModRevision: testRevision}
}

// codec checks one decoder against bytes, and has a valid value for it.
type codec struct {
	sample []byte
	// check returns the error of the decoder. It requires that an accepted value survives a round trip.
	check func(t *testing.T, value []byte) error
}

func newCodec[Record any](sample Record, encode func(Record) []byte, decode func(kv.Pair) (Record, error)) codec {
	return codec{encode(sample), func(t *testing.T, value []byte) error {
		record, err := decode(buildPair(value))
		if err == nil {
			again, err := decode(buildPair(encode(record)))
			require.NoError(t, err)
			require.Equal(t, encode(record), encode(again))
		}
		return err
	}}
}

func decodeDirectoryTime(pair kv.Pair) (meta.DirectoryTime, error) {
	version, err := meta.DecodeDirectoryTime(pair, kv.Pair{})
	return version.DirectoryTime, err
}

// encodeEntry follows the package comment.
func encodeEntry(entry meta.Entry) []byte {
	value := append(meta.EncodeNumber(entry.Number), byte(entry.Type>>12))
	if entry.Inode != nil {
		value = append(value, entry.Inode.Encode()...)
	}
	return value
}

var (
	sampleRuns        = []meta.Run{{Block: 900, Count: 1}, {Block: 300, Count: 2}}
	sampleExtentBlock = meta.ExtentBlock{{}, {Length: 9000, ValidLength: 8000, Checksum: 0xdeadbeef, Runs: sampleRuns}}
	sampleInode       = &meta.Inode{
		Mode: syscall.S_IFREG | 0o644, UID: 1, GID: 2, Links: 1, Size: 73_536, Blocks: 3, ChangeTime: 1 << 60, AccessTime: -5,
		Parent: 1, Name: "name", Xattrs: []meta.Xattr{{Name: "user.a", Value: "b"}}, FirstExtentBlock: sampleExtentBlock,
	}
)

// binaryCodecs return meta.ErrCorrupt for every value that they reject.
var binaryCodecs = map[string]codec{
	"inode":          newCodec(sampleInode, (*meta.Inode).Encode, meta.DecodeInode),
	"entry":          newCodec(meta.Entry{Number: 5, Type: syscall.S_IFREG, Inode: sampleInode}, encodeEntry, meta.DecodeEntry),
	"page":           newCodec(sampleExtentBlock, meta.ExtentBlock.Encode, meta.DecodeExtentBlock),
	"append":         newCodec(meta.Append{Time: 9, Chunks: sampleExtentBlock[1:]}, meta.Append.Encode, meta.DecodeAppend),
	"directory time": newCodec(meta.DirectoryTime{ModifyTime: 1, ChangeTime: 2}, meta.DirectoryTime.Encode, decodeDirectoryTime),
	"area owner":     newCodec(meta.AreaOwner{Incarnation: 3, Released: true}, meta.AreaOwner.Encode, meta.DecodeAreaOwner),
	"merge cursor":   newCodec(meta.MergeState{UsedBlocks: 500, FreeBound: 600, FreeCursor: 1280}, meta.MergeState.Encode, meta.DecodeMergeState),
	"merge state":    newCodec(meta.MergeState{UsedBlocks: 500, FreeBound: 600}, meta.MergeState.Encode, meta.DecodeMergeState),
	"space log":      newCodec(sampleRuns, meta.EncodeRuns, testVolume.DecodeRuns),
	"advisory locks": newCodec(meta.AdvisoryLocks{{Owner: 1, End: math.MaxInt64, PID: 9, IsFlock: true, HasDescriptor: true}, {Owner: 2, IsProcessOwned: true}}, meta.AdvisoryLocks.Encode, meta.DecodeAdvisoryLocks),
	"member":         newCodec(meta.Member{NodeName: "node", Lease: 5}, meta.Member.Encode, meta.DecodeMember),
	"bitmap":         newCodec(make(meta.Bitmap, 8), func(bitmap meta.Bitmap) []byte { return bitmap }, testVolume.DecodeBitmap),
	"usage page":     newCodec(make(meta.UsagePage, 2*meta.AreasPerUsagePage), func(page meta.UsagePage) []byte { return page }, meta.DecodeUsagePage),
	"number":         newCodec(uint64(300), meta.EncodeNumber, func(pair kv.Pair) (uint64, error) { return meta.DecodeNumber(pair.Value) }),
}

var volumeCodec = newCodec(testVolume, meta.Volume.Encode, meta.DecodeVolume)

func checkDecoders(t *testing.T, value []byte) {
	for name, c := range binaryCodecs {
		if err := c.check(t, value); err != nil {
			require.ErrorIs(t, err, meta.ErrCorrupt, name)
		}
	}
	if err := volumeCodec.check(t, value); err != nil {
		require.Regexp(t, "corrupt|format version", err.Error())
	}
}

func FuzzDecoders(f *testing.F) {
	f.Add(volumeCodec.sample)
	for _, c := range binaryCodecs {
		f.Add(c.sample)
	}
	f.Fuzz(checkDecoders)
}

func TestDecodersRejectTruncatedAndExtendedValues(t *testing.T) {
	for name, c := range binaryCodecs {
		require.NoError(t, c.check(t, c.sample), name)
		require.ErrorIs(t, c.check(t, c.sample[:len(c.sample)-1]), meta.ErrCorrupt, name)
		require.ErrorIs(t, c.check(t, append(c.sample[:len(c.sample):len(c.sample)], 0x80)), meta.ErrCorrupt, name)
	}
}

func TestDecodersSurviveEachChangedByte(t *testing.T) {
	for _, c := range binaryCodecs {
		for index := range min(len(c.sample), 128) {
			for _, replacement := range []byte{0, 1, 0x7f, 0x80, 0xff} {
				value := append([]byte{}, c.sample...)
				value[index] = replacement
				checkDecoders(t, value)
			}
		}
	}
}

func drawChunk(t *rapid.T) (chunk meta.Chunk) {
	if chunk.Length = rapid.Uint32Range(0, meta.ChunkSize).Draw(t, "length"); chunk.IsHole() {
		return chunk
	}
	chunk.ValidLength, chunk.Checksum = rapid.Uint32Range(0, chunk.Length).Draw(t, "valid length"), rapid.Uint32().Draw(t, "checksum")
	for remaining := chunk.CountBlocks(); remaining > 0; {
		run := meta.Run{Block: rapid.Uint64Range(meta.FirstDataBlock, 1<<49).Draw(t, "block"), Count: rapid.Uint64Range(1, remaining).Draw(t, "count")}
		chunk.Runs, remaining = append(chunk.Runs, run), remaining-run.Count
	}
	return chunk
}

func TestInodeRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		inode := rapid.Make[meta.Inode]().Draw(t, "inode")
		inode.Number, inode.Revision = testNumber, testRevision
		inode.Size, inode.Blocks, inode.ExtentBlockLimit = inode.Size%meta.MaxFileSize, inode.Blocks%(1<<50), inode.ExtentBlockLimit/2
		inode.Preallocation = meta.Preallocation{}
		for _, start := range rapid.SliceOfN(rapid.Uint64Range(0, 1<<49), 0, 4).Draw(t, "preallocated blocks") {
			inode.Preallocation = meta.Preallocation{Ranges: inode.Preallocation.Ranges.Add(meta.BlockRange{Start: start, End: start + 2}), UnwrittenBlocks: start + 1}
		}
		inode.SavedSize, inode.MappedHoleBlocks, inode.UnfinishedWriters = inode.SavedSize%meta.MaxFileSize, inode.MappedHoleBlocks%(1<<50), nil
		drawKind := func() meta.WriterKind {
			return meta.WriterKind(rapid.Uint8Range(uint8(meta.Update), uint8(meta.Output)).Draw(t, "kind"))
		}
		for _, id := range rapid.SliceOfNDistinct(rapid.Uint64Range(1, meta.MaxIncarnation), 0, 3, rapid.ID).Draw(t, "writers") {
			inode.UnfinishedWriters = append(inode.UnfinishedWriters, meta.UnfinishedWriter{Incarnation: id, Kind: drawKind(), IsLockHolder: id%2 == 0})
		}
		if inode.LostWrites.State, inode.LostWrites.Kind = inode.LostWrites.State%(meta.UnreportedLoss+1), drawKind(); inode.LostWrites.State == meta.NoLoss {
			inode.LostWrites = meta.LostWrites{}
		}
		inode.Xattrs = append([]meta.Xattr(nil), inode.Xattrs...)
		inode.FirstExtentBlock = append(meta.ExtentBlock(nil), rapid.SliceOfN(rapid.Custom(drawChunk), 0, meta.ChunksPerExtentBlock).Draw(t, "chunks")...)
		decoded, err := meta.DecodeInode(buildPair(inode.Encode()))
		require.NoError(t, err)
		require.Equal(t, &inode, decoded)
	})
}

func TestDecodersRejectInvalidGeometry(t *testing.T) {
	for _, run := range []meta.Run{{Block: 0, Count: 1}, {Block: 300, Count: 0}, {Block: meta.FirstDataBlock + 63, Count: 2}} {
		_, err := testVolume.DecodeRuns(buildPair(meta.EncodeRuns([]meta.Run{run})))
		require.ErrorIs(t, err, meta.ErrCorrupt, "run %v", run)
	}
	_, err := meta.DecodeExtentBlock(buildPair(make(meta.ExtentBlock, meta.ChunksPerExtentBlock+1).Encode()))
	require.ErrorIs(t, err, meta.ErrCorrupt)
	for expected, volume := range map[string]meta.Volume{
		"supports only versions": {FormatVersion: meta.FormatVersion + 1, AreaBlocks: 64, AreaCount: 1},
		"0 areas":                {FormatVersion: 1, AreaBlocks: 64},
		"100 blocks":             {FormatVersion: 1, AreaBlocks: 100, AreaCount: 1},
	} {
		_, err := meta.DecodeVolume(buildPair(volume.Encode()))
		require.ErrorContains(t, err, expected)
	}
}
