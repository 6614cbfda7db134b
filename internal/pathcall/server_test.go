package pathcall

import (
	"context"
	"fmt"
	"math"
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/vfs"
)

// directoryTree has a public directory for each inode number, and at every name.
type directoryTree struct {
	FileSystem
	mustWait, isPolling atomic.Bool
}

func (d *directoryTree) GetNeededAttributes(_ context.Context, inode uint64, _ func() bool) (vfs.Attributes, error) {
	return vfs.Attributes{Inode: inode, Mode: unix.S_IFDIR | 0o755, Links: 1}, nil
}

func (d *directoryTree) Lookup(ctx context.Context, parent uint64, name string) (vfs.Attributes, error) {
	if name == "blocking" {
		<-ctx.Done()
		return vfs.Attributes{}, ctx.Err()
	}
	return d.GetNeededAttributes(ctx, parent+1, nil)
}

func (d *directoryTree) HasUnreadableByte(context.Context, *vfs.Attributes, func() vfs.SizeUse) (bool, error) {
	return false, nil
}

func (d *directoryTree) ConvertAttributes(file *vfs.Attributes) fuse.Attr {
	return fuse.Attr{Ino: file.Inode}
}

func (d *directoryTree) IsOpen(uint64) bool    { return false }
func (d *directoryTree) MayBypassKernel() bool { return !d.mustWait.Load() }
func (d *directoryTree) NoteCall()             {}
func (d *directoryTree) IsPolling() bool       { return d.isPolling.Load() }

// client stands for the library. Its mount is /dev/shm.
type client struct {
	t          *testing.T
	tree       *directoryTree
	server     *Server
	thread     Thread
	memory     *sharedMemory
	descriptor int
	root       start
}

func openStart(t *testing.T, path string) (descriptor int32, _ start, device uint64) {
	directory, err := os.Open(path)
	require.NoError(t, err)
	t.Cleanup(func() { directory.Close() })
	status, err := statWithoutRequest(int(directory.Fd()), "")
	require.NoError(t, err)
	return int32(directory.Fd()), start{inode: status.Ino, mountID: status.Mnt_id}, getDevice(&status)
}

// setMountTable gives table a constant mountinfo with one mount. With the real one, a server declines calls while another process mounts.
func setMountTable(t *testing.T, table *mountTable, mountID uint64) {
	path := t.TempDir() + "/mountinfo"
	line := fmt.Appendf(nil, "%d 0 %d:%d / /dev/shm rw - tmpfs tmpfs rw\n", mountID, unix.Major(table.device), unix.Minor(table.device))
	require.NoError(t, os.WriteFile(path, line, 0o600))
	file, err := os.Open(path)
	require.NoError(t, err)
	t.Cleanup(func() { file.Close() })
	table.file, table.descriptor = file, int32(file.Fd())
	_, isUsable := table.findMount(mountID)
	require.True(t, isUsable)
}

func newClient(t *testing.T, seals int) *client {
	c := &client{t: t, tree: new(directoryTree), thread: Thread{ID: uint32(os.Getpid()), UID: uint32(os.Getuid()), GID: uint32(os.Getgid())}}
	caller, err := openCaller(c.thread)
	if err != nil {
		t.Skipf("this process cannot have a channel: %v", err)
	}
	caller.close()
	rootDescriptor, root, device := openStart(t, "/dev/shm")
	c.root, c.server = root, NewServer(c.tree, c.tree, device)
	t.Cleanup(c.server.Close)
	setMountTable(t, &c.server.mounts, root.mountID)
	c.descriptor, err = unix.MemfdCreate("test", unix.MFD_ALLOW_SEALING|unix.MFD_CLOEXEC)
	require.NoError(t, err)
	t.Cleanup(func() { unix.Close(c.descriptor) })
	require.NoError(t, unix.Ftruncate(c.descriptor, channelBytes))
	_, err = unix.FcntlInt(uintptr(c.descriptor), unix.F_ADD_SEALS, seals)
	require.NoError(t, err)
	address, err := unix.MmapPtr(c.descriptor, 0, nil, channelBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	c.memory = (*sharedMemory)(address)
	t.Cleanup(c.memory.unmap)
	c.memory.version, c.memory.arguments.rootDescriptor = protocolVersion, rootDescriptor
	return c
}

func (c *client) tryAttach() bool {
	return c.server.HandleRequest(c.thread, fmt.Sprint(attachXattr, c.descriptor))
}

func (c *client) writeStat(from start, descriptor int32, path string) {
	c.memory.arguments = arguments{start: from, startDescriptor: descriptor, operation: operationStat, pathLength: uint16(copy(c.memory.text[:], path))}
}

func (c *client) submitCall() int32 {
	c.t.Helper()
	sequence := c.memory.callSequence.Add(1)
	require.True(c.t, c.server.HandleRequest(c.thread, submitXattr))
	require.Equal(c.t, sequence, c.memory.replySequence.Load())
	return c.memory.result
}

func TestLayoutIsThatOfTheLibrary(t *testing.T) {
	var memory sharedMemory
	require.EqualValues(t, []uintptr{channelBytes, 48, 4608}, []uintptr{unsafe.Sizeof(memory), unsafe.Offsetof(memory.text), unsafe.Offsetof(memory.replySequence)})
}

func TestAttachRefusesUnsafeMemory(t *testing.T) {
	require.False(t, newClient(t, unix.F_SEAL_GROW).tryAttach(), "the memory can shrink")
	require.False(t, newClient(t, unix.F_SEAL_SHRINK|unix.F_SEAL_SEAL).tryAttach(), "the memory can get holes")
	for name, change := range map[string]func(c *client){
		"size":           func(c *client) { require.NoError(t, unix.Ftruncate(c.descriptor, 2*channelBytes)) },
		"version":        func(c *client) { c.memory.version++ },
		"owner":          func(c *client) { c.thread.UID++ },
		"root":           func(c *client) { c.memory.arguments.rootDescriptor, _, _ = openStart(t, "/proc") },
		"suspended node": func(c *client) { c.server.SetSuspended(true) },
	} {
		c := newClient(t, unix.F_SEAL_SHRINK)
		change(c)
		require.False(t, c.tryAttach(), name)
		require.Eventually(t, c.server.IsIdle, time.Minute, time.Millisecond, name)
	}
	c := newClient(t, unix.F_SEAL_SHRINK)
	for _, suffix := range []string{fmt.Sprint(c.memory.arguments.rootDescriptor), "", "-100", "../cwd", "99999"} {
		require.False(t, c.server.HandleRequest(c.thread, attachXattr+suffix), suffix)
	}
	require.True(t, c.tryAttach())
	require.ErrorIs(t, unix.Fallocate(c.descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, channelBytes), unix.EPERM)
}

func TestConcurrentMountDeclinesCallsButNoAttach(t *testing.T) {
	c := newClient(t, unix.F_SEAL_SHRINK)
	setDescriptor := func(descriptor int32) {
		c.server.mounts.mutex.Lock()
		defer c.server.mounts.mutex.Unlock()
		c.server.mounts.descriptor = descriptor
	}
	descriptor := c.server.mounts.descriptor
	setDescriptor(math.MaxInt32) // Each poll of a closed descriptor reports an event.
	require.True(t, c.tryAttach())
	c.writeStat(c.root, -1, "name")
	require.EqualValues(t, resultDeclined, c.submitCall())
	setDescriptor(descriptor)
	require.Zero(t, c.submitCall())
}

func TestCallsNeedAnOpenStartAndValidArguments(t *testing.T) {
	c := newClient(t, unix.F_SEAL_SHRINK)
	path, err := os.MkdirTemp("/dev/shm", "pathcall-")
	require.NoError(t, err)
	t.Cleanup(func() { os.Remove(path) })
	descriptor, directory, _ := openStart(t, path)
	rootDescriptor := c.memory.arguments.rootDescriptor
	require.True(t, c.tryAttach())
	for _, otherDescriptor := range []int32{-1, unix.AT_FDCWD, rootDescriptor} {
		c.writeStat(directory, otherDescriptor, "name")
		require.EqualValues(t, resultDeclined, c.submitCall(), "descriptor %d", otherDescriptor)
	}
	c.writeStat(directory, descriptor, "a/b")
	require.Zero(t, c.submitCall())
	require.Equal(t, directory.inode+2, c.memory.attributes.Ino)

	for name, change := range map[string]func(a *arguments){
		"path length": func(a *arguments) { a.pathLength = 1<<16 - 1 },
		"name length": func(a *arguments) { a.nameLength = 1<<16 - 1 },
		"zero byte":   func(a *arguments) { a.pathLength += 10 },
		"empty path":  func(a *arguments) { a.pathLength = 0 },
		"operation":   func(a *arguments) { a.operation = 99 },
		"mount":       func(a *arguments) { a.start.mountID++ },
	} {
		c.writeStat(c.root, -1, "name")
		change(&c.memory.arguments)
		require.EqualValues(t, resultDeclined, c.submitCall(), name)
	}
	c.tree.mustWait.Store(true)
	c.writeStat(c.root, -1, "name")
	require.EqualValues(t, resultDeclined, c.submitCall())
}

func TestPollerAnswersOnlyFromKnownStarts(t *testing.T) {
	runPolledCall := func(inodeOffset uint64) (isAnswered bool) {
		c := newClient(t, unix.F_SEAL_SHRINK)
		c.tree.isPolling.Store(true)
		require.True(t, c.tryAttach())
		c.writeStat(start{inode: c.root.inode + inodeOffset, mountID: c.root.mountID}, c.memory.arguments.rootDescriptor, "name")
		sequence := c.memory.callSequence.Add(1)
		for c.memory.state.Load() == statePolling {
			runtime.Gosched()
		}
		return c.memory.replySequence.Load() == sequence
	}
	for attemptCount := 0; !runPolledCall(0); attemptCount++ { // Polling can end before the call.
		require.Less(t, attemptCount, 200)
	}
	for range 10 {
		require.False(t, runPolledCall(1))
	}
}

func TestChannelEndsItsBlockedCall(t *testing.T) {
	c := newClient(t, unix.F_SEAL_SHRINK)
	require.True(t, c.tryAttach())
	c.writeStat(c.root, -1, "blocking")
	c.memory.callSequence.Add(1)
	require.False(t, c.server.HandleRequest(c.thread, submitXattr))
	require.Eventually(t, c.server.IsIdle, time.Minute, time.Millisecond)
	require.EqualValues(t, stateClosed, c.memory.state.Load())
}

func TestChannelCountsAreLimited(t *testing.T) {
	server := NewServer(nil, nil, 0)
	defer server.Close()
	for index := range uint32(maxChannelCount) {
		user := index / maxUserChannelCount
		_, err := server.addChannel(Thread{ID: index + 1, UID: user})
		require.NoError(t, err)
		if (index+1)%maxUserChannelCount == 0 {
			_, err = server.addChannel(Thread{ID: 1 << 20, UID: user})
			require.Error(t, err)
		}
	}
	_, err := server.addChannel(Thread{ID: 1 << 20, UID: 1 << 20})
	require.Error(t, err)
}

func TestParseCredentials(t *testing.T) {
	parse := func(users, groups, permitted, effective string) (credentials, error) {
		status := fmt.Sprintf("Name:\tx\\nUid:\t0\nUid:\t%s\nGid:\t%s\nGroups:\t8 9 \nCapPrm:\t%s\nCapEff:\t%s\n", users, groups, permitted, effective)
		return parseCredentials(status, Thread{UID: 5, GID: 6})
	}
	actual, err := parse("5\t5\t5\t5", "6\t6\t6\t6", "0", "0")
	require.NoError(t, err)
	require.Equal(t, credentials{uid: 5, groups: []uint32{6, 8, 9}}, actual)
	actual, err = parse("0\t5\t5\t5", "6\t6\t6\t6", "2", "2")
	require.NoError(t, err)
	require.True(t, actual.isPrivileged)
	for _, fields := range [][4]string{
		{"5\t5\t0\t5", "6\t6\t6\t6", "0", "0"}, {"5\t5\t5\t5", "7\t6\t6\t6", "0", "0"}, {"4\t4\t4\t4", "6\t6\t6\t6", "0", "0"},
		{"5\t5\t5\t5", "6\t6\t6\t6", "2", "0"}, {"", "6\t6\t6\t6", "0", "0"}, {"5\t5\t5\t5", "6\t6\t6\t6", "0", "x"},
	} {
		_, err := parse(fields[0], fields[1], fields[2], fields[3])
		require.Error(t, err, fields)
	}
}
