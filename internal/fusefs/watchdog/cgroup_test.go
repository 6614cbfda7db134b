package watchdog

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// test/guest/package-test kills the unit under systemd.
func TestWatchdogLeavesOnlyTheCgroupOfTheMountUnit(t *testing.T) {
	const unitPath = `/system.slice/system-leasefs\x2dmount.slice/leasefs-mount@mnt-data.service`
	for name, testCase := range map[string]struct {
		hierarchy, membership string
		isMoved               bool
	}{
		"version 2":    {".", "0::" + unitPath + "\n", true},
		"version 1":    {"systemd", "2:cpu:/\n1:name=systemd:" + unitPath + "\n", true},
		"another unit": {".", "0::/system.slice/slurmd.service\n", false},
		"container":    {".", "0::/\n", false},
	} {
		mountPoint := t.TempDir()
		hierarchy := filepath.Join(mountPoint, testCase.hierarchy)
		require.NoError(t, os.MkdirAll(hierarchy, 0o755))
		require.NoError(t, os.WriteFile(hierarchy+"/cgroup.procs", nil, 0o644))
		for range 2 { // The second watchdog finds the cgroup.
			require.NoError(t, leaveServiceCgroup(mountPoint, testCase.membership, 42), name)
		}
		processes, _ := os.ReadFile(filepath.Join(hierarchy, cgroupName, "cgroup.procs"))
		require.Equal(t, testCase.isMoved, string(processes) == "42", name)
	}
}
