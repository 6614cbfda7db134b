package posix

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

func TestTouchOfRemovedDirectoryFailsNoOtherCall(t *testing.T) {
	t.Parallel()
	testfs.NewSuite(t, 2).Run("beside writers", func(t *testing.T, a, _ string) {
		testfs.RunConcurrently(t, 4, func(worker int) (err error) {
			for index := 0; index < 100 && err == nil; index++ {
				if path := fmt.Sprint(a, "/", worker, "-", index); worker == 0 {
					err = touchRemovedDirectory(path)
				} else {
					err = os.WriteFile(path, []byte("data"), 0o644)
				}
			}
			return err
		})
	})
}

// touchRemovedDirectory accepts the errors that report the removal.
func touchRemovedDirectory(path string) error {
	if err := os.Mkdir(path, 0o755); err != nil {
		return err
	}
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := os.Remove(path); err != nil {
		return err
	}
	if err := unix.UtimesNanoAt(int(directory.Fd()), ".", nil, 0); !errors.Is(err, unix.ESTALE) {
		return ignoreMissing(err)
	}
	return nil
}
