package volume

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// checkDiskLayout fails if volume was written with other stripes than device has. The superblock cannot show this,
// because it has offset 0 in every layout.
func checkDiskLayout(ctx context.Context, client *kv.Client, device *disk.Device, volume meta.Volume) error {
	if device.CountStripes() > 1 && !device.LacksStripeLabels() {
		return nil // Device.ReadSuperblock has compared the labels.
	}
	// An unreadable label or stamp counts as missing, so the file data decides.
	isStripe, _ := device.IsLabeledStripe(volume.UUID)
	isSingleDisk := device.CountStripes() == 1 && !isStripe
	if slots := disk.AllocateAligned(meta.StampLength); isSingleDisk && device.ReadAt(slots, meta.StampOffset) == nil && volume.DecodeStamps(slots).Generation > 0 {
		return nil // No stripe has the stamps at this offset.
	}
	snapshot, err := client.Read(ctx, kv.Get(meta.ClassGeneration.Key()), kv.Get(meta.ClassStripeLayout.Key()))
	if err != nil {
		return err
	} else if isSingleDisk && !snapshot.Results[0].GetFirst().Exists() {
		return nil // Only format 1 has data without a generation, and it has no stripes.
	}
	stored, _ := meta.DecodeStripeLayout(snapshot.Results[1].GetFirst()) // A record that does not decode is derived again.
	if stored.StripeCount != 0 && stored.StripeCount != int(device.CountStripes()) {
		return fmt.Errorf("disk %q does not have the stripes that the volume was written to: it has %d, expected %d", device.Path(), device.CountStripes(), stored.StripeCount)
	}
	verifier := newStripeVerifier(client, device)
	if stored.StripeCount != 0 {
		if err := verifier.verifyOrder(ctx, stored); err != nil || len(verifier.listFailedStripes()) == 0 {
			return err
		}
	}
	if err := verifier.verifyCountAndOrder(ctx); err != nil {
		return fmt.Errorf("verify the stripes of disk %q, which 'leasefs migrate --stripes' does without a timeout: %w", device.Path(), err)
	} else if isStripe && !verifier.hasProof() { // A proof overrides a label that was added by mistake to a volume without stripes.
		return fmt.Errorf("disk %q holds only stripe 0 of the volume: list all its NBD servers in --disk", device.Path())
	} else if err := verifier.checkStripes(); err != nil || stored.StripeCount != 0 || !verifier.hasProof() {
		return err
	}
	if err := storeLayout(ctx, client, volume, meta.StripeLayout{StripeCount: int(device.CountStripes())}); err != nil {
		slog.Warn("cannot store the verified stripe count, so the next command verifies it again", "error", err)
	}
	return nil
}

// VerifyStripes verifies the count and order of the stripes of device from the file data, and replaces the stored result.
// With acceptsDataLoss it accepts the stripes that fail, which no check can tell from damaged ones.
func VerifyStripes(ctx context.Context, client *kv.Client, device *disk.Device, acceptsDataLoss bool) (meta.StripeLayout, error) {
	layout := meta.StripeLayout{StripeCount: int(device.CountStripes())}
	volume, err := loadRecord(ctx, client, device)
	if err != nil {
		return layout, err
	}
	verifier := newStripeVerifier(client, device)
	if err := verifier.verifyCountAndOrder(ctx); err != nil {
		return layout, err
	}
	if layout.AcceptedStripes = verifier.listFailedStripes(); len(layout.AcceptedStripes) > 0 {
		if !acceptsDataLoss {
			return layout, verifier.checkStripes()
		}
		counter, err := client.ReadKey(ctx, meta.ClassIncarnation.Key())
		if err != nil {
			return layout, err
		}
		layout.LastIncarnation, _ = meta.DecodeCounter(counter.Value) // A counter that does not decode counts as 0.
	} else if !verifier.hasProof() {
		layout.StripeCount = 0 // The data fits this layout, but may also fit others.
	}
	return layout, storeLayout(ctx, client, volume, layout)
}

// storeLayout leaves the volume record unchanged, because its revision shows whether a restored store was recovered.
func storeLayout(ctx context.Context, client *kv.Client, expected meta.Volume, layout meta.StripeLayout) error {
	current, revision, err := meta.ReadVolume(ctx, client)
	if err != nil {
		return err
	} else if current.UUID != expected.UUID {
		return fmt.Errorf("the key store now holds volume %s instead of %s", current.UUID, expected.UUID)
	}
	var operation kv.Operation
	operation.RequireRevision(meta.ClassVolume.Key(), revision)
	operation.Put(meta.ClassStripeLayout.Key(), layout.Encode())
	_, err = client.Apply(ctx, &operation)
	return err
}
