package posix

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

// checkPublication writes a file on a without closing it. After publish, which gets the file's directory relative
// to the mounts, it returns a violation unless sendfile through an earlier descriptor on b has the data.
func checkPublication(t *testing.T, a, b string, publish func(directory string) error) (violation error) {
	for round := range 3 {
		directory := fmt.Sprint("/", round)
		writer := testfs.OpenFile(t, testfs.MakeDirectory(t, a+directory)+"/file", unix.O_CREAT|unix.O_WRONLY)
		reader := testfs.OpenFile(t, b+directory+"/file", unix.O_RDONLY)
		_, err := writer.WriteString("data")
		require.NoError(t, err)
		require.NoError(t, publish(directory))
		content, err := testfs.ReadBySendfile(reader, 0)
		require.NoError(t, err)
		if len(content) == 0 {
			return fmt.Errorf("sendfile found the file empty in round %d", round)
		}
		require.Equal(t, "data", string(content))
	}
	return nil
}

func TestSendfileHasTheWritesThatANewNameHasPublished(t *testing.T) {
	t.Parallel()
	suite := testfs.NewSuite(t, 2)
	for name, addName := range map[string]func(oldPath, newPath string) error{"rename": os.Rename, "link": os.Link} {
		suite.Run(name+" by the writer's node", func(t *testing.T, a, b string) {
			require.NoError(t, checkPublication(t, a, b, func(directory string) error { return addName(a+directory+"/file", a+directory+"/new") }))
		})
	}
}

func TestSendfileHasTheWritesThatOtherCallsHavePublished(t *testing.T) {
	t.Parallel()
	suite := testfs.NewSuite(t, 3)
	for name, publish := range map[string]func(t *testing.T, directory string) error{
		"rename": func(_ *testing.T, directory string) error { return os.Rename(directory+"/file", directory+"/new") },
		"link":   func(_ *testing.T, directory string) error { return os.Link(directory+"/file", directory+"/new") },
		"exchange": func(t *testing.T, directory string) error {
			testfs.WriteFile(t, directory+"/other", "")
			return unix.Renameat2(unix.AT_FDCWD, directory+"/other", unix.AT_FDCWD, directory+"/file", unix.RENAME_EXCHANGE)
		},
		"fsync": func(t *testing.T, directory string) error {
			return testfs.OpenFile(t, directory+"/file", unix.O_RDONLY).Sync()
		},
		"rename of the directory": func(_ *testing.T, directory string) error { return os.Rename(directory, directory+".new") },
	} {
		for index, node := range []string{"the writer's node", "the reader's node", "a third node"} {
			for _, isRecalled := range []bool{false, true} {
				suite.RunOnAllMounts(fmt.Sprintf("%s by %s, recalled %t", name, node, isRecalled), func(t *testing.T, mounts []string) {
					require.NoError(t, checkPublication(t, mounts[0], mounts[1], func(directory string) error {
						if isRecalled { // This publishes the writes, and changes nothing of which kernels are notified.
							require.NoError(t, os.Chtimes(mounts[2]+directory+"/file", time.Unix(1, 0), time.Time{}))
						}
						return publish(t, mounts[index]+directory)
					}))
				})
			}
		}
	}
}

func TestSendfileHasTheWritesThatARenameHasPublished(t *testing.T) {
	t.Parallel()
	suite := testfs.NewSuite(t, 2)
	suite.Run("rename", func(t *testing.T, a, b string) {
		require.NoError(t, checkPublication(t, a, b, func(directory string) error { return os.Rename(a+directory+"/file", a+directory+"/new") }))
	})
}
