package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

// GenerationInterval is the time between two advances of the generation by the oldest member.
const GenerationInterval = time.Second

// maxUnreadableStampCount tells damaged slots from a failing disk.
const maxUnreadableStampCount = 4

// ErrStoreRestored is meta.ErrStoreRestored.
var ErrStoreRestored = meta.ErrStoreRestored

// ErrDiskReformatted reports a disk that was formatted through another store.
var ErrDiskReformatted = errors.New("the disk was formatted again")

// DiskReader reads whole blocks of the volume's disk.
type DiskReader interface {
	ReadAt(buffer []byte, offset int64) error
}

// ReadStamp returns the newest generation stamp on the disk.
func ReadStamp(ctx context.Context, device DiskReader, volume meta.Volume) (meta.GenerationStamp, error) {
	slots, err := readBlocks(ctx, device, meta.StampOffset, meta.StampLength)
	if err != nil && ctx.Err() == nil {
		slots, err = readStampsSeparately(ctx, device)
	}
	if err != nil {
		return meta.GenerationStamp{}, err
	}
	return volume.DecodeStamps(slots), nil
}

// readStampsSeparately omits the unreadable slots, as DecodeStamps omits damaged ones. The rotation rewrites them.
func readStampsSeparately(ctx context.Context, device DiskReader) (slots []byte, _ error) {
	failureCount := 0
	for offset := int64(meta.StampOffset); offset < meta.StampOffset+meta.StampLength; offset += disk.BlockSize {
		if slot, err := readBlocks(ctx, device, offset, disk.BlockSize); err == nil {
			slots = append(slots, slot...)
		} else if failureCount++; failureCount > maxUnreadableStampCount || ctx.Err() != nil {
			return nil, err
		}
	}
	return slots, nil
}

// readRecoveryID returns the meta.Volume.RecoveryID of the store that the disk belongs to, if the disk records one.
func readRecoveryID(ctx context.Context, device DiskReader, volume meta.Volume) (recoveryID string, exists bool, err error) {
	block, err := readBlocks(ctx, device, meta.RecoveryBlockOffset, disk.BlockSize)
	if err != nil {
		return "", false, err
	}
	recoveryID, exists = volume.DecodeRecoveryBlock(block)
	return recoveryID, exists, nil
}

// readBlocks returns at the end of ctx even if the disk hangs.
func readBlocks(ctx context.Context, device DiskReader, offset int64, length int) ([]byte, error) {
	blocks, done := disk.AllocateAligned(length), make(chan error, 1)
	go func() { done <- device.ReadAt(blocks, offset) }()
	select {
	case <-ctx.Done():
		return nil, fmt.Errorf("wait for the disk: %w", ctx.Err())
	case err := <-done:
		return blocks, err
	}
}

// checkNotReformatted returns ErrDiskReformatted if the disk has the superblock of another volume.
func checkNotReformatted(ctx context.Context, device DiskReader, volume meta.Volume) error {
	block, err := readBlocks(ctx, device, 0, disk.BlockSize)
	if err != nil {
		return err
	} else if id, exists := disk.FindVolumeUUID(block); exists && id != volume.UUID {
		return fmt.Errorf("%w: it has volume %s instead of %s", ErrDiskReformatted, id, volume.UUID)
	}
	return nil
}

// CheckNotRestored returns ErrStoreRestored if the volume needs the recover command. It also fails
// during the restore of a snapshot.
func CheckNotRestored(ctx context.Context, client *kv.Client, device DiskReader, volume meta.Volume) error {
	_, _, err := readGeneration(ctx, client, device, volume)
	return err
}

// readGeneration returns the store's counters and the revision of the generation key, or ErrStoreRestored.
//
// A member writes a stamp only after its generation has committed, and it is read here before the store. So a newer
// stamp proves that the store has lost commits, or that SupersedeStoreCopies has run. Only a caller that has passed
// this check advances the generation, so unlike the store's revision it cannot catch up.
func readGeneration(ctx context.Context, client *kv.Client, device DiskReader, volume meta.Volume) (stored meta.GenerationStamp, revision int64, err error) {
	if err := checkNotReformatted(ctx, device, volume); err != nil {
		return stored, 0, err
	}
	stamp, err := ReadStamp(ctx, device, volume)
	if err != nil {
		return stored, 0, err
	}
	recoveryID, hasRecoveryID, err := readRecoveryID(ctx, device, volume)
	if err != nil {
		return stored, 0, err
	}
	state, results, err := meta.ReadVolumeState(ctx, client, kv.Get(meta.ClassGeneration.Key()))
	if err != nil {
		return stored, 0, err
	}
	// A counter that does not decode counts as 0. The recover command rewrites both counters.
	generation := results[0].GetFirst()
	stored.Generation, _ = meta.DecodeNumber(generation.Value)
	stored.LastIncarnation, _ = meta.DecodeCounter(state.Counter.Value)
	if err = cmp.Or(state.Volume.CheckComplete(), state.CheckRecovered()); err == nil && stamp.Generation > stored.Generation {
		err = fmt.Errorf("%w: it has generation %d, but the disk has %d; %s", ErrStoreRestored, stored.Generation, stamp.Generation, meta.RecoveryAdvice)
	} else if err == nil && hasRecoveryID && recoveryID != state.Volume.RecoveryID {
		err = fmt.Errorf("%w: it has recovery ID %q, but the disk has %q; %s", ErrStoreRestored, state.Volume.RecoveryID, recoveryID, meta.RecoveryAdvice)
	}
	return stored, generation.ModRevision, err
}

// AdvanceGeneration makes the disk prove that every earlier copy of the store is outdated. It ends the
// incarnation if the store is such a copy.
func (i *Incarnation) AdvanceGeneration(ctx context.Context) error {
	if err := i.advancing.Lock(ctx); err != nil {
		return err
	}
	defer i.advancing.Unlock()
	stamp, revision, err := i.checkGeneration(ctx)
	if err != nil {
		return err
	}
	stamp.Generation++
	var operation kv.Operation
	operation.RequireRevision(meta.ClassGeneration.Key(), revision)
	operation.Put(meta.ClassGeneration.Key(), meta.EncodeNumber(stamp.Generation))
	// After a conflict another member has committed this generation, but it may not write the stamp.
	if _, err := i.Committer.Commit(&operation); ignoreConflict(err) != nil {
		return err
	}
	if err := i.Writer.Write(stamp.GetOffset(), [][]byte{i.volume.EncodeStamp(stamp)}); err != nil {
		return fmt.Errorf("write generation %d to the disk: %w", stamp.Generation, err)
	}
	if i.hasSlot.Load() {
		return nil
	} else if err := i.writeSlot(stamp.Generation); err != nil {
		return err
	}
	// A recovery writes its stamp and then reads the slots. So it finds this slot, or this check finds its stamp.
	_, _, err = i.checkGeneration(ctx)
	i.hasSlot.Store(err == nil)
	return err
}

// checkGeneration is readGeneration that ends the incarnation if the disk no longer belongs to its store.
func (i *Incarnation) checkGeneration(ctx context.Context) (stored meta.GenerationStamp, revision int64, err error) {
	stored, revision, err = readGeneration(ctx, i.Client, i.Disk, i.volume)
	if errors.Is(err, ErrStoreRestored) || errors.Is(err, ErrDiskReformatted) {
		slog.Error("leaving the volume", "incarnation", i.ID, "error", err)
		i.end()
	}
	return stored, revision, err
}

// WriteData is Writer.Write for data blocks. It first writes a deferred slot, without which a recovery could not fence the incarnation.
func (i *Incarnation) WriteData(offset int64, segments [][]byte) error {
	if i.isSlotDeferred.Load() && !i.hasSlot.Load() {
		if err := i.AdvanceGeneration(i.Lifetime); i.Lifetime.Err() != nil {
			return fmt.Errorf("%w: incarnation %d has ended", fence.ErrFenced, i.ID)
		} else if err != nil {
			return err
		}
	}
	return i.writeTracked(offset, segments)
}

// TryAdvanceGeneration is AdvanceGeneration after a join, which a disk that refuses writes must not prevent.
// After a failure it retries in the background.
func (i *Incarnation) TryAdvanceGeneration(ctx context.Context) {
	if i.advanceWithTimeout(ctx) {
		return
	}
	i.isSlotDeferred.Store(true)
	go func() {
		for wait.Sleep(i.Lifetime, GenerationInterval) == nil && !i.hasSlot.Load() {
			_ = i.AdvanceGeneration(i.Lifetime) // The first failure was logged.
		}
	}()
}

// TryRecordLeave advances the generation and records the leave on the disk, unless that refuses writes.
// The incarnation must write no more data.
func (i *Incarnation) TryRecordLeave(ctx context.Context) {
	if !i.advanceWithTimeout(ctx) {
		return
	} else if err := i.writeSlot(0); err != nil {
		slog.Warn("cannot record the leave", "error", err)
	}
}

func (i *Incarnation) advanceWithTimeout(ctx context.Context) (hasAdvanced bool) {
	ctx, cancel := context.WithTimeout(ctx, ValidityWindow)
	defer cancel()
	defer context.AfterFunc(i.Lifetime, cancel)()
	err := i.AdvanceGeneration(ctx)
	if err != nil && i.Lifetime.Err() == nil {
		slog.Warn("cannot advance the generation", "error", err)
	}
	return err == nil
}
