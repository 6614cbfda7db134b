package harness

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/leasefs/leasefs/internal/localcluster"
)

// WaitForHooks reports whether process has read the current content of hookDirectory within timeout. It does
// not wait for a process that is dead or stopped by a signal.
func WaitForHooks(hookDirectory string, process *localcluster.Process, timeout time.Duration) (bool, error) {
	syncDirectory := filepath.Join(hookDirectory, fmt.Sprint(process.PID, ".sync"))
	if err := os.MkdirAll(syncDirectory, 0o755); err != nil {
		return false, err
	}
	request, err := os.CreateTemp(syncDirectory, "")
	if err != nil {
		return false, err
	}
	return pollUntil(timeout, func() bool {
		_, err := os.Stat(request.Name())
		return err != nil || !process.IsAlive() || process.IsStopped()
	}), request.Close()
}
