package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// test/guest/boot-test runs these programs under systemd.

const escapedService = `leasefs-mount@mnt-run\x2ddata.service`

// installSystemctl returns an environment in which systemctl is a shell script.
func installSystemctl(t *testing.T, script string) (env []string, directory string) {
	directory = t.TempDir()
	testfs.RunScript(t, directory, "cat >systemctl <<'END'\n#!/bin/sh\n"+script+"\nEND\nchmod +x systemctl")
	return []string{"PATH=" + directory + ":" + os.Getenv("PATH")}, directory
}

func getSystemdHelper(t *testing.T, name string) string {
	return filepath.Join(harness.GetModuleRoot(t), "packaging/systemd-helpers", name)
}

func TestGeneratorAddsAMountUnitForAnEnabledService(t *testing.T) {
	t.Parallel()
	unitDirectory, outputDirectory := t.TempDir(), t.TempDir()
	runGenerator := func() {
		harness.RunProgram(t, []string{"LEASEFS_UNIT_DIRECTORY=" + unitDirectory}, getSystemdHelper(t, "leasefs-generator"), outputDirectory).RequireSuccess(t)
	}
	runGenerator()
	require.Empty(t, listFileNames(t, outputDirectory))
	require.NoError(t, os.Symlink("template", filepath.Join(testfs.MakeDirectory(t, unitDirectory+"/remote-fs.target.wants"), escapedService)))
	runGenerator()
	require.Contains(t, readFile(t, outputDirectory+`/remote-fs.target.wants/mnt-run\x2ddata.mount`), "\nWhat="+escapedService+"\nType=leasefs\n")
}

func TestMountUnitReservesTheMountPointBeforeItStartsTheService(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	mountPoint := harness.CreateDirectory(t)
	env, directory := installSystemctl(t, `! touch "$MOUNT_POINT/file" && printf %s "$*"`)
	require.NoError(t, os.Symlink(harness.GetBinary(t), directory+"/mount.leasefs"))
	result := harness.RunProgram(t, append(env, "MOUNT_POINT="+mountPoint), directory+"/mount.leasefs", escapedService, mountPoint, "-o", "rw")
	require.Equal(t, "start "+escapedService, result.RequireSuccess(t))
	require.ErrorIs(t, os.WriteFile(mountPoint+"/file", nil, 0o600), unix.ENOTCONN)
}

// generateUnits enables the service of mountPoint, and returns the generator's output directory.
func generateUnits(t *testing.T, mountPoint string) string {
	unitDirectory, outputDirectory := t.TempDir(), t.TempDir()
	service := "leasefs-mount@" + strings.NewReplacer("-", `\x2d`, "/", "-").Replace(mountPoint[1:]) + ".service"
	require.NoError(t, os.Symlink("template", filepath.Join(testfs.MakeDirectory(t, unitDirectory+"/remote-fs.target.wants"), service)))
	harness.RunProgram(t, []string{"LEASEFS_UNIT_DIRECTORY=" + unitDirectory}, getSystemdHelper(t, "leasefs-generator"), outputDirectory).RequireSuccess(t)
	return outputDirectory
}

// A service with ProtectHome= fails while /home gives ENOTCONN.
func TestMountUnitOfHomeLeavesTheReservationToTheNode(t *testing.T) {
	t.Parallel()
	require.Contains(t, readFile(t, generateUnits(t, "/home/data")+"/home-data.mount"), "\nWants=leasefs-reserved@home-data.service\n")
	unit := readFile(t, generateUnits(t, "/home")+"/home.mount")
	require.NotContains(t, unit, "leasefs-reserved@")
	require.Contains(t, unit, "\nOptions=noreserve\n")

	mountPoint := harness.CreateDirectory(t)
	env, directory := installSystemctl(t, `ls "$MOUNT_POINT" && printf %s "$*"`)
	require.NoError(t, os.Symlink(harness.GetBinary(t), directory+"/mount.leasefs"))
	result := harness.RunProgram(t, append(env, "MOUNT_POINT="+mountPoint), directory+"/mount.leasefs", escapedService, mountPoint, "-o", "rw,noreserve")
	require.Equal(t, "start "+escapedService, result.RequireSuccess(t))
}

func TestGeneratorSkipsAMountPointWithASymbolicLink(t *testing.T) {
	t.Parallel()
	link := t.TempDir() + "/run-data"
	require.NoError(t, os.Symlink(t.TempDir(), link))
	for _, mountPoint := range []string{link, link + "/volume"} {
		require.Empty(t, listFileNames(t, generateUnits(t, mountPoint)), mountPoint)
	}
}

func TestUnitStopWaitsOnlyForServicesThatRequireTheMount(t *testing.T) {
	t.Parallel()
	env, directory := installSystemctl(t, `[ "$1" = show ] && exec printf '%s\n' 'nested.mount "job\\x2d1.service" running.service'
echo >>"$0.polls"
printf '%s\n' '1 nested.mount stop waiting' '2 other.service stop waiting' '3 running.service start waiting'
[ "$(wc -l <"$0.polls")" -ge 3 ] || printf '%s\n' '4 job\x2d1.service stop running'`)
	harness.RunProgram(t, env, getSystemdHelper(t, "wait-for-dependents"), "mnt-data.mount").RequireSuccess(t)
	require.Equal(t, "\n\n\n", readFile(t, directory+"/systemctl.polls"))
}

func TestUnitStopWaitsForTheServicesOfABindMount(t *testing.T) {
	t.Parallel()
	env, directory := installSystemctl(t, `if [ "$1" = show ]; then
	for unit; do
		case $unit in
		mnt-data.mount) printf '%s\n' '"srv-run\\x2ddata.mount" remote-fs.target' ;;
		'srv-run\x2ddata.mount') echo job.service ;;
		remote-fs.target) echo other.service ;;
		esac
	done
	exit
fi
echo >>"$0.polls"
echo '1 other.service stop waiting'
[ "$(wc -l <"$0.polls")" -ge 3 ] || echo '2 job.service stop running'`)
	harness.RunProgram(t, env, getSystemdHelper(t, "wait-for-dependents"), "mnt-data.mount").RequireSuccess(t)
	require.Equal(t, "\n\n\n", readFile(t, directory+"/systemctl.polls"))
}
