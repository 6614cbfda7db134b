// Package snapshot creates, reads and deletes the snapshots of a volume. It needs only the key store.
//
// A snapshot is a compressed copy of the records of all linked files at one revision, and a hold on the
// blocks that they refer to. Data is never overwritten, so that preserves the files. The package has no locks.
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

// catalog is the snapshot records of a volume at revision.
type catalog struct {
	client         *kv.Client
	revision       int64
	volume         meta.Volume
	volumeRevision int64
	// records are those that are complete or being created, oldest first.
	records []meta.Snapshot
	// counter is the pair of meta.ClassIncarnation.
	counter kv.Pair
}

func readCatalog(ctx context.Context, client *kv.Client) (*catalog, error) {
	state, err := client.ReadAlone(ctx, kv.Get(meta.ClassVolume.Key()), kv.Get(meta.ClassIncarnation.Key()),
		kv.List(meta.ClassSnapshot.Key()), kv.List(meta.ClassSnapshotCreator.Key()))
	if err != nil {
		return nil, err
	}
	c := &catalog{client: client, revision: state.Revision, volumeRevision: state.Results[0].GetFirst().ModRevision, counter: state.Results[1].GetFirst()}
	c.records, _ = meta.PartitionSnapshots(state.Results[2].Pairs, state.Results[3].Pairs)
	slices.SortFunc(c.records, func(x, y meta.Snapshot) int { return x.CreatedAt.Compare(y.CreatedAt) })
	c.volume, err = meta.DecodeVolume(state.Results[0].GetFirst())
	return c, err
}

func (c *catalog) findComplete(name string) (meta.Snapshot, error) {
	for _, record := range c.records {
		if record.Name == name && record.IsComplete {
			return record, nil
		}
	}
	return meta.Snapshot{}, fmt.Errorf("snapshot %q: %w", name, ErrNotFound)
}

// commit requires and rewrites the incarnation counter, as an offline command does. So it ends such a
// command, and conflicts if one has committed since the previous call.
func (c *catalog) commit(ctx context.Context, operation *kv.Operation) (int64, error) {
	key := meta.ClassIncarnation.Key()
	operation.RequireRevision(key, c.counter.ModRevision)
	operation.Put(key, c.counter.Value)
	revision, commitErr := c.client.Apply(ctx, operation)
	var err error
	if c.counter, err = c.client.ReadKey(ctx, key); err != nil {
		return 0, err
	}
	return revision, commitErr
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
	var id uint64
	err := kv.RetryConflicts(func() error {
		c, err := readCatalog(ctx, client)
		if err != nil {
			return err
		}
		record, err := c.findComplete(name)
		switch {
		case id != 0 && record.ID != id:
			return nil // An earlier attempt took effect.
		case err != nil:
			return err
		case c.volume.RestoringSnapshot == name:
			return c.volume.CheckRestoreComplete()
		}
		id, record.IsComplete = record.ID, false
		var operation kv.Operation
		operation.Put(meta.ClassSnapshot.Key(id), record.Encode())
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
		if err := Delete(ctx, client, record.Name); err != nil {
			return deletedNames, err
		}
		deletedNames = append(deletedNames, record.Name)
	}
	return deletedNames, err
}
