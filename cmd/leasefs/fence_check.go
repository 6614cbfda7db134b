package main

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/volume"
)

func newFenceCheckCommand() *cobra.Command {
	var nodeName, victimToken string
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "check",
		Short: "Verify that a disk rejects the writes of a fenced node",
		Long: "Verify that a disk rejects the writes of a fenced node.\n\n" +
			"The check attaches, writes until it is fenced, and attaches again. It only rewrites block 0 with\n" +
			"its current content, so other hosts may have the volume mounted. The file fence is checked in one\n" +
			"step. For the other methods the command prints a token, which you pass to --victim on a second\n" +
			"host. If the fence agent controls power, that switches the first host off. With reservations,\n" +
			"a disk that holds a volume also needs --endpoints.",
		Args: cobra.NoArgs,
	}
	volumeSettings, fenceSettings := addVolumeFlags(command), addFenceFlags(command)
	flags := command.Flags()
	flags.StringVar(&nodeName, "node-name", "", "`name` by which the fence agent knows this host (default: the host name)")
	flags.StringVar(&victimToken, "victim", "", "fence the check on another host that printed this `token`")
	flags.DurationVar(&timeout, "wait", 10*time.Minute, "how long to wait for the fence")

	command.RunE = func(command *cobra.Command, _ []string) error {
		if volumeSettings.disk == "" {
			return errors.New("no disk is given: set --disk")
		}
		hostname, err := os.Hostname()
		if err != nil {
			return err
		}
		config, err := fenceSettings.buildConfig(cmp.Or(nodeName, hostname))
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeoutCause(command.Context(), timeout, fmt.Errorf("--wait %s has passed", timeout))
		defer cancel()
		return runWithFenceMethod(volumeSettings.disk, config, func(device *disk.Device, method fence.Method) error {
			if config.SelectMethod(device) == fence.MethodReservation {
				if err := checkInitiators(ctx, volumeSettings, device, method); err != nil {
					return fmt.Errorf("compare this host's initiator names with those of the volume's other hosts: %w", err)
				}
			}
			if victimToken != "" {
				return fenceCheckVictim(ctx, command.OutOrStdout(), method, victimToken)
			}
			return runFenceCheck(ctx, command.OutOrStdout(), method, config.SelectMethod(device), device)
		})
	}
	return command
}

// checkInitiators refuses a clone of one of the volume's hosts, whose disk access a registration would restore.
func checkInitiators(ctx context.Context, volumeSettings *volumeFlags, device *disk.Device, method fence.Method) error {
	if _, err := device.ReadSuperblock(); errors.Is(err, disk.ErrNoSuperblock) {
		return nil
	}
	return runWithStore(ctx, volumeSettings, func(client *kv.Client) error {
		if _, err := volume.Load(ctx, client, device); err != nil {
			return err
		}
		return membership.CheckInitiators(ctx, membership.Config{Client: client, Fence: method})
	})
}

func runFenceCheck(ctx context.Context, output io.Writer, method fence.Method, methodName string, device *disk.Device) error {
	err := fence.CheckEnforcement(ctx, method, device, func(victim fence.Identity) error {
		fmt.Fprintf(output, "Writing as %s.\n", victim)
		if methodName == fence.MethodFile {
			return method.Fence(ctx, victim)
		}
		fmt.Fprintf(output, "On a second host that has no mount of this disk, run this command with the added option\n  --victim %s\n",
			base64.RawURLEncoding.EncodeToString(victim))
		return nil
	})
	if err == nil {
		fmt.Fprintf(output, "The %s fence works: writes were rejected, and accepted again after a new attach.\n", methodName)
	}
	return err
}

func fenceCheckVictim(ctx context.Context, output io.Writer, method fence.Method, token string) error {
	victim, err := base64.RawURLEncoding.DecodeString(token)
	if err != nil {
		return fmt.Errorf("--victim is not a token from 'leasefs fence check': %w", err)
	}
	if err := method.CheckPeer(victim); err != nil {
		return err
	}
	if err := method.Fence(ctx, victim); err != nil {
		return err
	}
	fmt.Fprintf(output, "Fenced %s. The check on that host prints the result.\n", fence.Identity(victim))
	return nil
}
