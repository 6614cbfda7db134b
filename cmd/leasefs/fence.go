package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/volume"
	"github.com/leasefs/leasefs/internal/wait"
)

func init() { registerCommand(newFenceCommand) }

func newFenceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fence NODE",
		Short: "Cut a node off from the disk and release its locks",
		Long: "Cut a node off from the disk and release its locks.\n\n" +
			"Nodes fence a failed member by themselves. Use this command for a node that is alive but stuck, or\n" +
			"when a fence keeps failing. The node loses its unpublished writes, and rejoins if it is running.",
		Args: cobra.ExactArgs(1),
	}
	volumeSettings, fenceSettings := addVolumeFlags(command), addFenceFlags(command)
	force := command.Flags().Bool("force", false,
		"record the fence without applying it; corrupts the volume unless the node is powered off or detached from the disk")

	command.RunE = func(command *cobra.Command, arguments []string) error {
		ctx := command.Context()
		resolve := volumeSettings.resolveWithDisk
		if *force {
			resolve = volumeSettings.resolve
		}
		target, err := resolve()
		if err != nil {
			return err
		}
		// This process is not a node, so it has no node name.
		fenceConfig, err := fenceSettings.buildConfig("")
		if err != nil {
			return err
		}
		return runWithStore(ctx, volumeSettings, func(client *kv.Client) error {
			config := membership.Config{Client: client, Fence: manualFence{}, Now: wait.GetBootTime}
			if *force {
				return fenceNode(ctx, command.OutOrStdout(), config, arguments[0], true)
			}
			return runWithFenceMethod(target.Disk, fenceConfig, func(device *disk.Device, method fence.Method) error {
				if _, err := volume.Load(ctx, client, device); err != nil {
					return err
				}
				// A member of the old replicas can have the fence identity of a running node. An unreadable disk must not prevent a fence.
				if err := membership.CheckNotSuperseded(ctx, client, device); errors.Is(err, meta.ErrStoreRestored) {
					return err
				} else if err := membership.RestoreCorruptMembers(ctx, client, device, func(name string) bool { return name == arguments[0] }); err != nil {
					return err
				}
				config.Fence = method
				return fenceNode(ctx, command.OutOrStdout(), config, arguments[0], false)
			})
		})
	}
	command.AddCommand(newFenceCheckCommand(), newFenceReleaseCommand(), newNBDServerCommand(), newNBDAgentCommand())
	return command
}

// manualFence stands for a fence that the operator has already applied. It supports only CheckPeer and Fence.
type manualFence struct{ fence.Method }

func (manualFence) CheckPeer(fence.Identity) error { return nil }

func (manualFence) Fence(context.Context, fence.Identity) error { return nil }

// fenceNode fences every current incarnation of the node named nodeName.
func fenceNode(ctx context.Context, output io.Writer, config membership.Config, nodeName string, isPoweredOff bool) error {
	members, err := membership.ListMembers(ctx, config.Client)
	if err != nil {
		return err
	}
	var nodeNames []string
	for _, member := range members {
		nodeNames = append(nodeNames, member.NodeName)
		if member.NodeName != nodeName {
			continue
		}
		if fenceErr := membership.FenceMember(ctx, config, member.Member); fenceErr != nil {
			// A mounted node may have succeeded instead, such as one that holds this host's registration.
			record, err := config.Client.ReadKey(ctx, meta.ClassMember.Key(member.Incarnation))
			if err != nil || record.Exists() {
				return errors.Join(fenceErr, err)
			}
		}
		fmt.Fprintf(output, "Fenced node %q, incarnation %d.\n", nodeName, member.Incarnation)
	}
	if isPoweredOff {
		if hasRetained, err := releaseRetainers(ctx, output, config.Client, nodeName); err != nil {
			return err
		} else if hasRetained {
			nodeNames = append(nodeNames, nodeName)
		}
		if hasReleased, err := membership.ReleaseInitiators(ctx, config.Client, nodeName); err != nil {
			return err
		} else if hasReleased {
			fmt.Fprintf(output, "Another host may now use the initiator names of node %q.\n", nodeName)
			return nil
		}
	}
	if !slices.Contains(nodeNames, nodeName) {
		return fmt.Errorf("node %q is not a member of the volume; the members are %q", nodeName, nodeNames)
	}
	return nil
}

// runWithFenceMethod opens the disk at diskPath, which may be blank, and its fence method.
func runWithFenceMethod(diskPath string, config fence.Config, operation func(*disk.Device, fence.Method) error) error {
	device, err := disk.Open(diskPath)
	if err != nil {
		return err
	}
	defer device.Close()
	superblock, err := device.ReadSuperblock()
	if err != nil && !errors.Is(err, disk.ErrNoSuperblock) {
		return err
	}
	method, err := fence.New(config, device, superblock.UUID)
	if err != nil {
		return err
	}
	return errors.Join(operation(device, method), method.Close())
}
