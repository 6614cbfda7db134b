package fieldcases

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

// The kernel reports the close that ends a flock or an open file description lock after close(2) has returned.
func TestLockIsFreeOnceCloseReturns(t *testing.T) {
	t.Parallel()
	suite := testfs.NewSuite(t, 2)
	for _, kind := range testfs.LockKinds {
		suite.Run(kind.Name, func(t *testing.T, a, b string) {
			locker := testfs.StartProcess(t)
			for round := range 90 {
				locker.Require(testfs.Call{Operation: testfs.Open, Path: []string{a, a, b}[round%3] + "/lock", Flags: unix.O_CREAT | unix.O_RDWR})
				locker.Require(kind.TryExclusive)
				locker.Require(testfs.Call{Operation: testfs.Close})
			}
		})
	}
	suite.Run("behind more closes than the kernel sends at once", func(t *testing.T, a, b string) {
		testfs.SkipWithoutPrograms(t, "bash", "flock")
		contender := testfs.OpenInProcess(t, b+"/lock", unix.O_CREAT|unix.O_RDWR)
		// Kernels differ in the order in which they close the files of an exiting process.
		testfs.RunScript(t, a, `bash -c 'ulimit -n 4096 && exec 1500<lock && flock 1500 && for i in {1..3000}; do exec {other}<.; done'`)
		contender.Require(testfs.LockKinds[0].TryExclusive)
	})
}
