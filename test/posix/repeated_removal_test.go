package posix

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

// The unlink of a hard link leaves a pending retry for its name.
func TestRmdirGetsNoErrorOfAnEarlierUnlink(t *testing.T) {
	t.Parallel()
	suite := testfs.NewSuite(t, 2)
	suite.Run("beside remote replacements", func(t *testing.T, a, b string) {
		testfs.WriteFile(t, a+"/file", "")
		for round := range 30 {
			name := fmt.Sprint("/name", round)
			require.NoError(t, errors.Join(os.Link(a+"/file", a+name), unix.Unlink(a+name), unix.Mkdir(b+name, 0o755)))
			testfs.RunConcurrently(t, 2, func(worker int) (err error) {
				for iteration := 0; iteration < 3 && err == nil; iteration++ {
					if worker == 0 {
						err = errors.Join(unix.Mkdir(b+"/other", 0o755), unix.Rename(b+"/other", b+name))
					} else {
						err = ignoreMissing(unix.Rmdir(a + name))
					}
				}
				return err
			})
		}
	})
}
