package fence

import (
	"flag"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	targetSCSI, targetNVMe                          = "scsi", "nvme"
	multipathNone, multipathMapper, multipathNative = "single", "multipathd", "native"
)

var (
	guestKernel    = flag.String("guest-kernel", "", "run the reservation tests on this --kernel of test/guest/run")
	guestPattern   = flag.String("guest-run", "^TestGuest", "`pattern` of the reservation tests to run")
	guestTarget    = flag.String("guest-target", "", "set by testdata/run-guest-tests")
	guestMultipath = flag.String("guest-multipath", "", "set by testdata/run-guest-tests")
)

func skipUnlessGuest(t *testing.T, isApplicable bool) {
	if *guestTarget == "" || !isApplicable {
		t.Skip("runs in a guest of TestReservationInVirtualMachine to which it applies")
	}
}

// TestReservationInVirtualMachine runs the TestGuest tests in QEMU, against the guest kernel's LIO
// iSCSI target and its NVMe over TCP target, which has reservations since Linux 6.13.
func TestReservationInVirtualMachine(t *testing.T) {
	if *guestKernel == "" {
		t.Skip("-guest-kernel is not set")
	}
	directory := t.TempDir()
	runCommand(t, "go", "test", "-c", "-o", filepath.Join(directory, "fence.test"))
	runCommand(t, "go", "build", "-buildvcs=false", "-o", directory, "../../cmd/leasefs")
	for _, guest := range []struct{ target, multipath, pattern string }{
		{targetSCSI, multipathNone, *guestPattern},
		{targetSCSI, multipathMapper, *guestPattern},
		{targetNVMe, multipathNone, *guestPattern},
		{targetNVMe, multipathMapper, *guestPattern},
		{targetNVMe, multipathNative, "^TestNativeMultipath"},
	} {
		t.Run(guest.target+"-"+guest.multipath, func(t *testing.T) {
			t.Parallel()
			command := exec.Command("timeout", "41m", "../../test/guest/run", "--kernel", *guestKernel, "--memory", "4G", "--accel", "icount", "--cpus", "2",
				"testdata/run-guest-tests", directory, guest.target, guest.multipath, guest.pattern)
			command.Stdout, command.Stderr = t.Output(), t.Output()
			require.NoError(t, command.Run())
		})
	}
}
