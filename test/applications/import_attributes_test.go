package applications

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestImportFailsIfExtendedAttributesExceedTheLimit(t *testing.T) {
	t.Parallel()
	source, err := os.MkdirTemp("/dev/shm", "import") // ext4 holds only one block of attributes.
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(source) })
	testfs.WriteFile(t, source+"/file", "data")
	for _, name := range []string{"user.a", "user.b", "user.c"} {
		if err := unix.Setxattr(source+"/file", name, make([]byte, 60<<10), 0); err != nil {
			t.Skipf("set %s on tmpfs: %v", name, err)
		}
	}
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	script, lists, target := harness.GetModuleRoot(t)+"/packaging/examples/import-tree", cluster.GetMount(0, "lists"), cluster.GetMount(0, "data")
	harness.RunProgram(t, nil, script, "list", source, lists).RequireSuccess(t)
	for step, expectedText := range []string{"No space left", "some lists are not copied"} {
		result := harness.RunProgram(t, nil, script, []string{"copy", "finish"}[step], source, lists, target)
		require.NotZero(t, result.ExitCode, result.Stderr)
		require.Contains(t, result.Stderr, expectedText)
	}
}

func TestImportAcceptsSocketsAndFutureTimes(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, unix.Mknod(testfs.MakeDirectory(t, directory+"/source")+"/socket", unix.S_IFSOCK|0o600, 0))
	names := testfs.RunScript(t, directory, `
		touch --date tomorrow source/größe
		"$1" list source lists
		for step in copy finish; do "$1" $step source lists data 2> error; done
		ls data`,
		harness.GetModuleRoot(t)+"/packaging/examples/import-tree")
	require.Equal(t, "größe\n", names)
}

func TestImportKeepsHardLinksOfFIFOs(t *testing.T) {
	t.Parallel()
	output := testfs.RunScript(t, t.TempDir(), `
		mkdir -p source/directory
		mkfifo source/first source/other
		ln source/first 'source/directory/second name'
		ln source/other source/other2
		ln source/other source/other3
		touch --date @1000 source source/directory
		"$1" list source lists
		for step in copy finish finish; do "$1" $step source lists data; done
		stat --format '%h %F' data/first data/directory/* data/other
		stat --format %Y data data/directory`,
		harness.GetModuleRoot(t)+"/packaging/examples/import-tree")
	require.Equal(t, "2 fifo\n2 fifo\n3 fifo\n1000\n1000\n", output)
}
