package posix

import (
	"fmt"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

// The close of a read-only descriptor publishes nothing, so it does not replace the FLUSH that a registered file lacks.
func TestCloseOfARegisteredFileBesideAReaderPublishesItsWrites(t *testing.T) {
	t.Parallel()
	testfs.NewSuite(t, 2).Run("io_uring", func(t *testing.T, a, b string) {
		requireRing(t)
		for index := range 10 {
			name, data := fmt.Sprint("/f", index), testfs.GenerateBytes(1, 4*kib)
			testfs.OpenFile(t, a+name, unix.O_CREAT|unix.O_RDONLY)
			writeAndCloseRegisteredFile(t, a+name, data, false)
			testfs.RequireContent(t, b+name, data)
		}
	})
}
