package cli

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/mountpoint"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

func requireMountCount(t *testing.T, mount string, expectedCount int) {
	t.Helper()
	mounts, err := mountpoint.ListUnder(mount)
	require.NoError(t, err)
	require.Len(t, mounts, expectedCount)
}

func TestKeptMountHidesTheUnderlyingDirectoryBeforeTheStoreIsUp(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	cluster, mount := harness.StartCluster(t, smallCluster), harness.CreateDirectory(t)
	writeFile(t, cluster.GetMount(0, "input"), "saved")
	cluster.Down()

	node := harness.StartProcess(t, nil, "mount", mount, "--keep-mount", "--dir", cluster.Directory)
	harness.WaitUntil(t, "a mount that fails calls", func() bool { return mountpoint.IsDead(mount) })
	require.NotContains(t, node.ReadLog(), "msg=serving")
	require.ErrorIs(t, os.WriteFile(mount+"/result", nil, 0o600), unix.ENOTCONN)
	node.Kill()
	require.ErrorIs(t, os.WriteFile(mount+"/result", nil, 0o600), unix.ENOTCONN)

	cluster.Up()
	startMount(t, cluster, mount, "--keep-mount")
	require.Equal(t, "saved", readFile(t, mount+"/input"))
	requireMountCount(t, mount, 1)
}

func TestKeptMountHidesTheUnderlyingDirectoryAfterAFailedStart(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	for expectedError, flags := range map[string][]string{
		"/absent/disk":  {"--disk=/absent/disk", "--endpoints=" + harness.AllocateAddress(t)},
		"/absent.yaml":  {"--config=/absent.yaml"},
		"unknown mount": {"--options=unknown"},
	} {
		mount := harness.CreateDirectory(t)
		harness.Run(t, append([]string{"mount", mount}, flags...)...).RequireFailure(t, expectedError)
		requireMountCount(t, mount, 0)
		for range 2 {
			harness.Run(t, append([]string{"mount", mount, "--keep-mount"}, flags...)...).RequireFailure(t, expectedError)
			require.ErrorIs(t, os.WriteFile(mount+"/result", nil, 0o600), unix.ENOTCONN)
			requireMountCount(t, mount, 1)
		}
	}
}

func TestStoppedNodeLeavesNoWritableMountPoint(t *testing.T) {
	t.Parallel()
	cluster, mount := harness.StartCluster(t, smallCluster), harness.CreateDirectory(t)
	startMount(t, cluster, mount).Terminate()
	var violation error
	if os.WriteFile(mount+"/result", nil, 0o600) == nil {
		violation = errors.New("the file was created in the underlying directory")
	}
	knownbug.ExpectViolation(t, "L220", "underlying directory", violation)
}

// expandMountUnit returns the shell command that systemd derives from the packaged unit for mount, with configDirectory as /etc/leasefs.
func expandMountUnit(t *testing.T, configDirectory, mount string) string {
	if _, err := exec.LookPath("systemd-analyze"); err != nil {
		t.Skip("systemd-analyze is not installed")
	}
	unit := readFile(t, filepath.Join(harness.GetModuleRoot(t), "packaging/systemd/leasefs-mount@.service"))
	name := harness.RunProgram(t, nil, "systemd-escape", "--path", "--template=leasefs-mount@.service", mount).RequireSuccess(t)
	path := filepath.Join(t.TempDir(), strings.TrimSpace(name))
	writeFile(t, path, strings.NewReplacer("/etc/leasefs", configDirectory, "/usr/bin/leasefs", harness.GetBinary(t)).Replace(unit))
	dump := harness.RunProgram(t, []string{"SYSTEMD_LOG_LEVEL=debug"}, "systemd-analyze", "verify", "--man=no", path).RequireSuccess(t)
	match := regexp.MustCompile(`-> ExecStart:\s+Command Line: (.*)`).FindStringSubmatch(dump)
	require.NotNil(t, match, dump)
	return "exec " + match[1]
}

func TestUnitMountsOnlyTheVolumeOfItsMountPoint(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	defaultCluster, archiveCluster := harness.StartCluster(t, smallCluster), harness.StartCluster(t, smallCluster)
	writeFile(t, archiveCluster.GetMount(0, "name"), "archive")
	configDirectory, mount := t.TempDir(), testfs.MakeDirectory(t, filepath.Join(harness.CreateDirectory(t), "run-archive"))
	writeFile(t, configDirectory+"/leasefs.yaml", "dir: "+defaultCluster.Directory+"\n")
	env, command := []string{"LEASEFS_CONFIG=" + configDirectory + "/leasefs.yaml"}, expandMountUnit(t, configDirectory, mount)

	configPath := filepath.Join(configDirectory, "mounts", mount+".yaml")
	node := harness.StartProgram(t, env, "sh", "-c", command)
	waitForLogText(t, node, configPath+": no such file")
	require.ErrorIs(t, os.WriteFile(mount+"/result", nil, 0o600), unix.ENOTCONN)

	require.NoError(t, os.MkdirAll(filepath.Dir(configPath), 0o700))
	writeFile(t, configPath, "dir: "+archiveCluster.Directory+"\n")
	waitForLogText(t, harness.StartProgram(t, env, "sh", "-c", command), "msg=serving")
	require.Equal(t, "archive", readFile(t, mount+"/name"))
}
