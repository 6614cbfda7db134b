package testfs

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const endMarker = "end-of-output"

// Interpreter is a long-running bash or sqlite3 that executes one script at a time.
type Interpreter struct {
	t            testing.TB
	command      *exec.Cmd
	printCommand string
	input        io.Writer
	output       *os.File
	lines        *bufio.Scanner
}

// StartShell starts bash, whose $1 and so on are arguments. It is killed when the test ends.
func StartShell(t testing.TB, arguments ...string) *Interpreter {
	t.Helper()
	return startInterpreter(t, "echo", exec.Command("bash", append([]string{"-s", "--"}, arguments...)...))
}

// StartSQLite starts a connection to a database, which waits for locks. It is killed when the test ends.
func StartSQLite(t testing.TB, path string) *Interpreter {
	t.Helper()
	return startInterpreter(t, ".print", exec.Command("sqlite3", "-cmd", ".timeout 60000", path))
}

func startInterpreter(t testing.TB, printCommand string, command *exec.Cmd) *Interpreter {
	t.Helper()
	output, outputWriter, err := os.Pipe()
	require.NoError(t, err)
	defer outputWriter.Close()
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), "LC_ALL=C"), outputWriter, outputWriter
	input, err := command.StdinPipe()
	require.NoError(t, errors.Join(err, command.Start()))
	// The cleanup does not wait, because the exit blocks while a failed test has left a node paused.
	t.Cleanup(func() { _, _ = command.Process.Kill(), output.Close() })
	return &Interpreter{t, command, printCommand, input, output, bufio.NewScanner(output)}
}

// Execute returns the standard output and error of script, without the last newline. It also returns if the program exits.
func (i *Interpreter) Execute(script string) string {
	i.t.Helper()
	_, err := fmt.Fprintf(i.input, "%s\n%s %s\n", script, i.printCommand, endMarker)
	require.NoError(i.t, errors.Join(err, i.output.SetReadDeadline(time.Now().Add(Timeout))))
	var lines []string
	for i.lines.Scan() && i.lines.Text() != endMarker {
		lines = append(lines, i.lines.Text())
	}
	require.NoError(i.t, i.lines.Err(), "output of %q: %q", script, lines)
	return strings.Join(lines, "\n")
}

// Kill sends SIGKILL, and waits for the exit.
func (i *Interpreter) Kill() {
	_ = i.command.Process.Kill() // It fails only if the program has exited.
	_ = i.command.Wait()
}
