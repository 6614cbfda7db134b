// Command leasefs runs, mounts and administers a leasefs volume. This package holds flags and output only.
package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"
)

// version is set by the linker in release builds.
var version string

var commandConstructors []func() *cobra.Command

// registerCommand adds a top-level command. Each command file calls it from init. A command's own
// PersistentPreRunE must call the root's, which loads the configuration.
func registerCommand(constructor func() *cobra.Command) {
	commandConstructors = append(commandConstructors, constructor)
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	// After the first signal, a second one terminates the process at once.
	context.AfterFunc(ctx, stop)
	if err := run(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "leasefs:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	if filepath.Base(os.Args[0]) == mountHelperName {
		arguments, err := translateMountHelperArguments(os.Args[1:])
		if err != nil {
			return err
		}
		if err := os.Setenv("PATH", cmp.Or(os.Getenv("PATH"), mountHelperPath)); err != nil {
			return err
		} else if isMountService(os.Args[1]) {
			return startMountService(ctx, os.Args[1], arguments[len(arguments)-1], os.Args[len(os.Args)-1])
		}
		os.Args = append([]string{resolveMountHelperLink(os.Args[0])}, arguments...)
	}
	return newRootCommand().ExecuteContext(ctx)
}

func newRootCommand() *cobra.Command {
	var logLevel, logFormat string
	root := &cobra.Command{
		Use:   "leasefs",
		Short: "A cluster file system on one shared disk, with its metadata in a Raft key store",
		Long: "A cluster file system on one shared disk, with its metadata in a Raft key store.\n\n" +
			"A flag such as --log-level can also be set by the environment variable LEASEFS_LOG_LEVEL\n" +
			"or by the key log-level in the configuration file, in that order of precedence.",
		Version:       getVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			if err := applyConfiguration(command); err != nil {
				return err
			}
			return configureLogging(logLevel, logFormat)
		},
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w (see '%s --help')", err, command.CommandPath())
	})
	flags := root.PersistentFlags()
	flags.String(configFlagName, defaultConfigPath, "YAML configuration `file`; empty for none")
	flags.StringVar(&logLevel, "log-level", "info", "minimum log `level`: debug, info, warn or error")
	flags.StringVar(&logFormat, "log-format", "text", "log `format`: text or json")
	for _, constructor := range commandConstructors {
		root.AddCommand(constructor())
	}
	requireSingleLineLists(root)
	return root
}

func getVersion() string {
	if version != "" {
		return version
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}

// configureLogging installs the default slog logger, which writes to standard error.
func configureLogging(levelName, format string) error {
	var level slog.Level
	if err := level.UnmarshalText([]byte(levelName)); err != nil {
		return fmt.Errorf("--log-level is %q, expected debug, info, warn or error", levelName)
	}
	options := &slog.HandlerOptions{Level: level}
	switch format {
	case "text":
		slog.SetDefault(slog.New(slog.NewTextHandler(os.Stderr, options)))
	case "json":
		slog.SetDefault(slog.New(slog.NewJSONHandler(os.Stderr, options)))
	default:
		return fmt.Errorf("--log-format is %q, expected text or json", format)
	}
	return nil
}
