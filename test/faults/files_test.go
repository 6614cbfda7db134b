package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/history"
)

// The functions in this file open files in other processes, because they run beside other faults.
// Each fork of this process sends a FLUSH for every open file, so one on a node that is stopped or
// has no quorum would block the restart of a replica.

// runDD runs dd, and returns its output. The error wraps EIO, ENOSPC or EDQUOT if dd reports one.
func runDD(ctx context.Context, input []byte, operands ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, "dd", append(operands, "status=none")...)
	var message strings.Builder
	command.Env, command.Stdin, command.Stderr = []string{"LC_ALL=C"}, bytes.NewReader(input), &message
	output, err := command.Output()
	if err == nil {
		return output, nil
	}
	for _, errno := range []unix.Errno{unix.EIO, unix.ENOSPC, unix.EDQUOT} {
		if strings.Contains(strings.ToLower(message.String()), errno.Error()) {
			err = errno
		}
	}
	return nil, fmt.Errorf("%q: %w", message.String(), err)
}

func writeFile(path string, data []byte) error {
	_, err := runDD(context.Background(), data, "of="+path, "bs=1M")
	return err
}

func readFile(path string) ([]byte, error) {
	return runDD(context.Background(), nil, "if="+path, "bs=1M")
}

// fillVolume writes to path until the first error, and returns nil if that is ENOSPC.
func fillVolume(ctx context.Context, path string) error {
	// The buffered writes are fast, but the last of them are lost. The synchronous ones fill their space.
	for _, flags := range []string{"oflag=append", "oflag=append,sync"} {
		if _, err := runDD(ctx, nil, "if=/dev/urandom", "of="+path, "bs=1M", "conv=notrunc", flags); !errors.Is(err, unix.ENOSPC) {
			return err
		}
	}
	return nil
}

// startBufferedWriter returns when another process has written data to the new file at path. That
// process calls fsync after closeInput.
func startBufferedWriter(path string, data []byte) (closeInput func(), exit *pendingCall, err error) {
	command := exec.Command("dd", "of="+path, "conv=fsync", "iflag=fullblock", fmt.Sprint("bs=", len(data)))
	input, err := command.StdinPipe()
	if err != nil {
		return nil, nil, err
	}
	closeInput, exit = func() { _ = input.Close() }, startCall(command.Run)
	if _, err = input.Write(data); err == nil {
		err = waitUntil("write to "+path, 10*time.Second, func() bool {
			info, err := os.Stat(path)
			return err == nil && info.Size() == int64(len(data))
		})
		if err != nil {
			err = fmt.Errorf("%w: %w", errSetupTimeout, err)
		}
	}
	if err != nil {
		closeInput()
	}
	return closeInput, exit, err
}

func checkContent(path string, expected []byte) error {
	content, err := readFile(path)
	if err == nil && !bytes.Equal(content, expected) {
		decode := history.Encoding(history.Relocatable).Decode
		return fmt.Errorf("%w: %q holds %s, expected %s", errViolation, path, history.FormatRuns(decode(content, 0)), history.FormatRuns(decode(expected, 0)))
	}
	return err
}
