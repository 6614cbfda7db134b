package posix

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestFlockOfADirectoryIsLogged(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	file, directory := testfs.OpenFile(t, cluster.GetMount(0, "f"), unix.O_CREAT), testfs.OpenFile(t, cluster.GetMount(0), unix.O_RDONLY)
	require.NoError(t, unix.Flock(int(directory.Fd()), unix.LOCK_EX))
	require.NoError(t, unix.Flock(int(file.Fd()), unix.LOCK_EX))
	warning := regexp.MustCompile(fmt.Sprintf("does not exclude other nodes.*FLOCK.*:%d 0 EOF", testfs.GetDescriptorStat(t, directory).Ino))
	harness.WaitUntil(t, "the warning", func() bool { return warning.MatchString(cluster.GetNode(0).ReadLog()) })
}
