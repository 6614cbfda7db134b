package fencing

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/harness"
)

// The file fence is the default for the server's file, but the server's clients take none of its locks.
func TestRecoveryOfAnOlderVolumeRefusesAnExportedFile(t *testing.T) {
	t.Parallel()
	v := createNBDSite(t).createVolume("recover", 1)
	client, err := kv.Connect(t.Context(), kv.Config{Endpoints: strings.Split(v.endpoints, ","), Volume: v.name})
	require.NoError(t, err)
	defer client.Close()
	volume, _, err := meta.ReadVolume(t.Context(), client)
	require.NoError(t, err)
	volume.FormatVersion = 1
	var operation kv.Operation
	operation.Put(meta.ClassVolume.Key(), volume.Encode())
	_, err = client.Apply(t.Context(), &operation)
	require.NoError(t, err)

	arguments := []string{"recover", "--endpoints", v.endpoints, "--volume", v.name, "--disk", v.servers[0].diskPath}
	harness.Run(t, arguments...).RequireFailure(t, "nodes of 0.4 or earlier", "--assume-fenced")
	v.stopServers()
	harness.Run(t, arguments...).RequireFailure(t, "nodes of 0.4 or earlier") // The server can start again.
	harness.Run(t, append(arguments, "--assume-fenced")...).RequireSuccess(t)
}
