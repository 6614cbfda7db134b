package posix

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

const accessACLName = "system.posix_acl_access"

func getProcPath(file *os.File) string { return fmt.Sprint("/proc/self/fd/", file.Fd()) }

func readACLSize(path string) (int, error) { return unix.Getxattr(path, accessACLName, nil) }

// waitForFence returns once node 0 has fenced another node.
func waitForFence(t *testing.T, cluster *harness.Cluster) {
	require.Eventually(t, func() bool { return strings.Contains(cluster.GetNode(0).ReadLog(), "fenced") }, 30*time.Second, 50*time.Millisecond)
}

// The kernel sends no OPEN for O_PATH, and no GETATTR before these calls.
func TestNewOwnerCanChangeAFileThroughAPathDescriptor(t *testing.T) {
	testfs.SkipUnlessRoot(t)
	testfs.SkipWithoutPrograms(t, "setfacl")
	suite := testfs.NewSuite(t, 2)
	for name, create := range map[string]func(path string, mode uint32) error{
		"file": func(path string, mode uint32) error { return unix.Mknod(path, unix.S_IFREG|mode, 0) }, "directory": unix.Mkdir, "FIFO": unix.Mkfifo,
	} {
		suite.Run(name, func(t *testing.T, a, b string) {
			require.NoError(t, errors.Join(create(b+"/f", 0o644), unix.Chown(b+"/f", outsider.uid, outsider.gid)))
			path := getProcPath(testfs.OpenFile(t, a+"/f", unix.O_PATH))
			time.Sleep(5 * time.Second) // The store forgets the lease of the lookup.
			require.NoError(t, unix.Chown(b+"/f", owner.uid, owner.gid))
			require.NoError(t, owner.runCall(func() error { return unix.Chmod(path, 0o600) }))

			_, err := readACLSize(path)
			require.ErrorIs(t, err, unix.ENODATA)
			testfs.RunScript(t, b, "setfacl -m u:1002:r f")
			_, err = readACLSize(path)
			require.NoError(t, err)
		})
	}
}

// The kernel keeps the old owner and group, as it does until the update after a rejoin.
func TestFormerOwnerIsRefusedOnANodeThatWasFenced(t *testing.T) {
	checkOwnersAfterAFence(t, false, false)
}

func TestOwnerOfADescriptorInASocketIsUpdatedAfterAFence(t *testing.T) {
	checkOwnersAfterAFence(t, true, false)
}

func TestOwnerOfADescriptorInASocketIsUpdatedAfterAReloadAndAFence(t *testing.T) {
	checkOwnersAfterAFence(t, true, true)
}

// checkOwnersAfterAFence uses descriptors that no process has while their node joins again.
func checkOwnersAfterAFence(t *testing.T, updatesOwners, reloadsNode bool) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	testfs.SkipWithoutPrograms(t, "setfacl")
	options := harness.Options{Nodes: 2, Replicas: 1}
	if !updatesOwners {
		options.Env = []string{setHook(t, hook.SkipOwnerRefresh)}
	}
	cluster := harness.StartCluster(t, options)
	require.NoError(t, unix.Chmod(cluster.GetMount(0), 0o777))
	type testCase struct {
		oldGID, newUID, newGID int
		call                   func(path string) error
	}
	cases := map[string]testCase{
		"touch":  {owner.gid, outsider.uid, outsider.gid, func(path string) error { return unix.Utimes(path, nil) }},
		"chgrp":  {outsider.gid, owner.uid, owner.gid, func(path string) error { return unix.Chown(path, -1, outsider.gid) }},
		"setgid": {owner.gid, owner.uid, outsider.gid, func(path string) error { return unix.Chmod(path, unix.S_ISGID|0o755) }},
		"chmod":  {owner.gid, outsider.uid, outsider.gid, func(path string) error { return unix.Chmod(path, 0o777) }},
	}
	if testfs.ReadText(t, "/proc/sys/fs/protected_hardlinks")[0] == '1' {
		cases["link"] = testCase{owner.gid, outsider.uid, outsider.gid, func(path string) error {
			return unix.Linkat(unix.AT_FDCWD, path, unix.AT_FDCWD, cluster.GetMount(1, "second"), unix.AT_SYMLINK_FOLLOW)
		}}
	}
	sockets := map[string]int{}
	for name, c := range cases {
		if name == "link" { // For a regular file, may_linkat refreshes the owner.
			require.NoError(t, unix.Mkfifo(cluster.GetMount(0, name), 0o644))
		} else {
			testfs.WriteFile(t, cluster.GetMount(0, name), "")
		}
		require.NoError(t, unix.Chown(cluster.GetMount(0, name), owner.uid, c.oldGID))
		pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
		require.NoError(t, err)
		descriptor, err := unix.Open(cluster.GetMount(1, name), unix.O_PATH|unix.O_CLOEXEC, 0)
		require.NoError(t, err)
		_, err = readACLSize(fmt.Sprint("/proc/self/fd/", descriptor))
		require.ErrorIs(t, err, unix.ENODATA)
		require.NoError(t, errors.Join(unix.Sendmsg(pair[0], []byte{0}, unix.UnixRights(descriptor), nil, 0), unix.Close(descriptor), unix.Close(pair[0])))
		sockets[name] = pair[1]
		defer unix.Close(pair[1])
	}
	testfs.WriteFile(t, cluster.GetMount(0, "held"), "")
	heldPath := getProcPath(testfs.OpenFile(t, cluster.GetMount(1, "held"), unix.O_PATH))
	_, err := readACLSize(heldPath)
	require.ErrorIs(t, err, unix.ENODATA)

	node := cluster.GetNode(1)
	if reloadsNode {
		node = node.Reload(cluster.GetMount(1))
	}
	node.Pause()
	err = unix.Chown(cluster.GetMount(0, "held"), owner.uid, owner.gid)
	for name, c := range cases {
		err = errors.Join(err, unix.Chown(cluster.GetMount(0, name), c.newUID, c.newGID))
	}
	testfs.RunScript(t, cluster.GetMount(0), "setfacl -m u:1002:r chmod")
	waitForFence(t, cluster)
	aclResult := make(chan error, 1)
	go func() {
		_, err := readACLSize(heldPath)
		aclResult <- err
	}()
	time.Sleep(200 * time.Millisecond)
	hasUsedCachedACL := len(aclResult) > 0
	node.Resume()
	t.Log("the read of the ACL across the fence:", <-aclResult)
	require.NoError(t, err)
	require.False(t, hasUsedCachedACL, "the watchdog must drop the ACL of a paused node")
	testfs.WaitForService(t, cluster.GetMount(1))
	if updatesOwners {
		require.Eventually(t, func() bool { return owner.runCall(func() error { return unix.Chmod(heldPath, 0o600) }) == nil }, 20*time.Second, 50*time.Millisecond)
	}

	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			control := make([]byte, unix.CmsgSpace(4))
			_, _, _, _, err := unix.Recvmsg(sockets[name], make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC)
			require.NoError(t, err)
			messages, err := unix.ParseSocketControlMessage(control)
			require.NoError(t, err)
			descriptors, err := unix.ParseUnixRights(&messages[0])
			require.NoError(t, err)
			file := os.NewFile(uintptr(descriptors[0]), name)
			defer file.Close()
			expected := [2]int{owner.uid, c.oldGID}
			if updatesOwners {
				expected = [2]int{c.newUID, c.newGID}
			}
			require.Eventually(t, func() bool {
				var cached unix.Statx_t
				err := unix.Statx(descriptors[0], "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_BASIC_STATS, &cached)
				return err == nil && expected == [2]int{int(cached.Uid), int(cached.Gid)}
			}, 10*time.Second, 10*time.Millisecond, "the kernel must have the owner and group %v", expected)
			_, err = readACLSize(getProcPath(file))
			require.Equal(t, name == "chmod", err == nil, "the read of the ACL: %v", err)
			if !updatesOwners {
				require.ErrorIs(t, owner.runCall(func() error { return c.call(getProcPath(file)) }), unix.EPERM)
			}
		})
	}
}
