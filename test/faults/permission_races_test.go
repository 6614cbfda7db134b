package faults

import (
	"cmp"
	"context"
	"errors"
	"os"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/faults/proxy"
	"github.com/leasefs/leasefs/test/testfs"
)

// startStickyDirectory returns a descriptor of the second node's root, through which any user reaches it.
func startStickyDirectory(t *testing.T) (a, b *node, root int) {
	testfs.SkipUnlessRoot(t)
	c := startCluster(t, clusterOptions{nodeCount: 2})
	a, b = c.nodes[0], c.nodes[1]
	require.NoError(t, errors.Join(unix.Chown(a.getPath(), 1003, 1003), unix.Chmod(a.getPath(), 0o1777)))
	directory, err := os.Open(b.getPath())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, directory.Close()) })
	return a, b, int(directory.Fd())
}

func createOwnedFile(path string, uid int, mode uint32) error {
	return errors.Join(os.WriteFile(path, []byte("kept"), 0), unix.Chown(path, uid, uid), unix.Chmod(path, mode))
}

// occupyNameDuringCreates makes both CREATE requests of an open on n find the file at source under the name of target, and
// the lookup between them find nothing. Each request sends a commit, which fails, and then reads the name.
func occupyNameDuringCreates(t *testing.T, n *node, name, source, target string) (finish func()) {
	var mutex sync.Mutex
	commits, isOccupied := map[string]bool{}, false // A node repeats a commit after a timeout.
	remove := n.proxy.Intercept(func(ctx context.Context, request *pb.TxnRequest, send proxy.Sender) (*pb.TxnResponse, error) {
		if !mentionsName(request, name) {
			return send(ctx)
		}
		mutex.Lock()
		defer mutex.Unlock()
		isCommit := proxy.HasWrite(request)
		if isCommit && !commits[request.String()] && len(commits) < 2 && !isOccupied {
			commits[request.String()], isOccupied = true, true
			assert.NoError(t, unix.Rename(source, target))
		}
		response, err := send(ctx)
		if err == nil && !isCommit && isOccupied && len(commits) == 1 {
			isOccupied = false
			assert.NoError(t, unix.Rename(target, source))
		}
		return response, err
	})
	return func() {
		remove()
		mutex.Lock()
		defer mutex.Unlock()
		require.Len(t, commits, 2)
	}
}

func TestRacingCreateChecksEverythingBeforeItTruncates(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	a, b, root := startStickyDirectory(t)
	var protectionErr error
	if level, err := os.ReadFile("/proc/sys/fs/protected_regular"); assert.NoError(t, err) && string(level) != "0\n" {
		protectionErr = unix.EACCES
	}
	for index, testCase := range []struct {
		caller   testfs.Credentials
		mode     uint32
		flags    int
		expected error
	}{
		{testfs.Credentials{UID: 1001, GID: 1001}, 0o600, unix.O_NOATIME, nil},
		{testfs.Credentials{UID: 1002, GID: 1002}, 0o666, unix.O_NOATIME, cmp.Or(protectionErr, error(unix.EPERM))},
		{testfs.Credentials{UID: 1002, GID: 1002}, 0o666, 0, protectionErr},
		{testfs.Credentials{}, 0o600, 0, unix.EACCES},
		{testfs.Credentials{Capabilities: 1 << unix.CAP_DAC_OVERRIDE}, 0o600, 0, protectionErr},
	} {
		name, source := newFileName(), a.getPath(strconv.Itoa(index))
		require.NoError(t, createOwnedFile(source, 1001, testCase.mode))
		finish := occupyNameDuringCreates(t, b, name, source, a.getPath(name))
		err := testCase.caller.RunCall(func() error {
			descriptor, err := unix.Openat(root, name, unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC|unix.O_CLOEXEC|testCase.flags, 0o600)
			if err != nil {
				return err
			}
			return unix.Close(descriptor)
		})
		finish()
		assert.Equal(t, testCase.expected, err, "case %d", index)
		assert.NoError(t, checkContent(a.getPath(name), []byte(map[bool]string{true: "kept"}[err != nil])), "case %d", index)
	}
}

func TestRacingRenameNeedsACapabilityToReplaceAStickyFile(t *testing.T) {
	if runInOwnProcess(t) {
		return
	}
	a, b, root := startStickyDirectory(t)
	for capabilities, expected := range map[uint32]error{0: unix.EPERM, 1 << unix.CAP_DAC_OVERRIDE: unix.EPERM, 1 << unix.CAP_FOWNER: nil} {
		source, target := newFileName(), newFileName()
		require.NoError(t, os.WriteFile(a.getPath(source), nil, 0o644))
		finish := changeBeforeCommits(t, b, target, func() error { return createOwnedFile(a.getPath(target), 1001, 0o644) })
		err := testfs.Credentials{Capabilities: capabilities}.RunCall(func() error { return unix.Renameat(root, source, root, target) })
		finish()
		assert.Equal(t, expected, err, "capabilities %#x", capabilities)
		assert.NoError(t, checkContent(a.getPath(target), []byte(map[bool]string{true: "kept"}[err != nil])))
	}
}
