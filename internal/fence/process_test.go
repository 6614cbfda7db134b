package fence

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/disk"
)

// The test binary runs as a victim process if this variable names one of the victim modes.
const victimModeVariable = "FENCE_TEST_VICTIM"

const (
	// waitBeforeSystemCall fills a write buffer, and writes it at lateWriteOffset when its input is closed.
	waitBeforeSystemCall = "wait-before-system-call"
	// writeContinuously overwrites each of streamCount regions until it is fenced.
	writeContinuously = "write-continuously"

	// lateWriteOffset is outside the range that the barrier passes to fallocate.
	lateWriteOffset = 1 << 20

	streamCount  = 3
	streamLength = 4 << 20
)

// onVictimAttach runs in a victim once it has a Writer.
var onVictimAttach = func() {}

func TestMain(m *testing.M) {
	mode := os.Getenv(victimModeVariable)
	if mode == "" {
		os.Exit(m.Run())
	}
	fmt.Println(runVictim(mode, os.Args[1]))
}

func runVictim(mode, diskPath string) error {
	device, err := disk.Open(diskPath)
	if err != nil {
		return err
	}
	method, err := New(Config{}, device, uuid.Nil)
	if err != nil {
		return err
	}
	attached, err := method.Attach(context.Background(), 1)
	if err != nil {
		return err
	}
	w := attached.(*writer)
	onVictimAttach()
	if mode == writeContinuously {
		return writeStreams(w)
	}
	buffer := w.buffers.small.acquire()[:disk.BlockSize]
	copy(buffer, "late")
	fmt.Printf("%s\n", []byte(w.Identity()))
	if _, err := io.ReadAll(os.Stdin); err != nil {
		return err
	}
	return w.device.WriteAt(buffer, lateWriteOffset)
}

// writeStreams puts a new sequence number in each block on every write.
func writeStreams(w *writer) error {
	var group errgroup.Group
	for stream := range int64(streamCount) {
		group.Go(func() error {
			data := make([]byte, streamLength)
			for sequence := uint64(1); ; sequence++ {
				for block := range slices.Chunk(data, disk.BlockSize) {
					binary.LittleEndian.PutUint64(block, sequence)
				}
				if err := w.Write(stream*streamLength, [][]byte{data}); err != nil {
					return err
				}
				if stream == 0 && sequence == 1 {
					fmt.Printf("%s\n", []byte(w.Identity()))
				}
			}
		})
	}
	return group.Wait()
}

type victimProcess struct {
	command  *exec.Cmd
	input    io.Closer
	output   *bufio.Reader
	identity Identity
}

// startVictim returns when the victim has attached. prefix is a command that runs the victim.
func startVictim(t *testing.T, mode string, device *disk.Device, prefix ...string) *victimProcess {
	t.Helper()
	executable, err := os.Executable()
	require.NoError(t, err)
	arguments := append(prefix, executable, device.Path())
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), victimModeVariable+"="+mode, "GORACE=atexit_sleep_ms=0")
	command.Stderr = os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	require.NoError(t, errors.Join(inputErr, outputErr, command.Start()))
	t.Cleanup(func() { _ = command.Wait() })
	victim := &victimProcess{command: command, input: input, output: bufio.NewReader(output)}
	line, err := victim.output.ReadString('\n')
	require.NoError(t, err)
	require.True(t, strings.HasPrefix(line, "{"), line)
	victim.identity = Identity(line)
	return victim
}

func (v *victimProcess) stop(t *testing.T) {
	t.Helper()
	require.NoError(t, v.command.Process.Signal(syscall.SIGSTOP))
	require.NoError(t, unix.Waitid(unix.P_PID, v.command.Process.Pid, nil, unix.WSTOPPED, nil))
}

// resumeAndWait returns the text of the error that ended the victim's writes.
func (v *victimProcess) resumeAndWait(t *testing.T) string {
	t.Helper()
	_ = v.input.Close() // The test may have closed it already.
	require.NoError(t, v.command.Process.Signal(syscall.SIGCONT))
	result, err := io.ReadAll(v.output)
	require.NoError(t, err)
	require.NoError(t, v.command.Wait())
	return string(result)
}
