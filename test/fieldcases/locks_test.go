package fieldcases

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// openLockers opens one file per kind of lock in a process on mount.
func openLockers(t *testing.T, mount string) []*testfs.Process {
	var lockers []*testfs.Process
	for _, kind := range testfs.LockKinds {
		lockers = append(lockers, testfs.OpenInProcess(t, mount+"/"+kind.Name, unix.O_CREAT|unix.O_RDWR))
	}
	return lockers
}

func TestLocksOfDeadHolders(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	contenders := openLockers(t, cluster.GetMount(1))
	for _, killNode := range []bool{false, true} {
		holders := openLockers(t, cluster.GetMount(0))
		for index, kind := range testfs.LockKinds {
			for lockType, call := range map[int16]testfs.Call{unix.F_RDLCK: kind.TryShared, unix.F_WRLCK: kind.TryExclusive} {
				holders[index].Require(call)
				contenders[index].RequireErrno(unix.EAGAIN, kind.TryExclusive)
				if call.Operation == testfs.Fcntl {
					require.Equal(t, lockType, contenders[index].Require(testfs.NewLockCall(unix.F_GETLK, unix.F_WRLCK, 0, 0)).Lock.Type)
				}
			}
			contenders[index].Start(kind.WaitExclusive)
		}
		if killNode {
			cluster.GetNode(0).Kill()
		}
		for index, kind := range testfs.LockKinds {
			if !killNode {
				holders[index].Kill()
			}
			require.Zero(t, contenders[index].WaitResult().Errno, kind.Name)
			contenders[index].Require(kind.Unlock)
		}
	}
	cluster.Fsck()
}

func TestHolderOfLostLockIsKilled(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	holders, contenders := openLockers(t, cluster.GetMount(0)), openLockers(t, cluster.GetMount(1))
	for index, kind := range testfs.LockKinds {
		holders[index].Require(kind.TryExclusive)
	}
	cluster.GetNode(0).Pause()
	for index, kind := range testfs.LockKinds {
		contenders[index].Require(kind.WaitExclusive)
	}
	for _, holder := range holders {
		holder.Start(testfs.Call{Operation: testfs.Write, Data: []byte("unprotected")})
	}
	cluster.GetNode(0).Resume()
	testfs.WaitForService(t, cluster.GetMount(0))
	for index, kind := range testfs.LockKinds {
		holders[index].RequireKilled()
		testfs.RequireContent(t, cluster.GetMount(1, kind.Name), "")
	}
}
