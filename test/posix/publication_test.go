package posix

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/knownbug"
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
	suite.RunOnAllMounts("rename by another node", func(t *testing.T, directories []string) {
		knownbug.ExpectIntermittentFailure(t, checkPublication(t, directories[0], directories[1], func(directory string) error {
			return os.Rename(directories[2]+directory+"/file", directories[2]+directory+"/new")
		}))
	})
	suite.RunOnAllMounts("fsync by another node", func(t *testing.T, directories []string) {
		knownbug.ExpectIntermittentFailure(t, checkPublication(t, directories[0], directories[1], func(directory string) error {
			return testfs.OpenFile(t, directories[2]+directory+"/file", unix.O_RDONLY).Sync()
		}))
	})
	suite.Run("rename of the directory", func(t *testing.T, a, b string) {
		knownbug.ExpectIntermittentFailure(t, checkPublication(t, a, b, func(directory string) error { return os.Rename(a+directory, a+directory+".new") }))
	})
}
