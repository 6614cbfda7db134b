package cli

import (
	"path/filepath"
	"testing"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestSettingsOfReleasedVersionsAreAccepted(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "leasefs.yaml")
	testfs.WriteFile(t, path, "follower-reads: true\napply-backlog: 64MiB\n")
	harness.RunWithEnv(t, []string{"LEASEFS_CONFIG=" + path}, "settings", "status").RequireSuccess(t)
}
