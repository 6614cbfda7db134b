package admin

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/migrate"
	"github.com/leasefs/leasefs/internal/volume"
)

const (
	// skippedIncarnations exceeds the number of joins between a backup and its restore.
	skippedIncarnations = 1 << 16
	// unstampedIncarnations exceeds the number of ids that a store can lose while it keeps the disk's generation.
	// Each node stamps the disk when it joins.
	unstampedIncarnations = 1 << 9
	// recoveryAttemptCount exceeds 2 for a node that wrote its slot late. No node joins after the stamp of the first attempt.
	recoveryAttemptCount = 4
)

// RecoverVolume prepares a volume whose store was restored from a backup. It fences the members
// that the backup or the disk records, and skips the incarnation ids that may have been issued since, so that no
// inode number or fence key is used twice. Afterwards no node of another copy of the store can write data.
func RecoverVolume(ctx context.Context, config membership.Config) error {
	return retryRecovery(func() error { return tryRecoverVolume(ctx, config) })
}

// retryRecovery repeats attempt to fence the nodes that have joined another copy of the store during it.
func retryRecovery(attempt func() error) (err error) {
	for range recoveryAttemptCount {
		if err = attempt(); !errors.Is(err, membership.ErrConcurrentJoin) {
			break
		}
		slog.Info("the recovery has to fence another node", "error", err)
	}
	return err
}

func tryRecoverVolume(ctx context.Context, config membership.Config) error {
	offline, err := startRecovery(ctx, config, "recover")
	if err != nil {
		return err
	}
	defer offline.Close(ctx)
	// Each member of the backup has a tombstone, also if an earlier command has fenced it, because only a mounted node removes one.
	tombstones := config.Client.Scan(ctx, meta.ClassTombstone.GetSpan())
	if offline.Volume.RecoveredIncarnations, err = meta.AddIncarnations(offline.Volume.RecoveredIncarnations, tombstones); err != nil {
		return err
	}
	return commitRecovery(ctx, config, offline)
}

// startRecovery fences all members, and locks the volume for command.
func startRecovery(ctx context.Context, config membership.Config, command string) (*records.Offline, error) {
	if err := membership.RestoreLostMembers(ctx, config); err != nil {
		return nil, err
	} else if err := membership.RestoreCorruptMembers(ctx, config.Client, config.Disk, func(string) bool { return true }); err != nil {
		return nil, err
	}
	members, err := membership.ListMembers(ctx, config.Client)
	if err != nil {
		return nil, err
	}
	for _, member := range members {
		if member.IsAlive {
			return nil, fmt.Errorf("node %q is alive; unmount all nodes first", member.NodeName)
		}
	}
	if err := membership.CheckNoUnrecordedNodes(ctx, config); err != nil {
		return nil, err
	}
	var fences errgroup.Group
	for _, member := range members {
		fences.Go(func() error { return membership.FenceMember(ctx, config, member.Member) })
	}
	if err := fences.Wait(); err != nil {
		return nil, err
	}
	return records.StartOffline(ctx, config.Client, command)
}

func commitRecovery(ctx context.Context, config membership.Config, offline *records.Offline) error {
	stamp, err := membership.ReadStamp(ctx, config.Disk, offline.Volume)
	if err != nil {
		return err
	}
	state, results, err := meta.ReadVolumeState(ctx, config.Client, kv.Get(meta.ClassGeneration.Key()))
	if err != nil {
		return err
	}
	generation, _ := meta.DecodeNumber(results[0].GetFirst().Value)
	skippedCount := uint64(unstampedIncarnations)
	if state.CheckRecovered() != nil || stamp.Generation > generation || offline.Volume.FormatVersion == 1 { // Version 1 has no stamps.
		skippedCount = skippedIncarnations
	}
	hasLostWrites, err := membership.MayHaveLostWrites(ctx, config, stamp)
	if err != nil {
		return err
	}
	offline.Volume.MayHaveReusedBlocks = offline.Volume.MayHaveReusedBlocks || hasLostWrites
	// The stamp covers the ids that were issued after an earlier recovery from the same backup.
	lastID := max(offline.LastIncarnation, stamp.LastIncarnation)
	if lastID >= meta.MaxIncarnation-skippedCount {
		return fmt.Errorf("the volume has used %d of its %d incarnation ids, but a recovery skips %d", lastID, meta.MaxIncarnation, skippedCount)
	}
	// The stamp would also stop the nodes of this store, so a commit first confirms that it has none.
	if err := offline.Commit(ctx, &kv.Operation{}); err != nil {
		return err
	}
	recovered := offline.Volume
	recovered.RecoveryID = rand.Text()
	nextGeneration, err := membership.SupersedeStoreCopies(ctx, config, recovered, generation, hasLostWrites)
	if err != nil {
		return err
	}
	if err := migrate.ConvertKeys(ctx, config.Client, offline.Volume, offline.Commit); err != nil {
		return err
	}
	if err := migrate.MarkOpenWriters(ctx, config.Client, offline.Commit); err != nil { // 0.6.0 has raised the version without this.
		return err
	}
	// No process joins again after a recovery, so none needs its pins. Retained areas stay.
	if err := membership.ReleasePins(ctx, config.Client, func(uint64) bool { return true }); err != nil {
		return err
	}
	offline.LastIncarnation = lastID + skippedCount
	// Older nodes would ignore RecoveryID and the generation.
	offline.Volume.RecoveryID, offline.Volume.FormatVersion = recovered.RecoveryID, meta.FormatVersion
	var operation kv.Operation
	operation.Put(meta.ClassGeneration.Key(), meta.EncodeNumber(nextGeneration))
	return offline.CommitVolume(ctx, &operation)
}

// CheckNotRestored fails if the volume on device needs RecoverVolume. It precedes each other change by a
// program that is no member, which could reuse inode numbers or hide the restore.
func CheckNotRestored(ctx context.Context, client *kv.Client, device *disk.Device) error {
	record, err := volume.Load(ctx, client, device)
	if err != nil {
		return err
	}
	if err := membership.CheckNotRestored(ctx, client, device, record); err != nil {
		return err
	}
	return membership.CheckCopiedStore(ctx, client)
}
