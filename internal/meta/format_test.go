package meta_test

import (
	"compress/gzip"
	"encoding/json"
	"flag"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/admin/headless"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/admin/testvolume"
)

var newVolumePath = flag.String("write-volume", "", "store a sample volume of the current format at this new `path`")

// storedVolume is a file in testdata. Such a file is never replaced: every later program must open it.
type storedVolume struct {
	Image testvolume.Image
	Tree  map[string]testvolume.File
}

func writeStoredVolume(t *testing.T, path string, endpoints []string) {
	v := testvolume.CreateSample(t, endpoints)
	stored := storedVolume{Image: v.SaveImage(), Tree: v.ReadTree()}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	require.NoError(t, err)
	compressor := gzip.NewWriter(file)
	require.NoError(t, json.NewEncoder(compressor).Encode(stored))
	require.NoError(t, compressor.Close())
	require.NoError(t, file.Close())
}

func readStoredVolume(t *testing.T, path string) (stored storedVolume) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	require.NoError(t, err)
	require.NoError(t, json.NewDecoder(decompressor).Decode(&stored))
	return stored
}

func TestVolumeOfVersion1OpensWhole(t *testing.T) {
	endpoints := testvolume.StartStore(t, "")
	if *newVolumePath != "" {
		writeStoredVolume(t, *newVolumePath, endpoints)
	}
	stored := readStoredVolume(t, "testdata/volume-v1.json.gz")
	require.Equal(t, testvolume.Digest(testvolume.BuildSparseContent()), stored.Tree["/sparse"].Content)
	require.Equal(t, testvolume.Digest([]byte(testvolume.AppendedContent)), stored.Tree["/appended"].Content)
	require.Equal(t, testvolume.Digest(testvolume.BuildContent("/shortened", 10_001)), stored.Tree["/shortened"].Content)

	v := testvolume.LoadImage(t, endpoints, stored.Image)
	requireVersion := func(expected uint32) {
		volume, err := meta.LoadVolume(t.Context(), v.Client, v.Device)
		require.NoError(t, err)
		require.Equal(t, expected, volume.FormatVersion)
	}
	require.Empty(t, v.Check().Violations)
	requireVersion(1)
	require.Equal(t, stored.Tree, v.ReadTree())
	requireVersion(2)

	v.Use(func(*headless.Node) { v.WaitUntilSettled() })
	require.Equal(t, stored.Tree, v.ReadTree())
	v.Use(func(member *headless.Node) {
		_, err := member.CreateFile(t.Context(), meta.RootInode, "new", []byte("new"))
		require.NoError(t, err)
	})
	require.Empty(t, v.Check().Violations)
}
