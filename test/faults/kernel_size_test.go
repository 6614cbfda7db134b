package faults

import (
	"fmt"
	"os"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// extendOpenFile has a extend a file that b has open, and checks the size that b's kernel uses without a request.
func extendOpenFile(c *cluster, a, b *node) error {
	name := newFileName()
	file, err := os.OpenFile(b.getPath(name), os.O_CREATE, 0o644)
	require.NoError(c.t, err)
	defer file.Close()
	require.NoError(c.t, os.WriteFile(a.getPath(name), newMarker(), 0o644))
	size, err := unix.IoctlGetInt(int(file.Fd()), unix.TIOCINQ)
	if err == nil && size != markerLength {
		return fmt.Errorf("%w: FIONREAD returned %d, expected %d", errViolation, size, markerLength)
	}
	return err
}
