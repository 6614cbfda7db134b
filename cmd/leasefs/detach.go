package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/leasefs/leasefs/internal/localcluster"
)

const detachFlagName = "detach"

// runDetached runs this command line again in the background, and returns when that process reports
// readiness by the sd_notify protocol.
func runDetached(command *cobra.Command, logFile string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "leasefs-notify-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	socketPath := filepath.Join(directory, "socket")
	socket, err := net.ListenPacket("unixgram", socketPath)
	if err != nil {
		return err
	}
	defer socket.Close()

	// The flag overrides every earlier one, so it goes last, but before any "--".
	arguments := os.Args[1:]
	flagsEnd := len(arguments)
	if index := slices.Index(arguments, "--"); index >= 0 {
		flagsEnd = index
	}
	child := exec.Command(executable, slices.Concat(arguments[:flagsEnd], []string{"--" + detachFlagName + "=false"}, arguments[flagsEnd:])...)
	child.Args[0] = findInvokedPath(executable)
	child.Env = append(os.Environ(), "NOTIFY_SOCKET="+socketPath)
	process := localcluster.Process{Name: command.Name(), Log: logFile}
	if err := process.Start(child); err != nil {
		return err
	}
	for command.Context().Err() == nil {
		if err := socket.SetReadDeadline(time.Now().Add(50 * time.Millisecond)); err != nil {
			return err
		}
		if _, _, err := socket.ReadFrom(make([]byte, 64)); !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		if !process.IsAlive() {
			return fmt.Errorf("%s failed; its log %q ends with:\n%s", process.Name, logFile, process.ReadLogTail(1))
		}
	}
	return errors.Join(errors.New("interrupted"), process.Signal(syscall.SIGTERM))
}

// findInvokedPath returns the path by which executable was started, so that a reload follows a changed symbolic link.
// os.Args[0] counts only if it leads to executable.
func findInvokedPath(executable string) string {
	path, lookupErr := exec.LookPath(os.Args[0])
	path, absoluteErr := filepath.Abs(path)
	if target, err := filepath.EvalSymlinks(path); errors.Join(lookupErr, absoluteErr, err) != nil || target != executable {
		return executable
	}
	return path
}
