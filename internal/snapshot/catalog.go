package snapshot

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// ErrNotFound reports a name that no complete snapshot has.
var ErrNotFound = errors.New("no such snapshot (see 'leasefs snapshot list')")

// catalog is the snapshot records of a volume at one revision.
type catalog struct {
	client *kv.Client
	volume meta.Volume
	// records are those that are complete or being created, oldest first.
	records []meta.Snapshot
	state   *meta.VolumeState
	// counterRevision is that of meta.ClassIncarnation, which each change of records rewrites.
	counterRevision int64
}

func readCatalog(ctx context.Context, client *kv.Client) (*catalog, error) {
	state, results, err := meta.ReadVolumeState(ctx, client, kv.List(meta.ClassSnapshot.Key()), kv.List(meta.ClassSnapshotCreator.Key()))
	if err != nil {
		return nil, err
	}
	c := &catalog{client: client, volume: state.Volume, state: state, counterRevision: state.Counter.ModRevision}
	c.records, _ = meta.PartitionSnapshots(results[0].Pairs, results[1].Pairs)
	slices.SortFunc(c.records, func(x, y meta.Snapshot) int { return x.CreatedAt.Compare(y.CreatedAt) })
	return c, nil
}

func (c *catalog) findComplete(name string) (meta.Snapshot, error) {
	for _, record := range c.records {
		if record.Name == name && record.IsComplete {
			return record, nil
		}
	}
	return meta.Snapshot{}, fmt.Errorf("snapshot %q: %w", name, ErrNotFound)
}

// commit conflicts if another command has committed since the previous call. It fails unless the volume is writable.
func (c *catalog) commit(ctx context.Context, operation *kv.Operation) (int64, error) {
	if err := c.state.WaitUntilWritable(ctx); err != nil {
		return 0, err
	} else if c.state.Counter.ModRevision != c.counterRevision {
		c.counterRevision = c.state.Counter.ModRevision
		return 0, kv.ErrConflict
	}
	revision, err := c.state.Commit(ctx, operation)
	c.counterRevision = c.state.Counter.ModRevision
	return revision, err
}

// List returns the snapshots that are complete or being created, oldest first.
func List(ctx context.Context, client *kv.Client) ([]meta.Snapshot, error) {
	c, err := readCatalog(ctx, client)
	if err != nil {
		return nil, err
	}
	return append([]meta.Snapshot{}, c.records...), nil
}

// Delete removes a snapshot and returns its space. After an interruption, a node completes the removal.
func Delete(ctx context.Context, client *kv.Client, name string) error {
	record, err := findRecord(ctx, client, name)
	if err != nil {
		return err
	}
	return deleteRecord(ctx, client, record)
}

// deleteRecord succeeds if the snapshot with the id of record is already deleted.
func deleteRecord(ctx context.Context, client *kv.Client, record meta.Snapshot) error {
	record.IsComplete = false
	err := kv.RetryConflicts(func() error {
		c, err := readCatalog(ctx, client)
		if err != nil || !slices.ContainsFunc(c.records, func(other meta.Snapshot) bool { return other.ID == record.ID }) {
			return err
		}
		var operation kv.Operation
		operation.Put(meta.ClassSnapshot.Key(record.ID), record.Encode())
		_, err = c.commit(ctx, &operation)
		return err
	})
	if err != nil {
		return err
	}
	hook.Pause(hook.AfterSnapshotDeletion)
	return sweepSnapshots(ctx, client)
}

func sweepSnapshots(ctx context.Context, client *kv.Client) error {
	c, err := readCatalog(ctx, client)
	if err != nil {
		return err
	}
	commit := func(operation *kv.Operation) (int64, error) { return c.commit(ctx, operation) }
	return alloc.HoldEditor{Client: client, Volume: c.volume, Commit: commit}.SweepSnapshots(ctx)
}

// Prune deletes all but the newest keptCount complete snapshots whose names start with prefix, and returns their names.
func Prune(ctx context.Context, client *kv.Client, prefix string, keptCount int) (deletedNames []string, err error) {
	records, err := List(ctx, client)
	records = slices.DeleteFunc(records, func(record meta.Snapshot) bool { return !record.IsComplete || !strings.HasPrefix(record.Name, prefix) })
	for _, record := range records[:max(len(records)-keptCount, 0)] {
		if err := deleteRecord(ctx, client, record); err != nil {
			return deletedNames, err
		}
		deletedNames = append(deletedNames, record.Name)
	}
	return deletedNames, err
}
