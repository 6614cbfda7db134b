package posix

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

// The kernel holds its lock of a file during these changes, so the node cannot take that lock to learn the end of an earlier call.
func TestChangesOfABusyLogDoNotStall(t *testing.T) {
	t.Parallel()
	const workerCount, testDuration, maxCallDuration = 6, 4 * time.Second, 15 * time.Second
	suite := testfs.NewSuite(t, 2)
	for name, changes := range map[string][]func(path string) error{
		"truncate and setxattr": {
			func(path string) error { return os.Truncate(path, 0) },
			func(path string) error { return unix.Setxattr(path, "user.a", []byte("a"), 0) },
		},
		"rename": {func(path string) error { return os.Rename(path, fmt.Sprint(path, time.Now().UnixNano())) }},
	} {
		suite.RunOnAllMounts(name, func(t *testing.T, directories []string) {
			end := time.Now().Add(testDuration)
			testfs.RunConcurrently(t, workerCount, func(index int) error {
				path, random := directories[index%2]+"/log", rand.New(rand.NewPCG(1, uint64(index)))
				for time.Now().Before(end) {
					file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR|os.O_APPEND, 0o600)
					if err != nil {
						return err
					}
					start := time.Now()
					for count := random.IntN(8); count >= 0 && err == nil; count-- {
						_, err = file.Write(bytes.Repeat([]byte("r"), []int{64, 64, 45 * kib}[random.IntN(3)]))
					}
					if changeErr := changes[random.IntN(len(changes))](path); !errors.Is(changeErr, fs.ErrNotExist) {
						err = errors.Join(err, changeErr)
					}
					if err = errors.Join(err, file.Close()); err != nil {
						return err
					} else if duration := time.Since(start); duration > maxCallDuration {
						return fmt.Errorf("the appends and one change took %v", duration)
					}
				}
				return nil
			})
		})
	}
}

// The append fills its request, and the next one has the offset of a continuation.
func TestFullRingAppendAfterAnUnlinkOfAnotherName(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	suite.RunWithTimeout("io_uring", func(t *testing.T, a, b string) {
		testfs.WriteFile(t, a+"/f", "")
		require.NoError(t, os.Link(a+"/f", a+"/link"))
		file, record := testfs.OpenFile(t, a+"/f", unix.O_WRONLY|unix.O_APPEND), strings.Repeat("a", mib)
		submit, write := openLastingRing(t, file), describeWrite(t, file, record, 0)
		require.Equal(t, mib, requireTransfer(t, submit, write))
		require.NoError(t, os.Remove(a+"/link"))
		time.Sleep(500 * time.Millisecond)
		testfs.Append(t, b+"/f", "remote")
		require.Equal(t, mib, requireTransfer(t, repeatAfterRefusal(submit), write))
		require.NoError(t, file.Sync())
		testfs.RequireContent(t, b+"/f", record+"remote"+record)
	})
}
