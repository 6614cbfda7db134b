package posix

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestCoreDumpDuringAWriteIsComplete(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "perl")
	if pattern := testfs.ReadText(t, "/proc/sys/kernel/core_pattern"); strings.ContainsAny(pattern, "/|@") {
		t.Skipf("kernel.core_pattern is %q, expected a file name", pattern)
	}
	directory := testfs.MakeDirectory(t, harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1}).GetMount(0, "job"))
	testfs.StartShell(t, directory).Execute(`cd "$1"; ulimit -c unlimited
		perl -e 'pipe my $reader, my $writer; syswrite $writer, "x" x 20 while 1' &
		until grep -q pipe_write /proc/$!/wchan; do sleep 0.1; done; kill -ABRT $!; wait`)
	names := testfs.ListNames(t, directory)
	require.Len(t, names, 1)
	require.Greater(t, testfs.GetStat(t, directory+"/"+names[0]).Size, int64(64*testfs.KiB))
}
