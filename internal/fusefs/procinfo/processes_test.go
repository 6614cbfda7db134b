package procinfo

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The processes have no status file, so a scan of all processes would find none.
func TestListDescendantsReadsOnlyTheSubtree(t *testing.T) {
	root := t.TempDir()
	for thread, children := range map[string]string{"10/task/10": "20 ", "10/task/11": "21 ", "21/task/21": "30 ", "40/task/40": "41 "} {
		require.NoError(t, os.MkdirAll(filepath.Join(root, thread), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(root, thread, "children"), []byte(children), 0o644))
	}
	require.Equal(t, []uint32{20, 21, 30}, NewFake(root).ListDescendants(10))
}
