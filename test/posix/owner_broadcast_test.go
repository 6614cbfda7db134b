package posix

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

// A node's update of its kernel can need the lock of the inode, so a change that waits for it must hold none.
func TestOwnerChangeWaitsForOtherKernelsWithoutItsLock(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	testfs.SkipWithoutPrograms(t, "setfacl")
	for name, script := range map[string]string{"chgrp": "chgrp 1001 directory", "setfacl": "setfacl -m u:1001:r directory"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, resume := delayBroadcasts(t)
			a, b := cluster.GetMount(0), cluster.GetMount(1)
			changeTime := testfs.GetStat(t, testfs.MakeDirectory(t, a+"/directory")).Ctim
			result := startCall(func() error {
				_, err := testfs.TryScript(t.Context(), a, script)
				return err
			})
			require.Eventually(t, func() bool { return testfs.GetStat(t, b+"/directory").Ctim != changeTime }, testfs.Timeout, 10*time.Millisecond)
			err := waitForResult(startCall(func() error { return unix.Mkdir(a+"/directory/child", 0o755) }), 15*time.Second)
			hasReturned := len(result) > 0
			resume()
			require.NoError(t, errors.Join(err, <-result))
			require.False(t, hasReturned, "the change has returned before its broadcast")
		})
	}
}

// Each rename holds the lock of one inode while it waits for that of the other, whose chown waits for the other node.
func TestOwnerChangesBesideRenamesReturn(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	suite := testfs.NewSuite(t, 2)
	for name, files := range map[string][4]string{"directories": {"/x/first", "/y/first", "/y/second", "/x/second"}, "files": {"/y", "/x", "/x", "/y"}} {
		suite.Run(name, func(t *testing.T, a, b string) {
			for round := range 20 {
				a, b := testfs.MakeDirectory(t, fmt.Sprint(a, "/", round)), fmt.Sprint(b, "/", round)
				if name == "directories" {
					testfs.RunScript(t, a, "mkdir x y")
				}
				testfs.WriteFile(t, a+files[0], "")
				testfs.WriteFile(t, a+files[2], "")
				testfs.RunScript(t, b, "stat x y")
				for _, result := range []<-chan error{
					startCall(func() error { return unix.Chown(a+[]string{"/x", "/y"}[round%2], -1, 1001) }),
					startCall(func() error { return unix.Chown(b+[]string{"/y", "/x"}[round%2], -1, 1001) }),
					startCall(func() error { return unix.Rename(a+files[0], a+files[1]) }),
					startCall(func() error { return unix.Rename(b+files[2], b+files[3]) }),
				} {
					require.NoError(t, ignoreMissing(waitForResult(result, testfs.Timeout)), "round %d", round)
				}
			}
		})
	}
}

// The same cycle, in which each change waits for the other node's reader.
func TestChangesOfTheSizeBesideRenamesReturn(t *testing.T) {
	t.Parallel()
	suite := testfs.NewSuite(t, 2)
	for name, change := range map[string]func(descriptor int) error{
		"truncation": func(descriptor int) error { return unix.Ftruncate(descriptor, 5) },
		"synchronous write": func(descriptor int) error {
			_, err := unix.Pwritev2(descriptor, [][]byte{[]byte("data")}, 0, unix.RWF_SYNC)
			return err
		},
		"fsync": func(descriptor int) error {
			_, err := unix.Write(descriptor, []byte("data"))
			return errors.Join(err, unix.Fsync(descriptor))
		},
	} {
		suite.Run(name, func(t *testing.T, a, b string) {
			for round, deadline := 0, time.Now().Add(3*raceDuration); time.Now().Before(deadline); round++ {
				a, b := testfs.MakeDirectory(t, fmt.Sprint(a, "/", round)), fmt.Sprint(b, "/", round)
				testfs.WriteFile(t, a+"/x", "")
				testfs.WriteFile(t, a+"/y", "")
				first, second := []string{"/x", "/y"}[round%2], []string{"/y", "/x"}[round%2]
				files := []*os.File{
					testfs.OpenFile(t, a+first, os.O_RDWR), testfs.OpenFile(t, b+second, os.O_RDWR),
					testfs.OpenFile(t, a+second, os.O_RDONLY), testfs.OpenFile(t, b+first, os.O_RDONLY),
				}
				for _, result := range []<-chan error{
					startCall(func() error { return change(int(files[0].Fd())) }),
					startCall(func() error { return change(int(files[1].Fd())) }),
					startCall(func() error { return unix.Rename(a+second, a+first) }),
					startCall(func() error { return unix.Rename(b+first, b+second) }),
				} {
					require.NoError(t, ignoreMissing(waitForResult(result, testfs.Timeout)), "round %d", round)
				}
				for _, file := range files {
					require.NoError(t, file.Close())
				}
			}
		})
	}
}
