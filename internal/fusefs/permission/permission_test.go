package permission_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/permission"
	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/vfs/acl"
	"github.com/leasefs/leasefs/test/testfs"
)

var changesSettings = flag.Bool("change-settings", false, "also vary the machine's fs.protected_* settings; for a guest")

type generator struct{ *rand.Rand }

func (g generator) selectID() uint32 { return []uint32{0, 1001, 1002}[g.IntN(3)] }

func (g generator) generateCredentials() (c testfs.Credentials) {
	c.UID, c.GID, c.Groups = int(g.selectID()), int(g.selectID()), []int{int(g.selectID())}[:g.IntN(2)]
	for _, capability := range []int{unix.CAP_CHOWN, unix.CAP_DAC_OVERRIDE, unix.CAP_DAC_READ_SEARCH, unix.CAP_FOWNER, unix.CAP_FSETID, unix.CAP_SYS_ADMIN} {
		if g.IntN(4) == 0 {
			c.Capabilities |= 1 << capability
		}
	}
	return c
}

// createFile returns the permissions of the new file "f" in a new directory, and a descriptor of that.
func (g generator) createFile(t *testing.T, path string, directoryMode uint32) (descriptor int, directory, file acl.Permissions) {
	directory = acl.Permissions{Mode: unix.S_IFDIR | directoryMode | g.Uint32()&unix.S_ISVTX, UID: g.selectID(), GID: g.selectID()}
	file = acl.Permissions{Mode: unix.S_IFREG | g.Uint32()&0o777 | g.Uint32()&g.Uint32()&0o6000, UID: g.selectID(), GID: g.selectID()}
	require.NoError(t, errors.Join(os.Mkdir(path, 0), os.Chown(path, int(directory.UID), int(directory.GID)), unix.Chmod(path, directory.Mode),
		os.WriteFile(path+"/f", nil, 0), os.Chown(path+"/f", int(file.UID), int(file.GID)), unix.Chmod(path+"/f", file.Mode),
		unix.Setxattr(path+"/f", "trusted.name", nil, 0)))
	if g.IntN(2) == 0 {
		file.ACL = string(testfs.EncodeACL(file.Mode, g.selectID(), g.Uint32(), g.selectID(), g.Uint32()))
		require.NoError(t, unix.Setxattr(path+"/f", acl.AccessXattr, []byte(file.ACL), 0))
	}
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	return descriptor, directory, file
}

func getRefusal(isAllowed bool, refusal error) error {
	if isAllowed {
		return nil
	}
	return refusal
}

// comparison makes one call on the file at path, and returns its result and the package's prediction.
type comparison func(g generator, c *permission.Caller, uid uint32, path string, directory, file acl.Permissions) (actual, predicted error)

var comparisons = map[string]comparison{
	"open": func(g generator, c *permission.Caller, _ uint32, path string, directory, file acl.Permissions) (error, error) {
		flags := unix.O_CREAT | g.IntN(4) | g.Int()&(unix.O_TRUNC|unix.O_NOATIME)
		descriptor, err := unix.Open(path, flags|unix.O_CLOEXEC, 0)
		if err == nil {
			err = unix.Close(descriptor)
		}
		return err, c.CheckOpen(directory, file, uint32(flags))
	},
	"chown": func(g generator, c *permission.Caller, _ uint32, path string, _, file acl.Permissions) (error, error) {
		uid := g.selectID()
		return unix.Chown(path, int(uid), -1), getRefusal(c.MayChangeUser(file, uid), unix.EPERM)
	},
	"chgrp": func(g generator, c *permission.Caller, _ uint32, path string, _, file acl.Permissions) (error, error) {
		gid := g.selectID()
		return unix.Chown(path, -1, int(gid)), getRefusal(c.MayChangeGroup(file, gid), unix.EPERM)
	},
	"chmod": func(_ generator, c *permission.Caller, _ uint32, path string, _, file acl.Permissions) (error, error) {
		var stat unix.Stat_t
		if err := errors.Join(unix.Chmod(path, 0o2755), unix.Stat(path, &stat)); err != nil {
			return unix.EPERM, getRefusal(c.ActsAsOwner(file), unix.EPERM)
		}
		errDroppedSetgid := errors.New("the setgid bit is dropped")
		return getRefusal(stat.Mode&unix.S_ISGID != 0, errDroppedSetgid), getRefusal(c.ActsAsOwner(file) && c.MayKeepSetgid(file), errDroppedSetgid)
	},
	"touch": func(_ generator, c *permission.Caller, _ uint32, path string, _, file acl.Permissions) (error, error) {
		return unix.UtimesNano(path, nil), getRefusal(c.ActsAsOwner(file) || c.HasAccess(file, unix.W_OK), unix.EACCES)
	},
	"link": func(_ generator, c *permission.Caller, _ uint32, path string, _, file acl.Permissions) (error, error) {
		return unix.Link(path, path+"2"), getRefusal(c.MayLink(file), unix.EPERM)
	},
	"unlink": func(_ generator, c *permission.Caller, uid uint32, path string, directory, file acl.Permissions) (error, error) {
		isProtected := directory.Mode&unix.S_ISVTX != 0 && uid != directory.UID && uid != file.UID
		return unix.Unlink(path), getRefusal(!isProtected || c.HasCapabilityOver(file, unix.CAP_FOWNER), unix.EPERM)
	},
	"listxattr": func(_ generator, c *permission.Caller, _ uint32, path string, _, _ acl.Permissions) (error, error) {
		names := make([]byte, 256)
		_, err := unix.Listxattr(path, names)
		return errors.Join(err, getRefusal(strings.Contains(string(names), "trusted.name"), unix.ENODATA)), errors.Join(getRefusal(c.MayListXattr("trusted.name"), unix.ENODATA))
	},
}

func compareWithLocalFileSystem(t *testing.T, name string, caseCount int) {
	root, refusalCount := t.TempDir(), 0
	for index := range caseCount {
		g := generator{rand.New(rand.NewPCG(1, uint64(index)))}
		directoryMode := uint32(0o777)
		if name == "open" { // It needs no write permission, but fs.protected_regular depends on it.
			directoryMode &^= g.Uint32() & 0o022
		}
		descriptor, directory, file := g.createFile(t, fmt.Sprint(root, "/", index), directoryMode)
		if strings.HasPrefix(name, "ch") { // The removal of these bits is a second change, with its own check.
			file.Mode &^= 0o6000
			require.NoError(t, unix.Fchmodat(descriptor, "f", file.Mode, 0))
		}
		credentials := g.generateCredentials()
		var actual, predicted error
		require.NoError(t, credentials.RunCall(func() error {
			request := fuse.Caller{Owner: fuse.Owner{Uid: uint32(credentials.UID), Gid: uint32(credentials.GID)}, Pid: uint32(unix.Gettid())}
			path := fmt.Sprintf("/proc/thread-self/fd/%d/f", descriptor)
			actual, predicted = comparisons[name](g, permission.NewCaller(procinfo.Host, request), request.Uid, path, directory, file)
			return nil
		}))
		require.NoError(t, unix.Close(descriptor))
		require.Equal(t, actual, predicted, "case %d: %+v, directory %o %+v, file %o %+v", index, credentials, directory.Mode, directory, file.Mode, file)
		if actual != nil {
			refusalCount++
		}
	}
	require.Less(t, refusalCount, caseCount)
	if name != "link" { // fs.protected_hardlinks can be 0.
		require.NotZero(t, refusalCount)
	}
}

func TestChecksMatchALocalFileSystem(t *testing.T) {
	testfs.SkipUnlessRoot(t)
	for name := range comparisons {
		t.Run(name, func(t *testing.T) { compareWithLocalFileSystem(t, name, 400) })
	}
	if !*changesSettings {
		return
	}
	for _, setting := range []struct {
		kind, comparison string
		levelCount       int
	}{{"regular", "open", 3}, {"hardlinks", "link", 2}} {
		for level := range setting.levelCount {
			require.NoError(t, os.WriteFile("/proc/sys/fs/protected_"+setting.kind, []byte(strconv.Itoa(level)), 0))
			compareWithLocalFileSystem(t, setting.comparison, 400)
		}
	}
}

// overlayfs and the NFS server act with other credentials than /proc shows for the thread.
func TestBorrowedCredentialsHaveNoneOfTheThreadsCapabilities(t *testing.T) {
	testfs.SkipUnlessRoot(t)
	file := acl.Permissions{Mode: unix.S_IFREG, UID: 1002}
	for _, testCase := range []struct {
		thread     testfs.Credentials
		requestUID uint32
		isOwner    bool
	}{{testfs.Credentials{Capabilities: 1 << unix.CAP_FOWNER}, 1001, false}, {testfs.Credentials{UID: 1001}, 0, true}} {
		require.NoError(t, testCase.thread.RunCall(func() error {
			request := fuse.Caller{Owner: fuse.Owner{Uid: testCase.requestUID}, Pid: uint32(unix.Gettid())}
			return getRefusal(permission.NewCaller(procinfo.Host, request).ActsAsOwner(file) == testCase.isOwner, fmt.Errorf("wrong result for %+v", testCase))
		}))
	}
	require.False(t, permission.NewCaller(procinfo.Host, fuse.Caller{}).ActsAsOwner(file), "root without a thread")
}
