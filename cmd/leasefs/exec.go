package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/pathcall/preload"
)

// inheritsIgnoredInterrupt is read before main installs its handler.
var inheritsIgnoredInterrupt = signal.Ignored(syscall.SIGINT)

func init() { registerCommand(newExecCommand) }

func newExecCommand() *cobra.Command {
	var libraryDirectory string
	command := &cobra.Command{
		Use:   "exec -- PROGRAM [ARGUMENT...]",
		Short: "Run a program with faster stat calls on this machine's mounts",
		Long: "Run a program and its descendants with a preloaded library, which passes stat, access, readlink, getxattr and listxattr\n" +
			"to the node with their whole path. Results are those of the mount, which serves all other calls.",
		Args: cobra.MinimumNArgs(1),
		PersistentPreRunE: func(command *cobra.Command, arguments []string) error {
			err := command.Root().PersistentPreRunE(command, arguments)
			if errors.Is(err, os.ErrPermission) && !command.Flags().Changed(configFlagName) { // The machine's file can be only for root.
				return nil
			}
			return err
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			program, err := exec.LookPath(arguments[0])
			if err != nil {
				return err
			}
			library, err := preload.FindLibrary(command.Context(), libraryDirectory)
			if err != nil {
				return err
			}
			environment, err := preload.ExtendEnvironment(os.Environ(), library, transport.NodeSubtype)
			if err != nil {
				return err
			} else if inheritsIgnoredInterrupt {
				signal.Ignore(syscall.SIGINT)
			}
			if err = syscall.Exec(program, arguments, environment); errors.Is(err, syscall.ENOEXEC) { // As execvp(3) does.
				err = syscall.Exec("/bin/sh", append([]string{"/bin/sh", "--", program}, arguments[1:]...), environment)
			}
			return fmt.Errorf("run %q: %w", program, err)
		},
	}
	command.Flags().SetInterspersed(false)
	command.Flags().StringVar(&libraryDirectory, "library-dir", "",
		"`directory` of the library, which is built with $CC or cc if missing (default: the installed library, or else a cache)")
	return command
}
