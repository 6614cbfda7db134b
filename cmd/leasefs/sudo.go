package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"

	"github.com/leasefs/leasefs/internal/localcluster"
)

// The hidden flags with which up tells its privileged copy about itself.
const (
	ownerFlagName      = "owner"
	endOfInputFlagName = "stop-at-end-of-input"
)

// needsSudo reports whether this process lacks the privileges to start or stop the cluster in directory.
// newClusterHasNodes applies if there is none yet.
func needsSudo(directory string, newClusterHasNodes bool) bool {
	if os.Geteuid() == 0 {
		return false
	} else if state, err := localcluster.ReadState(directory); err == nil {
		return len(state.Nodes) > 0 || (state.FormatPending && newClusterHasNodes)
	}
	return newClusterHasNodes
}

// repeatWithSudo runs this process's command line as root, with extraArguments. A user may not signal that process,
// so its standard input ends when ctx does, or when this process dies.
func repeatWithSudo(ctx context.Context, extraArguments ...string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	var sudoOptions, variableNames []string
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "LEASEFS_") {
			variableNames = append(variableNames, name)
		}
	}
	if variableNames != nil {
		sudoOptions = []string{"--preserve-env=" + strings.Join(variableNames, ",")}
	}
	command := exec.CommandContext(ctx, "sudo", slices.Concat(sudoOptions, []string{"--", findInvokedPath(executable)}, os.Args[1:], extraArguments)...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	input, err := command.StdinPipe()
	if err != nil {
		return err
	}
	command.Cancel = func() error {
		_ = input.Close()
		return os.ErrProcessDone // The exit status alone decides the result.
	}
	var exit *exec.ExitError
	if err := command.Run(); errors.As(err, &exit) {
		return fmt.Errorf("nodes need root, and the command has failed under sudo: %w", err)
	} else if err != nil {
		return fmt.Errorf("nodes need root: run this command as root, or install sudo: %w", err)
	}
	return nil
}

// cancelAtEndOfInput returns a context that also ends with the standard input.
func cancelAtEndOfInput(ctx context.Context) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		cancel()
	}()
	return ctx
}
