package fusefs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/fusefs/procinfo"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/fusefs/uring"
)

// createRingCaller returns a server for which appenderThread has queue, and a file at position as descriptor 3.
func createRingCaller(t *testing.T, queue []uring.Entry, position int) (s *Server, inode uint64) {
	const queueAddress = 1 << 20
	root, file := t.TempDir(), t.TempDir()+"/file"
	directory := filepath.Join(root, fmt.Sprint(appenderThread))
	maps := fmt.Sprintf("%x-%x rw-s %08x 00:0f 1 anon_inode:[io_uring]\n", queueAddress, queueAddress+os.Getpagesize(), uring.EntriesOffset)
	memory := unsafe.Slice((*byte)(unsafe.Pointer(&queue[0])), len(queue)*int(unsafe.Sizeof(queue[0])))
	require.NoError(t, errors.Join(
		os.MkdirAll(directory+"/fd", 0o700), os.Mkdir(directory+"/fdinfo", 0o700), os.WriteFile(file, nil, 0o600), os.Symlink(file, directory+"/fd/3"),
		os.WriteFile(directory+"/fdinfo/3", fmt.Appendf(nil, "pos:\t%d\n", position), 0o600), os.WriteFile(directory+"/maps", []byte(maps), 0o600)))
	proc := procinfo.NewFakeWithMemory(root, func(_ uint32, _ uint64, buffer []byte) int {
		clear(buffer[copy(buffer, memory):])
		return len(buffer)
	})
	status := readKernelCopy(file)
	return &Server{proc: proc, device: &transport.Device{Number: status.device}, operations: &operations{}}, status.inode
}

// The tests with mounts reach the refusal only on a kernel that does not advance the position, such as Linux 6.12.
func TestRingWriteAtTheCurrentPositionNeedsAKernelThatAdvancesIt(t *testing.T) {
	const opWrite, offset = 23, 10
	current := uring.Entry{Opcode: opWrite, Descriptor: 3, Offset: uring.CurrentPosition, Length: 4}
	positioned, later, read := current, current, current
	positioned.Offset, later.Offset, read.Opcode = offset, offset+4, uring.OpRead
	for name, test := range map[string]struct {
		queue    []uring.Entry
		position int
		expected error
	}{
		"offset -1":                       {[]uring.Entry{current}, offset, errUnidentifiedTransfer},
		"offset -1 is first":              {[]uring.Entry{current, positioned}, offset, errUnidentifiedTransfer},
		"offset -1 is last":               {[]uring.Entry{positioned, current}, offset, errUnidentifiedTransfer},
		"another entry at another offset": {[]uring.Entry{later, current}, offset, errUnidentifiedTransfer},
		"another position":                {[]uring.Entry{positioned, current}, 0, nil},
		"a read":                          {[]uring.Entry{positioned, read}, offset, nil},
	} {
		s, inode := createRingCaller(t, test.queue, test.position)
		request := transferRequest{thread: appenderThread, inode: inode, offset: offset, length: 4, isWrite: true}
		_, _, err := s.findRingSubmissions(t.Context(), new(ringProgress), request)
		require.ErrorIs(t, err, test.expected, name)

		s.ringProbe.advancingFlags.Store(&[]uint32{0})
		_, _, err = s.findRingSubmissions(t.Context(), new(ringProgress), request)
		require.NoError(t, err, "%s, on a kernel that advances the position", name)
	}
}
