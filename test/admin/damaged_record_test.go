package admin

import (
	"context"
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/admin"
	"github.com/leasefs/leasefs/internal/admin/headless"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/markrequest"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/admin/testvolume"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
)

func formatWithFile(t *testing.T, name string) (v *testvolume.Volume, number uint64) {
	v = testvolume.Format(t, testvolume.StartStore(t, ""), meta.MinDiskSize)
	v.Use(func(member *headless.Node) {
		var err error
		number, err = member.CreateFile(t.Context(), meta.RootInode, name, []byte("content"))
		require.NoError(t, err)
	})
	return v, number
}

func TestRemovalOfADanglingEntryFails(t *testing.T) {
	t.Parallel()
	v, number := formatWithFile(t, "dangling")
	v.Delete(meta.ClassInode.Key(number))
	v.Use(func(member *headless.Node) {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		require.ErrorIs(t, member.Remove(ctx, meta.RootInode, "dangling", false), meta.ErrCorrupt)
	})
}

func TestJSONOfIncompleteFilesKeepsNamesThatAreNotUTF8(t *testing.T) {
	t.Parallel()
	const name = "M\xfcller.vcf"
	v, number := formatWithFile(t, name)
	v.Put(markrequest.Request{Inode: number, Writer: 1, Kind: meta.Output}.GetKey(), nil)
	files, err := admin.ListIncompleteFiles(t.Context(), v.Client)
	require.NoError(t, err)
	encoded, err := json.Marshal(files)
	require.NoError(t, err)
	var decoded []struct {
		RawPaths [][]byte `json:"paths_base64"`
	}
	require.NoError(t, json.Unmarshal(encoded, &decoded))
	require.Len(t, decoded, 1)
	require.Equal(t, [][]byte{[]byte("/" + name)}, decoded[0].RawPaths)
}

func TestCorruptMemberRecordCanBeFenced(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	writeFile(t, cluster.GetMount(0, "saved"), []byte("content"))
	client := connectToCluster(t, cluster)
	members, err := membership.ListMembers(t.Context(), client)
	require.NoError(t, err)
	cluster.GetNode(0).Kill()
	putKey(t, client, meta.ClassMember.Key(members[0].Incarnation), []byte{0xff})
	cluster.Run("fence", members[0].NodeName).RequireSuccess(t)
	cluster.Up()
	requireContent(t, cluster.GetMount(0, "saved"), []byte("content"))
}

func TestRepairRestoresADamagedSuperblock(t *testing.T) {
	t.Parallel()
	v, _ := formatWithFile(t, "file")
	v.OverwriteDisk(0, make([]byte, disk.BlockSize))
	var violation error
	if result := harness.Run(t, "fsck", "--repair", "--endpoints", v.Config.Endpoints[0], "--volume", v.Config.Volume, "--disk", v.Device.Path()); result.ExitCode != 0 {
		violation = errors.New(result.Stderr)
	}
	knownbug.ExpectViolation(t, "E201", "no leasefs superblock", violation)
}
