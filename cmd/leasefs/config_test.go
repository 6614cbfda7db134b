package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

type probeSettings struct {
	Directory string
	Endpoints []string
	Volume    string
	Size      int64
	Timeout   time.Duration
	Force     bool
}

// parseSettings runs a command with typical flags under the real root, and returns the values that it sees.
func parseSettings(t *testing.T, config string, arguments ...string) (probeSettings, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "leasefs.yaml")
	require.NoError(t, os.WriteFile(path, []byte(config), 0o600))
	t.Setenv("LEASEFS_CONFIG", path)
	var settings probeSettings
	command := &cobra.Command{Use: "probe", Run: func(*cobra.Command, []string) {}}
	volume := addVolumeFlags(command)
	addSizeFlag(command.Flags(), &settings.Size, "disk-size", 1, "")
	command.Flags().DurationVar(&settings.Timeout, "shutdown-timeout", 0, "")
	command.Flags().BoolVar(&settings.Force, "force", false, "")
	root := newRootCommand()
	root.AddCommand(command)
	root.SetArgs(append([]string{"probe"}, arguments...))
	err := root.Execute()
	settings.Directory, settings.Endpoints, settings.Volume = volume.directory, volume.endpoints, volume.volume
	return settings, err
}

func TestFlagOverridesEnvironmentOverridesFile(t *testing.T) {
	t.Setenv("LEASEFS_VOLUME", "environment")
	t.Setenv("LEASEFS_DISK_SIZE", "1.5 GiB")
	t.Setenv("LEASEFS_FORCE", "true")
	settings, err := parseSettings(t, "volume: file\ndisk-size: 1GB\nshutdown-timeout: 1m30s\nendpoints: [a:1, b:2]\nnodes: 4\n", "--volume", "flag")
	require.NoError(t, err)
	require.Equal(t, probeSettings{Endpoints: []string{"a:1", "b:2"}, Volume: "flag", Size: 3 << 29, Timeout: 90 * time.Second}, settings)
}

func TestCommandLineAddressHidesConfiguredAddress(t *testing.T) {
	settings, err := parseSettings(t, "endpoints: a:1\nvolume: production\n", "--dir", "cluster")
	require.NoError(t, err)
	require.Equal(t, probeSettings{Directory: "cluster", Volume: "default", Size: 1}, settings)

	settings, err = parseSettings(t, "dir: cluster\n", "--endpoints", "a:1")
	require.NoError(t, err)
	require.Empty(t, settings.Directory)
}

func TestConfigFileSpellings(t *testing.T) {
	for name, config := range map[string]string{
		"comma list":        "endpoints: a:1,b:2\ndisk-size: 2048",
		"BOM and CRLF":      "\ufeffendpoints:\r\n  - a:1\r\n  - b:2\r\ndisk-size: 2 kib\r\n",
		"JSON":              `{"endpoints": ["a:1", "b:2"], "disk-size": "2Ki"}`,
		"capitals, comment": "Endpoints: a:1,b:2 # replicas\nDISK-SIZE: 2KiB",
	} {
		settings, err := parseSettings(t, config)
		require.NoError(t, err, name)
		require.Equal(t, probeSettings{Endpoints: []string{"a:1", "b:2"}, Volume: "default", Size: 2048}, settings, name)
	}
}

func TestBadConfigurationNamesItsCause(t *testing.T) {
	for config, expected := range map[string]string{
		"endponts: a:1":         `unknown key "endponts"`,
		"mount:\n  volume: a":   `unknown key "mount.volume"`,
		"force: true":           `key "force" is accepted only on the command line`,
		"volume: 1.10":          `key "volume": expected text`,
		"volume:":               `key "volume" has no value`,
		"volume: [a, b]":        `key "volume": found a list`,
		"volume: a\nvolume: b":  `"volume" already defined`,
		"volume = a":            "leasefs.yaml",
		"disk-size: 1,5GiB":     `key "disk-size": invalid argument "1,5GiB"`,
		"disk-size: -1":         `key "disk-size": invalid argument "-1"`,
		"disk-size: 9EiB":       `key "disk-size": invalid argument "9EiB"`,
		"shutdown-timeout: 30":  "missing unit",
		"log-level: everything": `"everything"`,
		"tls-ca: ca.crt":        "tls-cert",
	} {
		_, err := parseSettings(t, config)
		require.ErrorContains(t, err, expected, config)
	}
	_, err := parseSettings(t, "", "--config", "absent.yaml")
	require.ErrorContains(t, err, "absent.yaml")
	t.Setenv("LEASEFS_DISK_SIZE", "large")
	_, err = parseSettings(t, "")
	require.ErrorContains(t, err, "environment variable LEASEFS_DISK_SIZE")
}

func TestSettingsChecksWhatTheCommandChecks(t *testing.T) {
	for _, testCase := range []struct{ command, config, expected string }{
		{"mount", "memory-limit: 4", "--memory-limit is 4 bytes"},
		{"mount", "options: [ro, fast]", `unknown mount option "fast"`},
		{"mount", "options: nodiratime,acl", "--options=[nodiratime,acl]"},
		{"mount", "allow-other: yes", "--allow-other=true"},
		{"mount", "allow-other: Off", "--allow-other=false"},
		{"mount", "allow-other: all", `found "all", expected true or false`},
		{"store serve", "name: c\ninitial-cluster: a=a:1,b=b:1", `no entry for --name "c"`},
	} {
		path := filepath.Join(t.TempDir(), "leasefs.yaml")
		require.NoError(t, os.WriteFile(path, []byte(testCase.config), 0o600))
		var output strings.Builder
		root := newRootCommand()
		root.SetOut(&output)
		root.SetArgs(append([]string{"settings", "--config", path}, strings.Fields(testCase.command)...))
		if err := root.Execute(); err != nil {
			output.WriteString(err.Error())
		}
		require.Contains(t, output.String(), testCase.expected)
	}
}
