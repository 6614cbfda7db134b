package main

import (
	"fmt"
	"time"

	"al.essio.dev/pkg/shellescape"
	"github.com/spf13/cobra"

	"github.com/leasefs/leasefs/internal/certificates"
)

func init() { registerCommand(newCertsCommand) }

func newCertsCommand() *cobra.Command {
	var request certificates.Request
	command := &cobra.Command{
		Use:   "certs DIRECTORY HOST [ADDRESS...]",
		Short: "Issue a machine's certificate for mutual TLS",
		Long: "Write HOST.crt and HOST.key to DIRECTORY, valid for HOST and each further host name or IP address.\n" +
			"The first call also creates the certificate authority, ca.crt and ca.key. Keep ca.key off the cluster.",
		Example: "  leasefs certs ./certs store1 10.0.0.1",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			directory := arguments[0]
			request.Hosts = arguments[1:]
			if err := certificates.Issue(directory, request); err != nil {
				return err
			}
			authorityPath, _ := certificates.GetPaths(directory, certificates.AuthorityName)
			certificatePath, keyPath := certificates.GetPaths(directory, request.Hosts[0])
			fmt.Fprintln(command.OutOrStdout(), shellescape.QuoteCommand([]string{"--tls-ca", authorityPath, "--tls-cert", certificatePath, "--tls-key", keyPath}))
			return nil
		},
	}
	command.Flags().DurationVar(&request.Validity, "validity", 10*365*24*time.Hour, "lifetime of the certificate")
	command.Flags().BoolVar(&request.Replace, "force", false, "replace an existing certificate of HOST")
	return command
}
