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
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/simulation/memvolume"
)

const appenderThread, appendPieceBytes = 1 << 23, 4096 // No process has such an id.

// procSample is the content of the appender's files in /proc during one piece. An empty string stands for a failed read.
type procSample struct{ call, io string }

var appenderCall = fmt.Sprintf("%d 0x3 0x0 %#x 0x0 0x0 0x0 0x7ffc00000000 0x7f0000000000\n", unix.SYS_WRITE, 2*appendPieceBytes)

const appenderIO, laterAppenderIO = "syscw: 5\n", "syscw: 6\n"

// isSecondPieceANewCall appends both pieces of appenderCall. If the node takes the second for a new call, it lets another node write before it.
func isSecondPieceANewCall(t *testing.T, first, second procSample) (isNewCall bool) {
	return isSecondPieceANewCallWithHook(t, first, second, func(string, int) {})
}

// isSecondPieceANewCallWithHook calls beforePiece with the fake /proc after it has stored the sample of each piece.
func isSecondPieceANewCallWithHook(t *testing.T, first, second procSample, beforePiece func(procRoot string, pieceIndex int)) (isNewCall bool) {
	root, host := t.TempDir(), procinfo.Host
	procinfo.Host = procinfo.NewFakeWithMemory(root, func(uint32, uint64, []byte) int { return 0 })
	defer func() { procinfo.Host = host }()
	callPath, ioPath := fmt.Sprintf("%s/%d/syscall", root, appenderThread), fmt.Sprintf("%s/%d/task/%[2]d/io", root, appenderThread)
	require.NoError(t, os.MkdirAll(filepath.Dir(ioPath), 0o700))
	synctest.Test(t, func(t *testing.T) {
		v, ctx := memvolume.Format(t, 16), t.Context()
		fs, err := vfs.Start(ctx, vfs.Config{Membership: v.NewConfig(nil, nil), Volume: v.Volume, Disk: v.Disk, Kernel: vfs.CachelessKernel{}, WallClock: time.Now})
		require.NoError(t, err)
		defer func() { assert.NoError(t, fs.Close(context.Background())) }()
		o := &operations{fs: fs}
		o.server = &Server{device: transport.NewFakeDevice(), operations: o}
		o.lostLocks.former.isEmpty.Store(true)
		handle, file, err := o.fs.Create(ctx, vfs.NewInode{Parent: meta.RootInode, Name: "log", Mode: syscall.S_IFREG | 0o644}, vfs.OpenOptions{IsWritable: true})
		require.NoError(t, err)
		in := fuse.WriteIn{Fh: o.files.add(&openFile{Handle: handle}), Size: appendPieceBytes, Flags: unix.O_WRONLY | unix.O_APPEND}
		in.NodeId, in.Pid = file.Inode, appenderThread
		writePiece := func(sample procSample) (callID uint64) {
			require.NoError(t, os.WriteFile(callPath, []byte(sample.call), 0o600))
			require.NoError(t, os.WriteFile(ioPath, []byte(sample.io), 0o600))
			beforePiece(root, int(in.Offset/appendPieceBytes))
			require.NoError(t, o.writeForCaller(ctx, o.files.get(in.Fh), &in, make([]byte, appendPieceBytes)))
			in.Offset += appendPieceBytes
			return o.server.splitWrites.byNode.get(in.NodeId).computeID()
		}
		firstID := writePiece(first)
		isNewCall = writePiece(second) != firstID
	})
	return isNewCall
}

func TestAppendStaysWholeAfterAFailedReadOfProc(t *testing.T) {
	complete := procSample{appenderCall, appenderIO}
	for name, samples := range map[string][2]procSample{
		"no failure":            {complete, complete},
		"first count":           {{call: appenderCall}, complete},
		"second count":          {complete, {call: appenderCall}},
		"second call":           {complete, {io: appenderIO}},
		"second call and count": {complete, {}},
	} {
		t.Run(name, func(t *testing.T) {
			require.False(t, isSecondPieceANewCall(t, samples[0], samples[1]))
		})
	}
}

func TestChangedWriteCountEndsAnAppend(t *testing.T) {
	for _, call := range []string{appenderCall, ""} {
		require.True(t, isSecondPieceANewCall(t, procSample{appenderCall, appenderIO}, procSample{call, laterAppenderIO}))
	}
}

func TestAppendStaysWholeAfterAFailedReadOfItsFirstCall(t *testing.T) {
	var violation error
	if isSecondPieceANewCall(t, procSample{}, procSample{appenderCall, appenderIO}) {
		violation = errors.New("the second piece counts as a new call")
	}
	knownbug.ExpectFailure(t, violation)
}

func TestAppendOfA32BitProgramStaysWholeAfterAFailedOpenOfAuxv(t *testing.T) {
	// write(2) has the number 4 on i386 and on arm.
	sample := procSample{fmt.Sprintf("4 0x3 0x0 %#x 0x0 0x0 0x0 0xffc00000 0xf7000000\n", 2*appendPieceBytes), appenderIO}
	isSplit := func(isOpenFailing bool) bool {
		return isSecondPieceANewCallWithHook(t, sample, sample, func(procRoot string, pieceIndex int) {
			auxvPath := fmt.Sprintf("%s/%d/auxv", procRoot, appenderThread)
			require.NoError(t, os.WriteFile(auxvPath, []byte{32, 0, 0, 0, 0, 0, 0, 0xf7}, 0o600))
			call, _ := procinfo.Host.ReadCall(context.Background(), appenderThread) // The node has inspected the thread before.
			require.True(t, call.Is32Bit)
			if isOpenFailing && pieceIndex == 0 {
				require.NoError(t, os.Remove(auxvPath))
			}
		})
	}
	require.False(t, isSplit(false))
	require.False(t, isSplit(true))
}

// EFAULT has ended the first call after one piece. If the next call inherits its remaining length, the node releases the lock inside that call.
func TestAppendAfterEFAULTIsANewCallAfterAFailedOpenOfTheWriteCount(t *testing.T) {
	isNewCall := isSecondPieceANewCallWithHook(t, procSample{appenderCall, appenderIO}, procSample{appenderCall, laterAppenderIO}, func(procRoot string, pieceIndex int) {
		if pieceIndex == 1 { // As with EMFILE, an open fails, but an existing descriptor reads the new count.
			require.NoError(t, os.Remove(fmt.Sprintf("%s/%d/task/%[2]d/io", procRoot, appenderThread)))
		}
	})
	var violation error
	if !isNewCall {
		violation = errors.New("the first piece of the next call counts as a continuation")
	}
	knownbug.ExpectFailure(t, violation)
}
