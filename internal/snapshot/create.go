package snapshot

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/alloc"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// maxSnapshotCount bounds the holds that a merge reads for each area.
	maxSnapshotCount = 64
	creatorLeaseTTL  = 5 * time.Second
	cleanupTimeout   = 10 * time.Second
)

var (
	namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._:+@-]{0,127}$`)
	errAborted  = errors.New("the creation lost its lease, or an offline command changed the volume; run the command again")
)

// Image has the keys of a volume at one revision.
type Image interface {
	Source
	io.Closer
}

// DownloadFunc returns an Image from after its call. It should call reportStart as soon as the image's revision
// is fixed, because no freed block is reused until then.
type DownloadFunc func(reportStart func() error) (Image, error)

// creator is the state of one Create.
//
// Its meta.ClassSnapshotCreator key precedes the image, and makes merges protect the image's blocks until the
// holds are stored. Every write requires that key, which never reappears, so nothing is written once a sweep
// may have begun.
type creator struct {
	*catalog
	record meta.Snapshot
	key    string
	lease  int64
}

// Create takes a snapshot that has every change that was published before the call.
func Create(ctx context.Context, client *kv.Client, name string, downloadImage DownloadFunc) (meta.Snapshot, error) {
	if !namePattern.MatchString(name) {
		return meta.Snapshot{}, fmt.Errorf("snapshot name %q does not match %s", name, namePattern)
	} else if err := sweepSnapshots(ctx, client); err != nil {
		return meta.Snapshot{}, err
	}
	lease, err := client.GrantLease(ctx, creatorLeaseTTL)
	if err != nil {
		return meta.Snapshot{}, err
	}
	renewalContext, stopRenewal := context.WithCancel(ctx)
	defer stopRenewal()
	go wait.Repeat(renewalContext, creatorLeaseTTL/10, func() { _ = client.RenewLease(renewalContext, lease) }) // The next commit detects an expiry.

	id := 1 + rand.Uint64N(math.MaxInt64)
	c := &creator{record: meta.Snapshot{ID: id, Name: name, CreatedAt: time.Now().UTC()}, key: meta.ClassSnapshotCreator.Key(id), lease: lease}
	if err = kv.RetryConflicts(func() error { return c.register(ctx, client) }); err == nil {
		err = c.copyVolume(ctx, downloadImage)
	}
	if err != nil {
		cleanupContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
		defer cancel()
		_ = errors.Join(client.RevokeLease(cleanupContext, lease), sweepSnapshots(cleanupContext, client)) // After a failure, a node sweeps.
		return meta.Snapshot{}, fmt.Errorf("create snapshot %q: %w", name, err)
	}
	return c.record, nil
}

func (c *creator) register(ctx context.Context, client *kv.Client) (err error) {
	if c.catalog, err = readCatalog(ctx, client); err != nil {
		return err
	}
	for _, other := range c.records {
		if other.ID == c.record.ID {
			return nil // An earlier attempt took effect.
		} else if other.Name == c.record.Name {
			return errors.New("a snapshot of that name already exists")
		}
	}
	if len(c.records) >= maxSnapshotCount {
		return fmt.Errorf("the volume has the maximum of %d snapshots", maxSnapshotCount)
	} else if err := c.state.CheckRecovered(); err != nil {
		return err
	} else if c.volume.FormatVersion < meta.FormatVersion {
		return fmt.Errorf("the volume has format version %d; mount it with this release first", c.volume.FormatVersion)
	}
	// The times order the records, so they increase whatever the clocks.
	if last := len(c.records) - 1; last >= 0 && !c.record.CreatedAt.After(c.records[last].CreatedAt) {
		c.record.CreatedAt = c.records[last].CreatedAt.Add(time.Nanosecond)
	}
	var operation kv.Operation
	operation.Put(meta.ClassSnapshot.Key(c.record.ID), c.record.Encode())
	operation.PutWithLease(c.key, nil, c.lease)
	_, err = c.commit(ctx, &operation)
	return err
}

// commitAsCreator returns errAborted if the creator's key is gone.
func (c *creator) commitAsCreator(ctx context.Context, operation *kv.Operation) (int64, error) {
	operation.RequirePresent(c.key)
	revision, commitErr := c.commit(ctx, operation)
	if commitErr != nil {
		if pair, err := c.client.ReadKey(ctx, c.key); err == nil && !pair.Exists() {
			return 0, errAborted
		}
	}
	return revision, commitErr
}

// commitWrites takes an idempotent operation without conditions.
func (c *creator) commitWrites(ctx context.Context, operation *kv.Operation) error {
	return kv.RetryConflicts(func() error {
		_, err := c.commitAsCreator(ctx, operation.Clone())
		return err
	})
}

func (c *creator) copyVolume(ctx context.Context, downloadImage DownloadFunc) error {
	hook.Pause(hook.BeforeSnapshotCopy)
	// Without a peer, nothing confirms the silence of a dead member or ends its long lease, so the image has it as alive.
	earlierMembers, err := membership.ListMembers(ctx, c.client)
	if err != nil {
		return err
	}
	image, err := downloadImage(func() error { return c.setStage(ctx, meta.CreatorHasImage) })
	if err != nil {
		return err
	}
	defer image.Close()
	hook.Pause(hook.AfterSnapshotCopy)
	if pair, err := ReadKey(ctx, image, c.key); err != nil {
		return err
	} else if !pair.Exists() {
		return errAborted // An etcd member that has lost its leadership can also send an old image.
	}
	members := image.Scan(ctx, meta.ClassMember.GetSpan())
	if c.record.RecoveredIncarnations, err = meta.AddIncarnations(c.volume.RecoveredIncarnations, members); err != nil {
		return err
	} else if c.record.LiveIncarnations, err = meta.AddIncarnations(nil, image.Scan(ctx, meta.ClassAlive.GetSpan())); err != nil {
		return err
	}
	for _, member := range earlierMembers {
		if !member.IsAlive {
			c.removeLiveIncarnation(member.Incarnation)
		}
	}
	for pair, err := range image.Scan(ctx, meta.ClassSilence.GetSpan()) {
		if err != nil {
			return err
		} else if meta.IsSilenceConfirmed(pair) {
			c.removeLiveIncarnation(meta.GetKeyNumber(pair.Key, 0))
		}
	}
	references, err := c.storeSegments(ctx, image)
	if err != nil {
		return err
	} else if err := c.storeHolds(ctx, references.Bitmaps); err != nil {
		return err
	}
	c.record.InodeCount, c.record.PartialChunkBlocks = references.inodeCount, references.partialChunks.finishCount()
	hook.Pause(hook.BeforeSnapshotCompletion)
	return c.markComplete(ctx)
}

func (c *creator) removeLiveIncarnation(incarnation uint64) {
	c.record.LiveIncarnations = slices.DeleteFunc(c.record.LiveIncarnations, func(id uint64) bool { return id == incarnation })
}

func (c *creator) storeHolds(ctx context.Context, bitmaps map[uint64]meta.Bitmap) error {
	commit := func(operation *kv.Operation) (int64, error) { return c.commitAsCreator(ctx, operation) }
	editor := alloc.HoldEditor{Client: c.client, Volume: c.volume, Commit: commit}
	if err := editor.SetHolds(ctx, c.record.ID, bitmaps); err != nil {
		return err
	} else if err := c.setStage(ctx, meta.CreatorHasHolds); err != nil {
		return err
	}
	for _, bitmap := range bitmaps {
		c.record.ReferencedBytes += bitmap.CountUsed() * disk.BlockSize
	}
	return editor.RemoveHolds(ctx, c.record.ID, bitmaps)
}

func (c *creator) setStage(ctx context.Context, stage meta.CreatorStage) error {
	var operation kv.Operation
	operation.PutWithLease(c.key, meta.EncodeNumber(uint64(stage)), c.lease)
	return c.commitWrites(ctx, &operation)
}

func (c *creator) markComplete(ctx context.Context) error {
	c.record.IsComplete = true
	var operation kv.Operation
	operation.Put(meta.ClassSnapshot.Key(c.record.ID), c.record.Encode())
	operation.Delete(c.key)
	err := c.commitWrites(ctx, &operation)
	if errors.Is(err, errAborted) && checkComplete(ctx, c.client, c.record) == nil {
		return nil // An attempt whose reply was lost took effect.
	}
	return err
}
