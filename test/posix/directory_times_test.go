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

func TestDirectoryTimes(t *testing.T) {
	t.Parallel()
	suite := testfs.NewSuite(t, 2)
	for name, change := range map[string]func(directory string) error{
		"create":     func(d string) error { return os.WriteFile(d+"/new", nil, 0o644) },
		"mkdir":      func(d string) error { return os.Mkdir(d+"/new", 0o755) },
		"link":       func(d string) error { return os.Link(d+"/old", d+"/new") },
		"unlink":     func(d string) error { return unix.Unlink(d + "/old") },
		"rename":     func(d string) error { return unix.Rename(d+"/old", d+"/new") },
		"rename out": func(d string) error { return unix.Rename(d+"/old", d+"/../new") },
		"utimens":    func(d string) error { return unix.Utimes(d, nil) },
	} {
		// The first directory is changing, the second has been polled while quiet, and the third is under a children lock.
		suite.Run(name, func(t *testing.T, a, b string) {
			testfs.RunScript(t, a, "for d in 0 1 2 3 4 5 6 7; do mkdir $d; touch $d/old; done")
			requireVisibleChange := func(directory string, statCount int) {
				descriptor := testfs.OpenFile(t, b+directory, unix.O_RDONLY)
				var before unix.Stat_t
				for range statCount {
					before = testfs.GetDescriptorStat(t, descriptor)
					time.Sleep(5 * time.Millisecond)
				}
				require.NoError(t, change(a+directory))
				after := testfs.GetDescriptorStat(t, descriptor)
				require.Greater(t, after.Mtim.Nano(), before.Mtim.Nano(), directory)
				require.Greater(t, after.Ctim.Nano(), before.Ctim.Nano(), directory)
				for _, mount := range []string{b, a} {
					byPath := testfs.GetStat(t, mount+directory)
					require.Equal(t, [2]unix.Timespec{after.Mtim, after.Ctim}, [2]unix.Timespec{byPath.Mtim, byPath.Ctim}, mount+directory)
				}
			}
			requireVisibleChange("/0", 20)
			time.Sleep(1100 * time.Millisecond)
			requireVisibleChange("/1", 40)
			testfs.RunScript(t, b, "ls -l")
			requireVisibleChange("/7", 1)
		})
	}
	suite.Run("failed rmdir", func(t *testing.T, a, b string) {
		require.NoError(t, os.MkdirAll(a+"/outer/inner", 0o755))
		before := testfs.GetStat(t, a)
		require.Equal(t, unix.ENOTEMPTY, unix.Rmdir(a+"/outer"))
		require.Equal(t, before.Mtim, testfs.GetStat(t, b).Mtim)
	})
	suite.RunOnAllMounts("concurrent creates", func(t *testing.T, directories []string) {
		testfs.RunConcurrently(t, 8, func(worker int) error {
			for index := range 50 {
				observer := directories[(worker+1)%2]
				before := testfs.GetStat(t, observer)
				if err := os.WriteFile(fmt.Sprint(directories[worker%2], "/", worker, "-", index), nil, 0o644); err != nil {
					return err
				}
				if after := testfs.GetStat(t, observer); after.Mtim.Nano() <= before.Mtim.Nano() {
					return fmt.Errorf("a create changed the mtime from %v to %v", before.Mtim, after.Mtim)
				}
			}
			return nil
		})
	})
}
