package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func init() { registerCommand(newSettingsCommand) }

func newSettingsCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "settings COMMAND...",
		Short:   "Check the configuration, and print the values that a command would use",
		Example: "  leasefs settings mount\n  leasefs settings store serve --config /etc/leasefs/store.yaml",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			subject, remainder, err := command.Root().Find(arguments)
			if err != nil || len(remainder) > 0 {
				return fmt.Errorf("unknown command %q", strings.Join(arguments, " "))
			}
			// Parsing merges the root's flags, --config among them, into those of the subject.
			if err := subject.ParseFlags(nil); err != nil {
				return err
			}
			if err := command.Root().PersistentPreRunE(subject, nil); err != nil {
				return err
			}
			if err := subject.ValidateFlagGroups(); err != nil {
				return err
			}
			if subject.PreRunE != nil { // It only checks values.
				if err := subject.PreRunE(subject, nil); err != nil {
					return err
				}
			}
			subject.Flags().VisitAll(func(flag *pflag.Flag) {
				value := flag.Value.String()
				if flag.Name == "fence-option" && flag.Changed {
					value = "(hidden: may hold a password)"
				}
				if !slices.Contains(commandLineOnlyFlags, flag.Name) {
					fmt.Fprintf(command.OutOrStdout(), "--%s=%s\n", flag.Name, value)
				}
			})
			return nil
		},
	}
}
