package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/leasefs/leasefs/internal/localcluster"
	"github.com/leasefs/leasefs/internal/top"
)

const (
	clearScreenSequence = "\x1b[H\x1b[2J"
	scrapeTimeout       = 2 * time.Second
)

func init() { registerCommand(newTopCommand) }

func newTopCommand() *cobra.Command {
	var directory string
	var interval time.Duration
	var reportCount, rowLimit uint
	command := &cobra.Command{
		Use:   "top [ADDRESS...]",
		Short: "Show live rates, latencies and the hottest inodes",
		Long:  "Show live rates, latencies and the hottest inodes. Each ADDRESS is the --metrics-listen address of a node.",
		RunE: func(command *cobra.Command, addresses []string) error {
			if interval <= 0 {
				return fmt.Errorf("--refresh is %s, expected a positive duration", interval)
			}
			targets, err := listTopTargets(directory, addresses)
			if err != nil {
				return err
			}
			return runTop(command, targets, interval, reportCount, int(rowLimit))
		},
	}
	addDirFlag(command, &directory)
	command.Flags().DurationVar(&interval, "refresh", 2*time.Second, "time between reports")
	command.Flags().UintVar(&reportCount, "reports", 0, "exit after this many reports; 0 for no limit")
	command.Flags().UintVar(&rowLimit, "rows", 10, "maximum number of rows in each table")
	return command
}

func listTopTargets(directory string, addresses []string) ([]top.Target, error) {
	var targets []top.Target
	for _, address := range addresses {
		targets = append(targets, top.Target{Name: address, Address: address})
	}
	if len(targets) == 0 && directory != "" {
		state, err := localcluster.ReadState(directory)
		if err != nil {
			return nil, err
		}
		for _, node := range state.Nodes {
			targets = append(targets, top.Target{Name: node.Name, Address: node.MetricsAddress})
		}
	}
	if len(targets) == 0 {
		return nil, errors.New("no node is given: pass the nodes' metrics addresses, or --dir for a local cluster")
	}
	return targets, nil
}

func runTop(command *cobra.Command, targets []top.Target, interval time.Duration, reportCount uint, rowLimit int) error {
	ctx := command.Context()
	previous := top.Scrape(ctx, targets, scrapeTimeout)
	if !slices.ContainsFunc(previous, func(sample top.Sample) bool { return sample.Err == nil }) {
		return fmt.Errorf("no node answers: %w", previous[0].Err)
	}
	for index := uint(0); reportCount == 0 || index < reportCount; index++ {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(interval):
		}
		current := top.Scrape(ctx, targets, scrapeTimeout)
		var screen bytes.Buffer
		if reportCount == 0 && term.IsTerminal(int(os.Stdout.Fd())) {
			screen.WriteString(clearScreenSequence)
		} else if index > 0 {
			screen.WriteString("\n")
		}
		if err := top.WriteReport(&screen, previous, current, rowLimit); err != nil {
			return err
		}
		if _, err := screen.WriteTo(command.OutOrStdout()); err != nil {
			return err
		}
		previous = current
	}
	return nil
}
