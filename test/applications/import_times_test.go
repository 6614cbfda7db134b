package applications

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestImportKeepsAccessTimes(t *testing.T) {
	t.Parallel()
	c, source := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1}), harness.CreateDirectory(t)
	expected := time.Date(2020, time.January, 1, 0, 0, 0, 0, time.UTC)
	testfs.WriteFile(t, source+"/file", "content")
	require.NoError(t, os.Chtimes(source+"/file", expected, expected.Add(-time.Hour)))
	testfs.RunScript(t, c.GetMount(0), `"$1" list "$2" lists; "$1" copy "$2" lists imported; "$1" finish "$2" lists imported`,
		harness.GetModuleRoot(t)+"/packaging/examples/import-tree", source)
	require.Equal(t, expected.Unix(), testfs.GetStat(t, c.GetMount(0, "imported", "file")).Atim.Sec)
}
