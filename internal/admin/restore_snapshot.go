package admin

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/internal/chunkio"
	"github.com/leasefs/leasefs/internal/fsck"
	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/migrate"
	"github.com/leasefs/leasefs/internal/snapshot"
)

const (
	restoreConcurrency = 16
	pairsPerBatch      = 2048
	bytesPerBatch      = 4 << 20
)

// transientClasses refer to inodes, but are in no snapshot.
var transientClasses = []meta.Class{
	meta.ClassAppendGate, meta.ClassOrphanLog, meta.ClassSequence,
	meta.ClassUsageState, meta.ClassUsageLog, meta.ClassAccountUsage,
}

// restorer is the state of one RestoreSnapshot.
//
// The volume record names the snapshot from the first deletion to the end, which stops every join. Each phase
// rewrites the record and its concurrent writes require that revision, so a delayed one has no effect.
type restorer struct {
	client   *kv.Client
	offline  *records.Offline
	progress func(phase string, count int)
}

// RestoreSnapshot replaces all files of a volume that has no live member by those of a snapshot, and returns
// a check of the result. It includes RecoverVolume, and keeps all snapshots. It can be interrupted and run again.
func RestoreSnapshot(ctx context.Context, config membership.Config, device chunkio.Disk, name string, options fsck.Options) (report fsck.Report, err error) {
	err = retryRecovery(func() (err error) {
		report, err = tryRestoreSnapshot(ctx, config, device, name, options)
		return err
	})
	return report, err
}

func tryRestoreSnapshot(ctx context.Context, config membership.Config, device chunkio.Disk, name string, options fsck.Options) (fsck.Report, error) {
	reader, err := snapshot.Open(ctx, config.Client, name)
	if err != nil {
		return fsck.Report{}, err
	}
	offline, err := startRecovery(ctx, config, "snapshot restore")
	if err != nil {
		return fsck.Report{}, err
	}
	defer offline.Close(ctx)
	if err := verifySnapshot(ctx, config.Client, reader); err != nil {
		return fsck.Report{}, err
	}
	r := &restorer{client: config.Client, offline: offline, progress: options.Progress}
	if err := r.prepareVolume(ctx, config, reader); err != nil {
		return fsck.Report{}, err
	} else if err := r.deleteFiles(ctx); err != nil {
		return fsck.Report{}, fmt.Errorf("delete the current files: %w", err)
	} else if err := r.copyFiles(ctx, reader); err != nil {
		return fsck.Report{}, fmt.Errorf("copy the files of the snapshot: %w", err)
	} else if err := migrate.MarkOpenWriters(ctx, r.client, offline.Commit); err != nil {
		return fsck.Report{}, err
	}
	hook.Pause(hook.AfterRestoreCopy)
	// The repair can fail, as on a full volume, so it follows the completion.
	return fsck.Rebuild(ctx, r.client, device, offline, options, func() error {
		hook.Pause(hook.BeforeRestoreCompletion)
		offline.Volume.RestoringSnapshot = ""
		return r.writeVolume(ctx)
	})
}

// verifySnapshot decodes every record that the copy and the space records depend on.
func verifySnapshot(ctx context.Context, client *kv.Client, reader *snapshot.Reader) error {
	volume, _, err := meta.ReadVolume(ctx, client)
	if err != nil {
		return err
	} else if err := reader.VerifySegments(ctx); err != nil {
		return err
	}
	_, err = snapshot.FindReferences(ctx, reader, volume)
	return err
}

func (r *restorer) prepareVolume(ctx context.Context, config membership.Config, reader *snapshot.Reader) error {
	// A later deletion fails the next offline commit, or is refused.
	if err := reader.CheckExists(ctx); err != nil {
		return err
	}
	r.offline.Volume.RestoringSnapshot, r.offline.Volume.RecoveredIncarnations = reader.Record.Name, reader.Record.RecoveredIncarnations
	return commitRecovery(ctx, config, r.offline)
}

func (r *restorer) writeVolume(ctx context.Context) error {
	return r.offline.CommitVolume(ctx, &kv.Operation{})
}

func (r *restorer) deleteFiles(ctx context.Context) error {
	for _, class := range slices.Concat(meta.FileClasses, transientClasses) {
		err := deleteKeys(ctx, r.client, class.GetSpan(), r.offline.GetVolumeRevision(), func(keyCount int) {
			r.progress("delete: keys", keyCount)
			hook.Pause(hook.AfterRestoreDeletion)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *restorer) copyFiles(ctx context.Context, reader *snapshot.Reader) error {
	if err := r.writeVolume(ctx); err != nil {
		return err
	}
	return copyRecords(ctx, func(span kv.Span, visit func([]kv.Pair) error) error {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(restoreConcurrency)
		group.Go(func() error {
			var batch []kv.Pair
			byteCount := 0
			for pair, err := range reader.Scan(ctx, span) {
				if err != nil {
					return err
				} else if batch, byteCount = append(batch, pair), byteCount+len(pair.Value); len(batch) == pairsPerBatch || byteCount >= bytesPerBatch {
					fullBatch := batch
					group.Go(func() error { return visit(fullBatch) })
					batch, byteCount = nil, 0
				}
			}
			return visit(batch)
		})
		return group.Wait()
	}, r.client, r.offline.GetVolumeRevision(), r.progress)
}
