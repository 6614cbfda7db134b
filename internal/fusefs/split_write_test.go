package fusefs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/vfs/cacheless"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

const appenderThread, appendPieceBytes = 1 << 23, 4096 // No process has such an id.

const descriptorShortage = 10 * time.Second

// procSample is the content of the appender's files in /proc during one piece.
type procSample struct {
	call, io string
	// lacksDescriptors makes each open of the node fail with EMFILE for descriptorShortage.
	lacksDescriptors bool
}

var appenderCall = fmt.Sprintf("%d 0x3 0x0 %#x 0x0 0x0 0x0 0x7ffc00000000 0x7f0000000000\n", unix.SYS_WRITE, 2*appendPieceBytes)

// write(2) has the number 4 on i386 and on arm.
var compatAppenderCall = fmt.Sprintf("4 0x3 0x0 %#x 0x0 0x0 0x0 0xffc00000 0xf7000000\n", 2*appendPieceBytes)

const appenderIO, laterAppenderIO = "syscw: 5\n", "syscw: 6\n"

// isSecondPieceANewCall sends the first of two pieces of an append, and reports whether the node would take the next request
// for another call. It would then let another node write before that request.
func isSecondPieceANewCall(t *testing.T, first, second procSample) (isNewCall bool) {
	root := t.TempDir()
	proc := procinfo.NewFakeWithMemory(root, func(_ uint32, _ uint64, buffer []byte) int { return len(buffer) })
	directory := fmt.Sprint(root, "/", appenderThread)
	ioPath := fmt.Sprint(directory, "/task/", appenderThread, "/io")
	require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(ioPath), 0o700), os.WriteFile(directory+"/auxv", []byte{32, 0, 0, 0, 0, 0, 0, 0xf7}, 0o600)))
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	synctest.Test(t, func(t *testing.T) {
		isolateThreadsInBubble(t)
		v, ctx := memvolume.Format(t, 16), t.Context()
		fs, err := vfs.Start(ctx, vfs.Config{Membership: v.NewConfig(nil, nil), Volume: v.Volume, Disk: v.Disk, Kernel: cacheless.Kernel{}, WallClock: time.Now})
		require.NoError(t, err)
		defer func() { assert.NoError(t, fs.Close(context.Background())) }()
		server := &Server{proc: proc, device: transport.NewFakeDevice()}
		handle, file, err := fs.Create(ctx, vfs.NewInode{Parent: meta.RootInode, Name: "log", Mode: syscall.S_IFREG | 0o644}, vfs.OpenOptions{IsWritable: true})
		require.NoError(t, err)
		startPiece := func(sample procSample) {
			require.NoError(t, errors.Join(os.WriteFile(directory+"/syscall", []byte(sample.call), 0o600), os.WriteFile(ioPath, []byte(sample.io), 0o600)))
			if sample.lacksDescriptors {
				require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Max: limit.Max}))
				time.AfterFunc(descriptorShortage, func() { assert.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &limit)) })
			}
		}
		in := fuse.WriteIn{Size: appendPieceBytes, Flags: unix.O_WRONLY | unix.O_APPEND}
		in.NodeId, in.Pid = file.Inode, appenderThread
		var options vfs.WriteOptions
		startPiece(first)
		_, err = (&operations{server: server}).applyWriteCall(ctx, &openFile{Handle: handle}, &in, &options)
		require.NoError(t, err)
		require.EqualValues(t, 2*appendPieceBytes, options.Call.Length)
		require.NoError(t, handle.Write(ctx, 0, make([]byte, appendPieceBytes), options))
		startPiece(second)
		_, isLaterPiece := handle.FindSplitWrite(appendPieceBytes, func() uint64 { return server.readSplitWriteID(ctx, appenderThread) })
		isNewCall = !isLaterPiece
	})
	return isNewCall
}

func TestAppendStaysWholeAfterAFailedReadOfProc(t *testing.T) {
	for _, call := range []string{appenderCall, compatAppenderCall} {
		for _, shortages := range [][2]bool{{false, false}, {true, false}, {false, true}, {true, true}} {
			require.False(t, isSecondPieceANewCall(t, procSample{call, appenderIO, shortages[0]}, procSample{call, appenderIO, shortages[1]}), "%s %v", call, shortages)
		}
	}
}

// The first call has ended after one piece. If the next call inherits its remaining length, the node releases the lock inside that call.
func TestChangedWriteCountEndsAnAppend(t *testing.T) {
	for _, lacksDescriptors := range []bool{false, true} {
		require.True(t, isSecondPieceANewCall(t, procSample{appenderCall, appenderIO, false}, procSample{appenderCall, laterAppenderIO, lacksDescriptors}))
	}
}
