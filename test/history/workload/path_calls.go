package workload

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/libccall"
)

// CallerVariable can have a command line for libccall.Start, such as one with 'leasefs exec'. Its processes then make the calls of this file.
const CallerVariable = "LEASEFS_TEST_LIBC_CALLER"

// idleCallers is nil unless startCallers has found CallerVariable.
var idleCallers chan *libccall.Process

// startCallers precedes the first open, because a fork closes a copy of each descriptor.
func startCallers(count int) (stop func() error, err error) {
	commandLine := strings.Fields(os.Getenv(CallerVariable))
	if len(commandLine) == 0 {
		return func() error { return nil }, nil
	}
	idleCallers = make(chan *libccall.Process, count)
	for range count {
		caller, err := libccall.Start(commandLine...)
		if err != nil {
			return nil, err
		}
		idleCallers <- caller
	}
	return func() (err error) {
		for range count {
			err = errors.Join(err, (<-idleCallers).Stop())
		}
		return err
	}, nil
}

// callInDirectory calls function with a path that is relative to directory, or starts with /proc/self/fd.
func callInDirectory(function string, directory int, path string, output []byte, listArguments func(path, output libccall.Argument) []libccall.Argument) (int, error) {
	if rest, isInDescriptor := strings.CutPrefix(path, "/proc/self/fd/"); isInDescriptor {
		number, relativePath, _ := strings.Cut(rest, "/")
		directory, _ = strconv.Atoi(number)
		path = relativePath
	}
	caller := <-idleCallers
	defer func() { idleCallers <- caller }()
	call := func(function string, arguments ...libccall.Argument) (libccall.Result, error) {
		result, err := caller.Call(function, arguments...)
		if err == nil && result.Value < 0 {
			err = result.Errno
		}
		return result, err
	}
	if _, err := call("chdir", libccall.Text(fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), directory))); err != nil {
		return 0, err
	}
	result, err := call(function, listArguments(libccall.Text(path), libccall.Output(len(output)))...)
	if _, leaveErr := call("chdir", libccall.Text("/")); leaveErr != nil {
		return 0, leaveErr
	} else if err == nil {
		copy(output, result.Output)
	}
	return result.Value, err
}

func statAt(directory int, path string, stat *unix.Stat_t) error {
	if idleCallers == nil || path == "" {
		return unix.Fstatat(directory, path, stat, unix.AT_EMPTY_PATH)
	}
	_, err := callInDirectory("stat", directory, path, unsafe.Slice((*byte)(unsafe.Pointer(stat)), unsafe.Sizeof(*stat)),
		func(path, output libccall.Argument) []libccall.Argument { return []libccall.Argument{path, output} })
	return err
}

func readLinkAt(directory int, path string, buffer []byte) (int, error) {
	if idleCallers == nil {
		return unix.Readlinkat(directory, path, buffer)
	}
	return callInDirectory("readlink", directory, path, buffer, func(path, output libccall.Argument) []libccall.Argument {
		return []libccall.Argument{path, output, libccall.Integer(len(buffer))}
	})
}

func readXattr(path, name string, buffer []byte) (int, error) {
	if idleCallers == nil {
		return unix.Getxattr(path, name, buffer)
	}
	return callInDirectory("getxattr", unix.AT_FDCWD, path, buffer, func(path, output libccall.Argument) []libccall.Argument {
		return []libccall.Argument{path, libccall.Text(name), output, libccall.Integer(len(buffer))}
	})
}
