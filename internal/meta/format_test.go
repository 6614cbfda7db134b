package meta_test

import (
	"compress/gzip"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/admin/headless"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/quota"
	"github.com/leasefs/leasefs/internal/snapshot"
	"github.com/leasefs/leasefs/internal/volume"
	"github.com/leasefs/leasefs/test/admin/testvolume"
)

var newVolumePath = flag.String("write-volume", "", "store a sample volume of the current format at this new `path`")

// storedVolume is a file in testdata. Such a file is never replaced: every later program must open it.
type storedVolume struct {
	Image testvolume.Image
	Tree  map[string]testvolume.File
}

// The volumes from version 2 on have a snapshot, and limits for root.
const snapshotName = "sample"

var rootLimits = meta.Limits{Bytes: 1 << 30, Inodes: 1000}

// idleVolumeImage is the snapshot.Image of a volume without members.
type idleVolumeImage struct{ *kv.Client }

func (idleVolumeImage) Close() error { return nil }

func writeStoredVolume(t *testing.T, path string, endpoints []string) {
	v := testvolume.CreateSample(t, endpoints)
	_, err := snapshot.Create(t.Context(), v.Client, snapshotName, func(func() error) (snapshot.Image, error) { return idleVolumeImage{v.Client}, nil })
	require.NoError(t, err)
	require.NoError(t, quota.SetLimits(t.Context(), v.Client, meta.Account{Kind: meta.AccountUser}, func(limits *meta.Limits) { *limits = rootLimits }))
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

func TestVolumeOfEachVersionOpensWhole(t *testing.T) {
	endpoints := testvolume.StartStore(t, "")
	if *newVolumePath != "" {
		writeStoredVolume(t, *newVolumePath, endpoints)
	}
	for version := uint32(1); version <= meta.FormatVersion; version++ {
		t.Run(fmt.Sprint(version), func(t *testing.T) { checkStoredVolume(t, endpoints, version) })
	}
}

func checkSnapshotAndLimits(t *testing.T, client *kv.Client) {
	reader, err := snapshot.Open(t.Context(), client, snapshotName)
	require.NoError(t, err)
	require.NoError(t, reader.VerifySegments(t.Context()))
	report, err := quota.ReadReport(t.Context(), client)
	require.NoError(t, err)
	require.Equal(t, rootLimits, meta.Limits{Bytes: report.Users[0].ByteLimit, Inodes: report.Users[0].InodeLimit})
}

func checkStoredVolume(t *testing.T, endpoints []string, version uint32) {
	stored := readStoredVolume(t, fmt.Sprintf("testdata/volume-v%d.json.gz", version))
	require.Equal(t, testvolume.Digest(testvolume.BuildSparseContent()), stored.Tree["/sparse"].Content)
	require.Equal(t, testvolume.Digest([]byte(testvolume.AppendedContent)), stored.Tree["/appended"].Content)
	require.Equal(t, testvolume.Digest(testvolume.BuildContent("/shortened", 10_001)), stored.Tree["/shortened"].Content)

	v := testvolume.LoadImage(t, endpoints, stored.Image)
	requireVersion := func(expected uint32) {
		record, err := volume.Load(t.Context(), v.Client, v.Device)
		require.NoError(t, err)
		require.Equal(t, expected, record.FormatVersion)
	}
	require.Empty(t, v.Check().Violations)
	requireVersion(version)
	if version >= 2 {
		checkSnapshotAndLimits(t, v.Client)
	}
	require.Equal(t, stored.Tree, v.ReadTree())
	requireVersion(meta.FormatVersion)

	v.Use(func(*headless.Node) { v.WaitForPendingWork() })
	require.Equal(t, stored.Tree, v.ReadTree())
	v.Use(func(member *headless.Node) {
		_, err := member.CreateFile(t.Context(), meta.RootInode, "new", []byte("new"))
		require.NoError(t, err)
	})
	require.Empty(t, v.Check().Violations)
}
