// Package libccall makes calls through the C library in a child process. A Go program makes its system calls itself, so 'leasefs exec' does not affect it.
package libccall

import (
	"bufio"
	_ "embed"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"

	"golang.org/x/sys/unix"
)

//go:embed program/caller.c
var callerSource string

// BuildCaller writes the program for Start to path.
func BuildCaller(path string) error { return BuildProgram(path, callerSource) }

// BuildProgram compiles C source to path.
func BuildProgram(path, source string) error {
	command := exec.Command("cc", "-O2", "-pthread", "-o", path, "-x", "c", "-", "-ldl")
	command.Stdin = strings.NewReader(source)
	if messages, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("build %s: %w\n%s", path, err, messages)
	}
	return nil
}

// Argument is one argument of a call.
type Argument string

// Integer returns an argument that is passed by value.
func Integer(value int) Argument { return Argument(fmt.Sprint(value)) }

// Text returns a pointer to value, which is followed by a zero byte.
func Text(value string) Argument { return Argument(fmt.Sprintf("x%x", value)) }

// Output returns a pointer to the buffer of Result.Output, which starts with bytes of 0xaa.
func Output(byteCount int) Argument { return Argument(fmt.Sprint("o", byteCount)) }

// Result is the outcome of a call. Errno is 0 before each call.
type Result struct {
	Value  int
	Errno  unix.Errno
	Output []byte
}

// Process makes one call at a time.
type Process struct {
	Command *exec.Cmd
	input   io.WriteCloser
	output  *bufio.Reader
}

// Start runs a command line that ends with the program of BuildCaller.
func Start(commandLine ...string) (*Process, error) {
	command := exec.Command(commandLine[0], commandLine[1:]...)
	command.Stderr = os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	return &Process{command, input, bufio.NewReader(output)}, command.Start()
}

// Call runs function, which is a name in the C library or the decimal number of a system call. After "fork", the child makes the calls until "_exit".
func (p *Process) Call(function string, arguments ...Argument) (result Result, err error) {
	for _, argument := range arguments {
		function += " " + string(argument)
	}
	if _, err := fmt.Fprintln(p.input, function); err != nil {
		return result, err
	}
	line, err := p.output.ReadString('\n')
	var output string
	if err == nil {
		_, err = fmt.Sscan(line, &result.Value, &result.Errno, &output)
	}
	if err == nil {
		result.Output, err = hex.DecodeString(output[1:])
	}
	return result, err
}

// Stop waits for the running call and the exit.
func (p *Process) Stop() error { return errors.Join(p.input.Close(), p.Command.Wait()) }
