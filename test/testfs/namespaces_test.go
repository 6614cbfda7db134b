package testfs_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/testfs"
)

func TestNamespacesShareTheFileThatReservesPorts(t *testing.T) {
	const path = "/proc/sys/net/ipv4/ip_local_port_range"
	file := testfs.OpenFile(t, path, os.O_RDONLY)
	expected, err := file.Stat()
	require.NoError(t, err)
	root := fmt.Sprintf("/proc/%d/root", testfs.StartInNamespaces(t, "echo; cat; exit"))
	actual, err := os.Stat(root + path)
	require.NoError(t, err)
	require.True(t, os.SameFile(expected, actual))
	initName, err := os.ReadFile(root + "/proc/1/comm")
	require.NoError(t, err)
	require.Equal(t, "sh\n", string(initName))
}
