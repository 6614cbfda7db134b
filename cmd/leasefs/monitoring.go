package main

import (
	"github.com/spf13/cobra"

	"github.com/leasefs/leasefs/internal/monitoring"
)

// addMonitoringFlags adds --metrics-listen and --pprof. Pass the result to monitoring.Start.
func addMonitoringFlags(command *cobra.Command) *monitoring.Config {
	config := &monitoring.Config{}
	command.Flags().StringVar(&config.Address, "metrics-listen", "", "`address` (host:port) that serves /metrics and /health; empty for none")
	command.Flags().BoolVar(&config.EnableProfiling, "pprof", false, "also serve /debug/pprof/ on the metrics address")
	return config
}
