package promises

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

const jobOutput = "result"

// startMarkerJob returns once a shell has written jobOutput to path. finish lets it close the file, run check, and create the marker.
func startMarkerJob(t *testing.T, path, check string) (finish func()) {
	job := exec.CommandContext(t.Context(), "sh", "-c", `{ printf "$1"; read line; true; } >"$0" && `+check+` "$0" && touch "$0.done"`, path, jobOutput)
	input, err := job.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, job.Start())
	harness.WaitUntil(t, "the job's write", func() bool {
		info, err := os.Stat(path)
		return err == nil && info.Size() == int64(len(jobOutput))
	})
	return func() {
		require.NoError(t, input.Close())
		_ = job.Wait() // The marker shows its status.
	}
}

// checkMarker returns an error if path has a marker, but not the content jobOutput.
func checkMarker(t *testing.T, path string) error {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	if _, err := os.Stat(path + ".done"); err == nil && string(content) != jobOutput {
		return fmt.Errorf("%s has a marker and the content %q, expected %q", path, content, jobOutput)
	}
	return nil
}

// The shell ends a redirection with dup2(2), for which the kernel discards the result of the FLUSH, as it does for an exit.
// The age of the buffer can publish it before the pause.
func TestMarkerIsNotCreatedAfterOutputIsLostInAFence(t *testing.T) {
	t.Parallel()
	cluster, a, b := startClusterWithTarget(t)
	finishUnchecked, finishChecked := startMarkerJob(t, a+"/unchecked", "true"), startMarkerJob(t, a+"/checked", "sync")
	cluster.GetNode(0).Pause()
	require.Contains(t, []error{nil, unix.EIO}, unix.Link(b+"/checked", b+"/link"), "the link that waits for the fence")
	cluster.GetNode(0).Resume()
	testfs.WaitForService(t, a)
	finishUnchecked()
	finishChecked()
	require.NoError(t, checkMarker(t, b+"/checked"))
	knownbug.ExpectIntermittentFailure(t, checkMarker(t, b+"/unchecked"))
}
