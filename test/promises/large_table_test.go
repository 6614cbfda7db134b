package promises

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// The close of a process with many descriptors tries likely numbers first, and writes to the disk before its scan.
func TestLastCloseIsExactBesideManyDescriptors(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "bash")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	const prologue = `for i in {1..100}; do exec {number}> /dev/null; done; printf earlier > "$0.earlier"; exec 3> "$0"; printf header >&3`
	jobs := []struct {
		name, script string
		isFinished   bool
	}{
		{"closed", `exec 3>&-`, true},
		{"closed twice", `exec 200>&3; exec 3>&-; exec 200>&-`, true},
		{"lowest free number", `exec {number}>&3; exec 3>&-`, false},
		{"high number", `exec 200>&3; exec 3>&-`, false},
		{"number of another file", `exec 50>&3; exec 3>&-`, false},
	}
	for _, job := range jobs {
		runUntilPause(t, fmt.Sprintf(`exec bash -ec '%s; %s; echo >&4; read line' "$0"`, prologue, job.script), cluster.GetMount(0, job.name))
	}
	cluster.GetNode(0).Kill()
	for _, job := range jobs {
		if content, err := os.ReadFile(cluster.GetMount(1, job.name)); job.isFinished {
			require.NoError(t, err, job.name)
			require.Equal(t, "header", string(content), job.name)
		} else {
			requireIncompleteContent(t, cluster.GetMount(1, job.name), "header", "header")
		}
	}
}
