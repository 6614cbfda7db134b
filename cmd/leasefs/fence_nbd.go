package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/leasefs/leasefs/internal/fence/nbd"
)

func newNBDServerCommand() *cobra.Command {
	config := nbd.ServerConfig{Exports: map[string]*net.TCPListener{}}
	var controlAddress string
	var exports []string
	command := &cobra.Command{
		Use:   "nbd-server",
		Short: "Export a disk over NBD so that the agent fence_leasefs_nbd can fence each node",
		Long: "Export a disk over NBD so that the agent fence_leasefs_nbd can fence each node.\n\n" +
			"Each node has its own port, which serves one connection at a time.\n" +
			"All ports require mutual TLS, with certificates from 'leasefs certs'.",
		Example: "  leasefs fence nbd-server --disk /srv/disk --certificate-file /etc/leasefs/disk1.crt \\\n" +
			"    --control-listen 10.0.0.1:10800 --export a=10.0.0.1:10801 --export b=10.0.0.1:10802",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if config.DiskPath == "" || config.CertificatePath == "" || controlAddress == "" || len(exports) == 0 {
				return errors.New("--disk, --certificate-file, --control-listen and --export are required")
			}
			for _, export := range exports {
				nodeName, address, _ := strings.Cut(export, "=")
				if nodeName == "" || address == "" || config.Exports[nodeName] != nil {
					return fmt.Errorf("--export is %q, expected node=host:port with a unique node name", export)
				}
				listener, err := net.Listen("tcp", address)
				if err != nil {
					return fmt.Errorf("--export %q: %w", export, err)
				}
				config.Exports[nodeName] = listener.(*net.TCPListener)
			}
			var err error
			if config.Control, err = net.Listen("tcp", controlAddress); err != nil {
				return fmt.Errorf("--control-listen %q: %w", controlAddress, err)
			}
			return nbd.Serve(command.Context(), config)
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.DiskPath, "disk", "", "`path` of the block device or disk file to export")
	flags.StringVar(&config.CertificatePath, "certificate-file", "", "this server's NAME.crt, a `file` beside NAME.key and ca.crt")
	flags.StringVar(&controlAddress, "control-listen", "", "`host:port` for the requests of fence agents")
	flags.IntVar(&config.StripeCount, "stripe-count", 1, "`number` of servers over which the volume's disk is striped")
	flags.IntVar(&config.StripeIndex, "stripe-index", 0, "`index` of this server, from 0, in each node's --disk nbd://host:port,...")
	flags.StringArrayVar(&exports, "export", nil, "`node=host:port` on which that node connects; repeatable")
	return command
}

func newNBDAgentCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "nbd-agent",
		Short:  "The implementation of the fence agent fence_leasefs_nbd",
		Args:   cobra.NoArgs,
		Hidden: true,
		RunE: func(command *cobra.Command, _ []string) error {
			exitCode, err := nbd.RunAgent(command.Context(), command.InOrStdin())
			if err == nil && exitCode != 0 {
				os.Exit(exitCode)
			}
			return err
		},
	}
}
