package faults

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/faults/proxy"
	"github.com/leasefs/leasefs/test/testfs"
)

// The creator has inotify send it SIGKILL, which arrives between the reply to its CREATE and its GETATTR.
func TestCreateOfKilledCallerPrecedesLaterCalls(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	testfs.SkipWithoutPrograms(t, "perl")
	a, name := startCluster(t, clusterOptions{nodeCount: 1}).nodes[0], newFileName()
	directory := testfs.MakeDirectory(t, a.getPath("directory"))
	commitAllowed := make(chan struct{})
	defer interceptName(a, name, func(ctx context.Context, send proxy.Sender) (*pb.TxnResponse, error) {
		<-commitAllowed
		return send(ctx)
	})()
	script := fmt.Sprintf(`($directory, $name) = @ARGV; $watcher = syscall(%d, 0); syscall(%d, $watcher, $directory, %d);
		syscall(%d, $watcher, @$_) for [%d, $$ + 0], [%d, 9], [%d, %d]; open(F, ">", "$directory/$name")`,
		unix.SYS_INOTIFY_INIT1, unix.SYS_INOTIFY_ADD_WATCH, unix.IN_CREATE, unix.SYS_FCNTL, unix.F_SETOWN, unix.F_SETSIG, unix.F_SETFL, unix.O_ASYNC)
	creator := startCall(exec.Command("perl", "-e", script, directory, name).Run)
	creator.hasReturned(5 * time.Second) // A creator whose GETATTR has reached the node waits for the commit.
	removal := startCall(func() error { return os.Remove(directory) })
	removal.hasReturned(time.Second)
	close(commitAllowed)
	require.ErrorContains(t, creator.wait(), "killed")
	require.ErrorIs(t, removal.wait(), unix.ENOTEMPTY)
}
