package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/volume"
)

// FormatConfig describes a volume to create.
type FormatConfig struct {
	Store kv.Config
	Disk  string
	// Force allows the loss of what the disk holds, and of a volume of the same name in the store.
	Force bool
	// AssumesFenced ignores the nodes that only the disk records.
	AssumesFenced bool
}

// Format creates an empty volume whose root belongs to the calling user. It refuses while the volume
// has members, even with Force.
func Format(ctx context.Context, config FormatConfig) (err error) {
	client, device, err := openVolume(ctx, config.Store, config.Disk)
	if err != nil {
		return err
	}
	defer client.Close()
	defer func() { err = errors.Join(err, device.Close()) }()
	diskSize, err := device.GetFormatSize()
	if err != nil {
		return err
	}
	record, err := meta.NewVolume(diskSize)
	if err != nil {
		return err
	}
	previous, err := client.ReadKey(ctx, meta.ClassVolume.Key())
	if err != nil {
		return err
	}
	if err := checkNoMembers(ctx, client); err != nil {
		return err
	}
	if !config.Force {
		if err := checkBlank(previous, device); err != nil {
			return err
		}
	}
	if err := checkDiskUnused(ctx, config, client, device); err != nil {
		return err
	}
	if err := device.CheckWritable(); err != nil {
		return fmt.Errorf("the disk refuses writes, so nothing was erased: %w", err)
	}
	if err := eraseVolume(ctx, client, previous); err != nil {
		return err
	}
	if err := device.LabelStripes(record.UUID, record.GetDiskBytes()); err != nil {
		return err
	}
	if err := device.WriteSuperblock(disk.Superblock{UUID: record.UUID, FormatVersion: record.FormatVersion}); err != nil {
		return err
	}
	operation := meta.PlanFormat(record, uint32(os.Geteuid()), uint32(os.Getegid()), time.Now().UnixNano())
	if _, err := client.Apply(ctx, operation); err != nil && !errors.Is(err, kv.ErrConflict) {
		return err
	}
	_, err = volume.Load(ctx, client, device) // Resolves the outcome after a conflict, which a retry can also cause.
	return err
}

// checkNoMembers includes members without a lease, because they can write until they are fenced.
func checkNoMembers(ctx context.Context, client *kv.Client) error {
	members, err := membership.ListMembers(ctx, client)
	if err != nil || len(members) == 0 {
		return err
	}
	return fmt.Errorf("the volume has %d members that are alive or not yet fenced, such as node %q; unmount them or run leasefs fence first",
		len(members), members[0].NodeName)
}

func checkBlank(volumeRecord kv.Pair, device *disk.Device) error {
	if content, err := device.DescribeContent(); err != nil {
		return err
	} else if content != "" {
		return fmt.Errorf("disk %q holds %s; use --force to erase it", device.Path(), content)
	}
	if volumeRecord.Exists() {
		return errors.New("the key store already holds a volume of this name; use another --volume, or --force to erase it")
	}
	return nil
}

// deleteVolumeRecord deletes only the version in record, so a delayed duplicate of its request cannot delete a later volume.
func deleteVolumeRecord(ctx context.Context, client *kv.Client, record kv.Pair) error {
	key := meta.ClassVolume.Key()
	var operation kv.Operation
	operation.RequireRevision(key, record.ModRevision)
	operation.RequireEmpty(kv.Prefix(meta.ClassMember.Key()))
	operation.RequireRevision(meta.ClassOfflineLock.Key(), 0)
	operation.Delete(key)
	if _, err := client.Apply(ctx, &operation); !errors.Is(err, kv.ErrConflict) {
		return err
	}
	current, err := client.ReadKey(ctx, key)
	if err != nil || record.Exists() && !current.Exists() { // A retry conflicts with its own first attempt.
		return err
	}
	return errors.New("a node joined the volume during the format, or an offline command has locked the volume or changed it")
}

// eraseVolume deletes every key of the volume, after which no node can join it. It keeps the
// incarnation counter, so that ids stay unique for the fence.
func eraseVolume(ctx context.Context, client *kv.Client, record kv.Pair) error {
	if err := deleteVolumeRecord(ctx, client, record); err != nil {
		return err
	}
	counterKey := meta.ClassIncarnation.Key()
	for _, span := range []kv.Span{{Start: "\x00", End: counterKey}, {Start: counterKey + "\x00", End: "\xff"}} {
		if err := records.Scan(ctx, client, kv.Query{Span: span, KeysOnly: true}, func(pairs []kv.Pair) error { return erasePage(ctx, client, pairs) }); err != nil {
			return fmt.Errorf("erase the previous volume, which is no longer usable: %w", err)
		}
	}
	return nil
}

// erasePage deletes consecutive keys. The store holds all keys of a deletion in memory, and applies nothing else meanwhile.
func erasePage(ctx context.Context, client *kv.Client, pairs []kv.Pair) error {
	if len(pairs) == 0 {
		return nil
	}
	var operation kv.Operation
	operation.RequireRevision(meta.ClassVolume.Key(), 0)
	operation.RequireRevision(meta.ClassOfflineLock.Key(), 0)
	operation.DeleteSpan(kv.Span{Start: pairs[0].Key, End: pairs[len(pairs)-1].Key + "\x00"})
	_, err := client.Apply(ctx, &operation)
	if errors.Is(err, kv.ErrConflict) {
		return errors.New("another command has created or locked a volume of this name")
	}
	return err
}
