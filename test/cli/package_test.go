package cli

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/harness"
)

func TestPackagesRunTheMainJob(t *testing.T) {
	t.Parallel()
	output := harness.CreateDirectory(t)
	// With cgo, the build shares its cache with the linters.
	artifacts := strings.Fields(harness.RunProgram(t, []string{"VERSION=1.2.3", "CGO_ENABLED=1"},
		filepath.Join(harness.GetModuleRoot(t), "packaging", "build"), output).RequireSuccess(t))
	require.Len(t, artifacts, 3)
	harness.RunProgram(t, nil, "tar", "-xzf", artifacts[0], "-C", output, "--strip-components=1").RequireSuccess(t)
	harness.RunProgram(t, nil, "dpkg-deb", "--extract", artifacts[1], filepath.Join(output, "deb")).RequireSuccess(t)
	// The empty root has no shell for the scriptlet.
	rpmRoot := filepath.Join(output, "rpm")
	runRPM := func(arguments ...string) string {
		return harness.RunProgram(t, nil, "rpm", append([]string{"--root", rpmRoot, "--dbpath", "/var/lib/rpm"}, arguments...)...).RequireSuccess(t)
	}
	runRPM("--install", "--nodeps", "--noscripts", artifacts[2])
	require.Empty(t, runRPM("--verify", "--nodeps", "leasefs"))
	require.Equal(t, listFileNames(t, filepath.Join(output, "deb")), listFileNames(t, filepath.Join(rpmRoot, "usr")))
	postinst := strings.TrimPrefix(readFile(t, filepath.Join(harness.GetModuleRoot(t), "packaging/debian/postinst")), "#!/bin/sh")
	require.Equal(t, "set -- configure"+postinst, runRPM("--query", "--queryformat", "%{POSTTRANS}", "leasefs"))

	for _, prefix := range []string{output, filepath.Join(output, "deb", "usr"), filepath.Join(rpmRoot, "usr")} {
		binary := filepath.Join(prefix, "bin", "leasefs")
		require.Equal(t, "leasefs version 1.2.3\n", harness.RunProgram(t, nil, binary, "--version").RequireSuccess(t))
		require.FileExists(t, filepath.Join(prefix, "lib/systemd/system/leasefs-mount@.service"))
		require.Contains(t, readFile(t, filepath.Join(prefix, "share/bash-completion/completions/leasefs")), "__start_leasefs")
		cluster := harness.NewCluster(t)
		harness.RunProgram(t, nil, binary, "up", "--detach", "--dir", cluster.Directory, "--nodes", "2", "--replicas", "1").RequireSuccess(t)
		writeFile(t, cluster.GetMount(0, "file"), "content")
		require.Equal(t, "content", readFile(t, cluster.GetMount(1, "file")))
		require.Equal(t, "7\n", harness.RunProgram(t, []string{"CC=/absent/cc"}, binary, "exec", "sh", "-c",
			`test "$LD_PRELOAD" = "$0/lib/leasefs/libleasefs.so" && stat -c %s "$1"`, prefix, cluster.GetMount(1, "file")).RequireSuccess(t))
		harness.RunProgram(t, nil, binary, "down", "--dir", cluster.Directory).RequireSuccess(t)
	}
	runRPM("--erase", "--noscripts", "leasefs")
	require.Empty(t, listFileNames(t, filepath.Join(rpmRoot, "usr")))
}

// listFileNames returns the sorted base names of all that is below root, except directories.
func listFileNames(t *testing.T, root string) []string {
	return slices.Sorted(strings.FieldsSeq(harness.RunProgram(t, nil, "find", root, "!", "-type", "d", "-printf", "%f\n").RequireSuccess(t)))
}

func TestExampleConfigurationsHaveOnlyKnownKeys(t *testing.T) {
	t.Parallel()
	examples, err := filepath.Glob(filepath.Join(harness.GetModuleRoot(t), "packaging", "examples", "*.yaml"))
	require.NoError(t, err)
	require.NotEmpty(t, examples)
	for _, example := range examples {
		harness.Run(t, "completion", "bash", "--config", example).RequireSuccess(t)
	}
}

func TestMountHelper(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, smallCluster)
	writeFile(t, cluster.GetMount(0, "file"), "content")
	state, directory, mountPoint := cluster.GetState(), t.TempDir(), harness.CreateDirectory(t)
	helper, config, log := filepath.Join(directory, "mount.leasefs"), filepath.Join(directory, "leasefs.yaml"), filepath.Join(directory, "log")
	require.NoError(t, os.Symlink(harness.GetBinary(t), helper))
	writeFile(t, config, "endpoints: "+state.Endpoints[0]+"\nlog-file: "+log+"\n")
	runHelper := func(options string) harness.Result {
		return harness.RunProgram(t, nil, helper, state.Disk, mountPoint, "-n", "-o", "config="+config+","+options)
	}

	runHelper("volume=other").RequireFailure(t, `"other"`)
	runHelper("memory_limt=1GiB").RequireFailure(t, "--memory-limt")
	runHelper("ro,_netdev,nofail,x-systemd.automount,memory_limit=64MiB").RequireSuccess(t)
	require.Equal(t, "content", readFile(t, filepath.Join(mountPoint, "file")))
	require.ErrorIs(t, os.WriteFile(filepath.Join(mountPoint, "file"), nil, 0o644), syscall.EROFS)

	// format --force succeeds only after the unmounted node has left the volume.
	harness.RunProgram(t, nil, "fusermount3", "-u", "-z", mountPoint).RequireSuccess(t)
	cluster.GetNode(0).Terminate()
	harness.WaitUntil(t, "the node's exit", func() bool { return cluster.Run("format", "--force").ExitCode == 0 })
}
