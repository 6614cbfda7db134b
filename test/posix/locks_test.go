package posix

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/testfs"
)

// blockedDuration is how long a call must stay pending to count as blocked.
const blockedDuration = 300 * time.Millisecond

// openLockers opens one file in two processes, one on each mount.
func openLockers(t *testing.T, a, b string) (first, second *testfs.Process) {
	return testfs.OpenInProcess(t, a+"/f", unix.O_CREAT|unix.O_RDWR), testfs.OpenInProcess(t, b+"/f", unix.O_RDWR)
}

func TestAdvisoryLocks(t *testing.T) {
	suite := testfs.NewSuite(t, 2)
	for _, kind := range testfs.LockKinds {
		for placement, remote := range map[string]bool{"two mounts": true, "one mount": false} {
			suite.Run(kind.Name+" conflicts on "+placement, func(t *testing.T, a, b string) {
				if !remote {
					b = a
				}
				first, second := openLockers(t, a, b)
				first.Require(kind.TryExclusive)
				second.RequireErrno(unix.EAGAIN, kind.TryExclusive)
				second.RequireErrno(unix.EAGAIN, kind.TryShared)
				first.Require(kind.TryShared)
				second.Require(kind.TryShared)
				first.RequireErrno(unix.EAGAIN, kind.TryExclusive)
				first.Require(kind.Unlock)
				second.Require(kind.TryExclusive)
			})
		}

		for event, release := range map[string]func(holder *testfs.Process){
			"unlock": func(holder *testfs.Process) { holder.Require(kind.Unlock) },
			"close":  func(holder *testfs.Process) { holder.Require(testfs.Call{Operation: testfs.Close}) },
			"kill":   (*testfs.Process).Kill,
		} {
			suite.Run(kind.Name+" waiter gets the lock and the data after "+event, func(t *testing.T, a, b string) {
				holder, waiter := openLockers(t, a, b)
				holder.Require(kind.TryExclusive)
				waiter.Start(kind.WaitExclusive)
				waiter.RequireBlocked(blockedDuration)
				holder.Require(testfs.Call{Operation: testfs.Write, Data: []byte("protected")})
				release(holder)
				require.Zero(t, waiter.WaitResult().Errno)
				require.Equal(t, "protected", string(waiter.Require(testfs.Call{Operation: testfs.Read}).Data))
			})
		}

		suite.Run(kind.Name+" waiter can be killed and leaves no lock", func(t *testing.T, a, b string) {
			holder, waiter := openLockers(t, a, b)
			holder.Require(kind.TryExclusive)
			waiter.Start(kind.WaitExclusive)
			waiter.RequireBlocked(blockedDuration)
			waiter.Kill()
			holder.Require(kind.Unlock)
			time.Sleep(blockedDuration)
			holder.Require(kind.TryExclusive)
		})

		suite.Run(kind.Name+" survives a rename and an unlink", func(t *testing.T, a, b string) {
			first, second := openLockers(t, a, b)
			first.Require(kind.TryExclusive)
			require.NoError(t, unix.Rename(b+"/f", b+"/g"))
			require.NoError(t, unix.Unlink(b+"/g"))
			second.RequireErrno(unix.EAGAIN, kind.TryExclusive)
			first.Require(kind.Unlock)
			second.Require(kind.TryExclusive)
		})

		suite.Run(kind.Name+" when the holder closes another descriptor", func(t *testing.T, a, b string) {
			first, second := openLockers(t, a, b)
			first.Require(kind.TryExclusive)
			first.Require(testfs.Call{Operation: testfs.Open, Path: a + "/f"})
			first.Require(testfs.Call{Operation: testfs.Close})
			if kind.Name == "fcntl" {
				second.Require(kind.TryExclusive)
			} else {
				second.RequireErrno(unix.EAGAIN, kind.TryExclusive)
			}
		})
	}

	suite.Run("byte ranges split and merge", func(t *testing.T, a, b string) {
		first, second := openLockers(t, a, b)
		requireConflict := func(start, length int64, expected unix.Flock_t) {
			t.Helper()
			actual := second.Require(testfs.NewLockCall(unix.F_GETLK, unix.F_WRLCK, start, length)).Lock
			actual.Pid = 0
			require.Equal(t, expected, actual)
		}
		first.Require(testfs.NewLockCall(unix.F_SETLK, unix.F_WRLCK, 0, 50))
		first.Require(testfs.NewLockCall(unix.F_SETLK, unix.F_WRLCK, 50, 50))
		requireConflict(10, 1, unix.Flock_t{Type: unix.F_WRLCK, Len: 100})
		first.Require(testfs.NewLockCall(unix.F_SETLK, unix.F_UNLCK, 40, 20))
		first.Require(testfs.NewLockCall(unix.F_SETLK, unix.F_RDLCK, 80, 0))
		requireConflict(39, 1, unix.Flock_t{Type: unix.F_WRLCK, Len: 40})
		requireConflict(40, 20, unix.Flock_t{Type: unix.F_UNLCK, Start: 40, Len: 20})
		requireConflict(60, 1, unix.Flock_t{Type: unix.F_WRLCK, Start: 60, Len: 20})
		requireConflict(1<<40, 1, unix.Flock_t{Type: unix.F_RDLCK, Start: 80})
		second.Require(testfs.NewLockCall(unix.F_SETLK, unix.F_WRLCK, 40, 20))
		second.RequireErrno(unix.EAGAIN, testfs.NewLockCall(unix.F_SETLK, unix.F_WRLCK, 40, 21))
	})

	suite.Run("flock and fcntl locks are independent", func(t *testing.T, a, b string) {
		first, second := openLockers(t, a, b)
		first.Require(testfs.LockKinds[0].TryExclusive)
		second.Require(testfs.LockKinds[1].TryExclusive)
	})

	suite.Run("a caught signal interrupts a wait", func(t *testing.T, a, b string) {
		holder, _ := openLockers(t, a, b)
		holder.Require(testfs.LockKinds[0].TryExclusive)
		// flock(1) implements --timeout with a signal handler, and needs EINTR.
		require.Equal(t, "42\n", testfs.RunScript(t, b, "flock --timeout 0.3 --conflict-exit-code 42 f true || echo $?"))
	})

	suite.Run("flock protects a counter", func(t *testing.T, a, b string) {
		testfs.WriteFile(t, a+"/counter", "0\n")
		testfs.RunConcurrently(t, 4, func(index int) error {
			_, err := testfs.TryScript(t.Context(), []string{a, b}[index%2],
				`for _ in {1..25}; do (flock 9; read -r value < counter; echo $((value + 1)) > counter) 9> lock; done`)
			return err
		})
		testfs.RequireContent(t, b+"/counter", "100\n")
	})
}
