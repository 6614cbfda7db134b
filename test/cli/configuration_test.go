package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func runSettings(t *testing.T, config string, env []string, command string) harness.Result {
	path := filepath.Join(t.TempDir(), "leasefs.yaml")
	testfs.WriteFile(t, path, config)
	return harness.RunWithEnv(t, append(env, "LEASEFS_CONFIG="+path), append([]string{"settings"}, strings.Fields(command)...)...)
}

func TestUnsafeFlagsNeedTheCommandLine(t *testing.T) {
	t.Parallel()
	for flag, command := range map[string]string{"trust-data": "store serve", "fence-skip-reset": "mount"} {
		runSettings(t, flag+": true\n", nil, command).RequireFailure(t, "only on the command line")
		variable := "LEASEFS_" + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
		require.NotContains(t, runSettings(t, "", []string{variable + "=true"}, command).RequireSuccess(t), "--"+flag+"=true")
	}
	unit := readFile(t, filepath.Join(harness.GetModuleRoot(t), "packaging/systemd/leasefs-store.service"))
	require.Regexp(t, `(?ms)^Environment=LEASEFS_TRUST_DATA=false$.*^ExecStart=[^\n]* --trust-data=\$\{LEASEFS_TRUST_DATA\}$`, unit)
}

func TestSecondYAMLDocumentIsRefused(t *testing.T) {
	t.Parallel()
	runSettings(t, "---\nvolume: a\n---\noptions: [ro]\n", nil, "mount").RequireFailure(t, "second YAML document")
	require.Contains(t, runSettings(t, "---\nvolume: a\n---\n# nothing\n", nil, "mount").RequireSuccess(t), "--volume=a")
}

func TestMountHelperFindsAgentWithoutPath(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	helper := filepath.Join(t.TempDir(), "mount.leasefs")
	require.NoError(t, os.Symlink(harness.GetBinary(t), helper))
	// The running node has another fence method, which is compared only after the agent was found.
	options := "fence-agent=true,dir=" + cluster.Directory + ",log-file=" + filepath.Join(t.TempDir(), "log")
	harness.RunProgram(t, nil, "env", "-u", "PATH", helper, cluster.GetState().Disk, harness.CreateDirectory(t), "-o", options).
		RequireFailure(t, `the member uses fence method "file"`)
}
