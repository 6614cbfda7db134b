package main

import (
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fsck"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/volume"
)

// runWithStore connects to the store that flags address.
func runWithStore(ctx context.Context, flags *volumeFlags, operation func(*kv.Client) error) error {
	target, err := flags.resolve()
	if err != nil {
		return err
	}
	return target.runWithStore(ctx, operation)
}

func (t volumeTarget) runWithStore(ctx context.Context, operation func(*kv.Client) error) error {
	client, err := kv.Connect(ctx, t.getStoreConfig())
	if err != nil {
		return err
	}
	defer client.Close()
	return operation(client)
}

// runWithDisk is runWithStore that also opens the disk.
func runWithDisk(ctx context.Context, flags *volumeFlags, operation func(*kv.Client, *disk.Device) error) error {
	target, err := flags.resolveWithDisk()
	if err != nil {
		return err
	}
	device, err := disk.Open(target.Disk)
	if err != nil {
		return err
	}
	return errors.Join(target.runWithStore(ctx, func(client *kv.Client) error { return operation(client, device) }), device.Close())
}

// runWithVolume is runWithDisk that checks that the disk and the store hold the same volume.
func runWithVolume(ctx context.Context, flags *volumeFlags, operation func(*kv.Client, *disk.Device) error) error {
	return runWithDisk(ctx, flags, func(client *kv.Client, device *disk.Device) error {
		if _, err := volume.Load(ctx, client, device); err != nil {
			return err
		}
		return operation(client, device)
	})
}

// printResult prints result as JSON, or else with printText.
func printResult[Result any](command *cobra.Command, isJSON bool, result Result, printText func(io.Writer, Result) error) error {
	if isJSON {
		return writeJSON(command.OutOrStdout(), result)
	}
	return printText(command.OutOrStdout(), result)
}

// phaseProgress shows the count and rate of the current phase if standard error is a terminal. It is
// safe for concurrent use.
type phaseProgress struct {
	mutex sync.Mutex
	phase string
	bar   *progressbar.ProgressBar
}

func (p *phaseProgress) add(phase string, count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if phase != p.phase {
		p.finish()
		unit := progressbar.OptionShowIts()
		if phase == fsck.DataPhase {
			unit = progressbar.OptionShowBytes(true)
		}
		p.phase, p.bar = phase, progressbar.NewOptions64(-1,
			progressbar.OptionSetWriter(os.Stderr), progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))),
			progressbar.OptionSetDescription(phase), unit, progressbar.OptionShowCount(), progressbar.OptionShowTotalBytes(false),
			progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionSetSpinnerChangeInterval(0), progressbar.OptionClearOnFinish())
	}
	_ = p.bar.Add(count) // A progress bar that cannot be drawn must not fail the command.
}

// finish must not run concurrently with add.
func (p *phaseProgress) finish() {
	if p.bar != nil {
		_ = p.bar.Finish()
	}
}
