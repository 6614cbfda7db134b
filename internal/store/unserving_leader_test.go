package store_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
)

// interceptReads returns a flag that blocks all reads of the files in directory that are opened from now on, until the test ends.
func interceptReads(t *testing.T, directory string) (isBlocking *atomic.Bool) {
	descriptor, err := unix.FanotifyInit(unix.FAN_CLASS_CONTENT|unix.FAN_CLOEXEC|unix.FAN_NONBLOCK, unix.O_RDONLY|unix.O_CLOEXEC)
	if err != nil {
		t.Skipf("needs root and fanotify's permission events: %v", err)
	}
	group := os.NewFile(uintptr(descriptor), "fanotify")
	t.Cleanup(func() { require.NoError(t, group.Close()) })
	require.NoError(t, unix.FanotifyMark(descriptor, unix.FAN_MARK_ADD, unix.FAN_ACCESS_PERM|unix.FAN_EVENT_ON_CHILD, unix.AT_FDCWD, directory))
	isBlocking = &atomic.Bool{}
	go func() {
		var event unix.FanotifyEventMetadata
		for binary.Read(group, binary.NativeEndian, &event) == nil {
			if !isBlocking.Load() {
				_ = binary.Write(group, binary.NativeEndian, unix.FanotifyResponse{Fd: event.Fd, Response: unix.FAN_ALLOW})
			}
			_ = unix.Close(int(event.Fd))
		}
	}()
	return isBlocking
}

func TestLeaderWithHungReadIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, stressEnvironment...)
	leader, followers := cluster.findRoles()
	isBlocking := interceptReads(t, leader.listFiles(t, "state-*")[0])
	leader.writeColdKeys(t)
	isBlocking.Store(true)
	harness.WaitUntil(t, "another replica leads", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, _ = pb.NewKVClient(leader.connection).Range(ctx, &pb.RangeRequest{Key: []byte("cold"), RangeEnd: []byte("cole"), CountOnly: true})
		for _, follower := range followers {
			if status, err := follower.getStatus(); err == nil && status.Leader == status.Header.MemberId {
				return true
			}
		}
		return false
	})
	followers[0].putKey(t, "cold0", "value")
}

func TestFollowerForwardsWithoutTheLeadersClientAddress(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 3)
	for _, replica := range cluster.replicas {
		cluster.startReplica(replica, "--advertise-client", allocateAddress()) // Nothing listens there.
	}
	cluster.waitUntilHealthy()
	_, followers := cluster.findRoles()
	followers[0].putKey(t, "key", "value")
	followers[1].requireValue(t, "key", "value")
}

func TestBackupContinuesAfterTheLeaderPauses(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	leader, _ := cluster.findRoles()
	random, value := rand.NewChaCha8([32]byte{1}), make([]byte, 1<<20)
	for index := range 48 { // The transfer takes 1 s, and exceeds the flow control window.
		_, _ = random.Read(value)
		leader.putKey(t, fmt.Sprint("key", index), string(value))
	}
	leader, _ = cluster.findRoles()
	backup := filepath.Join(t.TempDir(), "backup")
	command := harness.StartProcess(t, nil, "store", "backup", backup, "--endpoints", strings.Join(cluster.listEndpoints(), ","))
	harness.WaitUntil(t, "the transfer has begun", func() bool {
		paths, _ := filepath.Glob(backup + "*")
		return len(paths) == 1 && getFileSize(paths[0]) > 0
	})
	leader.process.Pause()
	command.WaitForExit()
	require.Greater(t, getFileSize(backup), int64(48<<20), command.ReadLog())
}

func TestForwardedWriteSurvivesLateHeartbeats(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	leader, followers := cluster.findRoles()
	followers[0].putKey(t, "key", "old")
	before, err := followers[0].getStatus()
	require.NoError(t, err)
	followers[1].process.Kill() // No election can succeed during the pause.
	leader.process.Pause()
	result := make(chan error, 1)
	go func() {
		_, err := pb.NewKVClient(followers[0].connection).Put(t.Context(), &pb.PutRequest{Key: []byte("key"), Value: []byte("new")})
		result <- err
	}()
	harness.WaitUntil(t, "the follower forgets its leader", func() bool {
		status, err := followers[0].getStatus()
		return err == nil && status.Leader == 0
	})
	leader.process.Resume()
	err = <-result
	followers[0].putKey(t, "other", "value")
	after, statusErr := followers[0].getStatus()
	require.NoError(t, statusErr)
	require.True(t, err == nil || after.RaftTerm > before.RaftTerm, "the write failed without an election: %v", err)
}
