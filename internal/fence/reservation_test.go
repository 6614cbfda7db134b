package fence

import (
	"bytes"
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	guestKernelPath  = flag.String("guest-kernel", "", "`path` of a vmlinuz for the reservation tests")
	guestModulesPath = flag.String("guest-modules", "", "`directory` ROOT/lib/modules/VERSION of that kernel, with modules.dep")
)

// TestReservationInVirtualMachine runs the TestGuest tests in QEMU, against the guest kernel's LIO
// iSCSI target and its NVMe over TCP target, which has reservations since Linux 6.13. It uses software emulation, which also works where nested KVM does not. It needs
// qemu-system-x86_64, modprobe, open-iscsi's iscsistart and a statically linked busybox.
func TestReservationInVirtualMachine(t *testing.T) {
	if *guestKernelPath == "" || *guestModulesPath == "" {
		t.Skip("-guest-kernel and -guest-modules are not set")
	}
	root := t.TempDir()
	runCommand(t, "env", "CGO_ENABLED=0", "go", "test", "-c", "-o", filepath.Join(root, "fence.test"))
	runCommand(t, "env", "CGO_ENABLED=0", "go", "build", "-o", filepath.Join(root, "bin/leasefs"), "../../cmd/leasefs")
	for _, name := range []string{"busybox", "iscsistart"} {
		path, err := exec.LookPath(name)
		require.NoError(t, err)
		runCommand(t, "install", "-D", "-t", filepath.Join(root, "bin"), path)
	}
	for _, field := range strings.Fields(runCommand(t, "ldd", filepath.Join(root, "bin/iscsistart"))) {
		if filepath.IsAbs(field) {
			runCommand(t, "install", "-D", "-t", filepath.Join(root, "lib64"), field)
		}
	}
	runCommand(t, "install", "testdata/guest-init.sh", filepath.Join(root, "init"))

	dependencies := runCommand(t, "modprobe", "--show-depends", "--all",
		"--dirname", filepath.Join(*guestModulesPath, "../../.."), "--set-version", filepath.Base(*guestModulesPath),
		"ext4", "fuse", "loop", "sd_mod", "target_core_iblock", "iscsi_target_mod", "iscsi_tcp", "nvmet_tcp", "nvme_tcp")
	var moduleNames []string
	for line := range strings.Lines(dependencies) {
		if fields := strings.Fields(line); fields[0] == "insmod" && !slices.Contains(moduleNames, filepath.Base(fields[1])) {
			runCommand(t, "install", "-D", "-t", filepath.Join(root, "modules"), fields[1])
			moduleNames = append(moduleNames, filepath.Base(fields[1]))
		}
	}
	require.NoError(t, os.WriteFile(filepath.Join(root, "module-order"), []byte(strings.Join(moduleNames, "\n")), 0o600))
	initramfsPath := filepath.Join(t.TempDir(), "initramfs")
	runCommand(t, "sh", "-c", `cd "$0" && find . | busybox cpio -o -H newc >"$1"`, root, initramfsPath)

	for _, target := range []string{targetSCSI, targetNVMe} {
		t.Run(target, func(t *testing.T) { runGuest(t, initramfsPath, target) })
	}
}

func runGuest(t *testing.T, initramfsPath, target string) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Minute)
	defer cancel()
	output, err := exec.CommandContext(ctx, "qemu-system-x86_64", "-accel", "tcg", "-m", "2048", "-smp", "2",
		"-nographic", "-no-reboot", "-nic", "none", "-kernel", *guestKernelPath, "-initrd", initramfsPath,
		"-append", "console=ttyS0 loglevel=1 panic=-1 GUEST_TARGET="+target).CombinedOutput()
	t.Logf("%s", output[max(0, bytes.Index(output, []byte("=== RUN"))):])
	require.NoError(t, err)
	require.True(t, bytes.Contains(output, []byte("guest tests passed")))
	require.NotContains(t, string(output), "--- SKIP")
}
