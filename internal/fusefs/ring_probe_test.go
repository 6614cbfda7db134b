package fusefs

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/test/knownbug"
)

// A tmpfs stands for the mount, and a device without an attachment for one that cannot clone it.
func TestUnmountSucceedsDuringTheRingProbeOfAnUnclonableMount(t *testing.T) {
	server := &Server{device: &transport.Device{}, mountPoint: t.TempDir()}
	if err := unix.Mount("tmpfs", server.mountPoint, "tmpfs", 0, ""); err != nil {
		t.Skipf("cannot mount a tmpfs: %v", err)
	}
	defer func() { _ = unix.Unmount(server.mountPoint, unix.MNT_DETACH) }()
	root, release := server.openProbeRoot()
	defer release()
	probe, err := os.Open(root)
	require.NoError(t, err)
	defer func() { require.NoError(t, probe.Close()) }()

	var violation error
	if err := unix.Unmount(server.mountPoint, 0); err != nil {
		violation = fmt.Errorf("unmount beside the probe's open file: %w", err)
	}
	knownbug.ExpectViolation(t, "E42", "device or resource busy", violation)
}
