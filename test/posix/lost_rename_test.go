package posix

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

// The kernel invalidates both dentries of a RENAME that gets ENOENT.
func TestRenameThatLosesARaceKeepsItsDentries(t *testing.T) {
	t.Parallel()
	suite := testfs.NewSuite(t, 2)
	for name, race := range map[string]struct {
		source, target string
		runWinner      func(directory string) error
	}{
		"the target's parent is removed": {"/job", "/spool/job", func(directory string) error { return unix.Rmdir(directory + "/spool") }},
		"the source is moved":            {"/spool", "/job", func(directory string) error { return unix.Rename(directory+"/spool", directory+"/claimed") }},
	} {
		suite.Run(name, func(t *testing.T, a, b string) {
			for round := range 40 {
				a, b := fmt.Sprint(a, "/", round), fmt.Sprint(b, "/", round)
				testfs.MakeDirectory(t, b+"/spool")
				testfs.MakeDirectory(t, b+"/job")
				readPath := openDentry(t, a+"/job")
				winner := startCall(func() error { return race.runWinner(b) })
				err := unix.Rename(a+race.source, a+race.target)
				_ = waitForResult(winner, testfs.Timeout) // It fails if it has lost.
				if err != nil {
					require.ErrorIs(t, err, unix.ENOENT)
					require.Equal(t, a+"/job", readPath(), "round %d", round)
				}
			}
		})
	}

	suite.Run("a descriptor leads to the removed parent", func(t *testing.T, a, b string) {
		parent := int(testfs.OpenFile(t, testfs.MakeDirectory(t, a+"/spool"), unix.O_PATH).Fd())
		readPath := openDentry(t, testfs.MakeDirectory(t, a+"/job"))
		require.NoError(t, unix.Rmdir(b+"/spool"))
		require.ErrorIs(t, unix.Renameat(unix.AT_FDCWD, a+"/job", parent, "job"), unix.ENOENT)
		require.Equal(t, a+"/job", readPath())
	})
}
