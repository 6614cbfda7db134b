package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs"
	"github.com/leasefs/leasefs/internal/node"
	"github.com/leasefs/leasefs/internal/wait"
)

const reloadPollInterval = 50 * time.Millisecond

func init() { registerCommand(newReloadCommand) }

func newReloadCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "reload MOUNTPOINT",
		Short: "Replace a node's process under running programs",
		Long: "Start the installed program with the arguments of the node at a mount point, and hand it the mount with its open files and locks.\n" +
			"It reads the configuration again, but keeps the mount options. If that fails, the old process continues.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			status, err := readReloadStatus(arguments[0], fusefs.StartReloadXattr)
			for err == nil && status == node.ReloadRunning {
				if err = wait.Sleep(command.Context(), reloadPollInterval); err == nil {
					status, err = readReloadStatus(arguments[0], fusefs.ReloadStatusXattr)
				}
			}
			if cause, hasFailed := strings.CutPrefix(status, node.ReloadFailed); hasFailed {
				err = fmt.Errorf("%s; the old process continues", cause)
			}
			if err != nil {
				return fmt.Errorf("reload %q: %w", arguments[0], err)
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), status)
			return err
		},
	}
}

func readReloadStatus(mountPoint, name string) (string, error) {
	value := make([]byte, 16<<10)
	length, err := unix.Getxattr(mountPoint, name, value)
	if errors.Is(err, unix.ENODATA) || errors.Is(err, unix.EOPNOTSUPP) {
		return "", errors.New("expected to run as root, on the mount point of a node of release 0.6 or later")
	} else if err != nil {
		return "", err
	}
	return string(value[:length]), nil
}
