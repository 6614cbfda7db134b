package posix

import (
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/test/testfs"
)

// The moves pause during a stall, because each further one could extend it.
func TestRenamesDoNotStallBesideRemoteMoves(t *testing.T) {
	t.Parallel()
	const stallTimeout = 3 * time.Second
	suite := testfs.NewSuite(t, 2)
	suite.Run("between open directories", func(t *testing.T, a, b string) {
		var descriptors [2]int
		for index, name := range []string{"/parent0/moved", "/fixed"} {
			descriptors[index] = int(testfs.OpenFile(t, testfs.MakeDirectory(t, a+name), unix.O_PATH).Fd())
		}
		testfs.MakeDirectory(t, a+"/parent1")
		testfs.WriteFile(t, a+"/parent0/moved/file", "")
		var callStart atomic.Pointer[time.Time]
		callStart.Store(new(time.Now()))
		var violation error
		renameCount, moveCount := 0, 0
		repeatConcurrently(t, 2, func(worker int) error {
			if worker == 1 {
				if time.Sleep(20 * time.Millisecond); time.Since(*callStart.Load()) > time.Second {
					return nil
				}
				moveCount++
				return os.Rename(fmt.Sprintf("%s/parent%d/moved", b, (moveCount+1)%2), fmt.Sprintf("%s/parent%d/moved", b, moveCount%2))
			}
			callStart.Store(new(time.Now()))
			err := unix.Renameat(descriptors[renameCount%2], "file", descriptors[(renameCount+1)%2], "file")
			if duration := time.Since(*callStart.Load()); duration > stallTimeout {
				violation = fmt.Errorf("a rename took %v", duration)
			}
			if err == nil {
				renameCount++
			}
			return err
		})
		require.NoError(t, violation)
	})
}
