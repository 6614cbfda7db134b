package meta

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/bits"
	"syscall"

	"github.com/google/uuid"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/kv"
)

const (
	// FormatVersion is the version of the stored format that this program writes. It includes all earlier ones.
	FormatVersion = 4
	// FirstDataBlock is the first block of area 0 on a volume without extra member slots. No volume has data before it.
	FirstDataBlock = 256
	// MinDiskSize is the smallest disk that can be formatted.
	MinDiskSize = 16 << 20

	minAreaBlocks   = 64
	maxAreaBlocks   = 32768
	targetAreaCount = 1024
)

// ErrNoVolume reports that the store holds no volume of the configured name.
var ErrNoVolume = errors.New("the key store holds no such volume; run leasefs format first")

// MigrationRole is the part that a store has in the move of a volume. It is empty for a store that serves the volume.
type MigrationRole string

// The roles of the two stores of a move.
const (
	// MigrationTarget has a copy that may be incomplete.
	MigrationTarget MigrationRole = "target"
	// MigrationSource is retired for good, because the target has a complete copy.
	MigrationSource MigrationRole = "source"
)

// ErrRetired reports a MigrationSource.
var ErrRetired = errors.New("'leasefs migrate' has moved the volume to another key store, so this one holds a different volume that is retired; change the endpoints")

// Volume is the identity and geometry of a volume. It is stored as JSON, so that any version can
// read FormatVersion.
type Volume struct {
	UUID          uuid.UUID `json:"uuid"`
	FormatVersion uint32    `json:"format_version"`
	// AreaBlocks is the size of an area, the unit in which nodes own space.
	AreaBlocks uint64 `json:"area_blocks"`
	AreaCount  uint64 `json:"area_count"`
	// ExtraSlotCount is the number of member slots between the generation stamps and area 0. It is 0 or ExtraSlotCount, and never changes.
	ExtraSlotCount uint64 `json:"extra_slot_count,omitempty"`
	// RecoveryID is a random token that each run of the recover command replaces.
	RecoveryID string `json:"recovery_id,omitempty"`
	// RecoveredIncarnations were members in a backup or snapshot that was restored, which can have discarded their later commits.
	// They are in ascending order.
	RecoveredIncarnations []uint64 `json:"recovered_incarnations,omitempty"`
	// MayHaveReusedBlocks means that a recovery has found lost commits, which can have reused the blocks of any chunk.
	MayHaveReusedBlocks bool `json:"may_have_reused_blocks,omitempty"`
	// RestoringSnapshot is the name of a snapshot whose restore has begun, but not finished.
	RestoringSnapshot string `json:"restoring_snapshot,omitempty"`
	// With a MigrationRole, UUID is a random one that both stores share, and DiskUUID is that of the volume.
	MigrationRole MigrationRole `json:"migration_role,omitempty"`
	DiskUUID      uuid.UUID     `json:"disk_uuid,omitzero"`
	// MovedTo is the target of a MigrationSource, unless release 0.6.0 or an older one has retired it.
	MovedTo *StoreLocation `json:"moved_to,omitempty"`
}

// StoreLocation is a volume's name in a key store.
type StoreLocation struct {
	Endpoints []string `json:"endpoints"`
	Volume    string   `json:"volume"`
}

// CheckComplete fails while an offline command has begun to write the files of the volume, but not finished.
func (v Volume) CheckComplete() error {
	if v.MigrationRole == MigrationTarget {
		return errors.New("the migration to this key store has not finished; wait for it, or run 'leasefs migrate' again")
	}
	return v.CheckRestoreComplete()
}

// CheckGeometry fails unless the areas have a valid size, and all their blocks a valid number.
func (v Volume) CheckGeometry() error {
	if v.AreaBlocks < minAreaBlocks || v.AreaBlocks > maxAreaBlocks || v.AreaBlocks%64 != 0 || v.AreaCount == 0 || v.AreaCount > maxBlock/v.AreaBlocks {
		return fmt.Errorf("the volume would have %d areas of %d blocks, expected 1 to %d blocks in all", v.AreaCount, v.AreaBlocks, uint64(maxBlock))
	} else if v.ExtraSlotCount != 0 && v.ExtraSlotCount != ExtraSlotCount {
		return fmt.Errorf("the volume would have %d extra member slots, expected 0 or %d", v.ExtraSlotCount, ExtraSlotCount)
	}
	return nil
}

// NewVolume returns the record of a new volume on a disk of diskSize bytes.
func NewVolume(diskSize int64) (Volume, error) {
	if diskSize < MinDiskSize {
		return Volume{}, fmt.Errorf("the disk has %d bytes, but a volume needs at least %d", diskSize, MinDiskSize)
	}
	idealBlocks := uint64(diskSize) / disk.BlockSize / targetAreaCount
	volume := Volume{
		UUID: uuid.New(), FormatVersion: FormatVersion, ExtraSlotCount: ExtraSlotCount,
		AreaBlocks: min(max(uint64(1)<<(bits.Len64(idealBlocks)-1), minAreaBlocks), maxAreaBlocks),
	}
	volume.AreaCount = volume.CountAreas(diskSize)
	return volume, volume.CheckGeometry()
}

// CountAreas returns how many whole areas fit on a disk of diskSize bytes.
func (v Volume) CountAreas(diskSize int64) uint64 {
	return (max(uint64(diskSize)/disk.BlockSize, v.GetFirstBlock(0)) - v.GetFirstBlock(0)) / v.AreaBlocks
}

// GetArea returns the area of a block.
func (v Volume) GetArea(block uint64) uint64 { return (block - v.GetFirstBlock(0)) / v.AreaBlocks }

// GetFirstBlock returns the first block of an area.
func (v Volume) GetFirstBlock(area uint64) uint64 {
	return FirstDataBlock + v.ExtraSlotCount + area*v.AreaBlocks
}

// CountBlocks returns the data capacity in blocks.
func (v Volume) CountBlocks() uint64 { return v.AreaCount * v.AreaBlocks }

// Encode returns the stored form of the record.
func (v Volume) Encode() []byte { return encodeJSON(v) }

// DecodeVolume decodes the pair at ClassVolume. It returns the record together with ErrRetired.
func DecodeVolume(pair kv.Pair) (Volume, error) {
	if !pair.Exists() {
		return Volume{}, ErrNoVolume
	}
	var volume Volume
	if err := json.Unmarshal(pair.Value, &volume); err != nil {
		return Volume{}, fmt.Errorf("volume: %w: %w", ErrCorrupt, err)
	}
	if err := CheckFormatVersion("key store", volume.FormatVersion); err != nil {
		return Volume{}, err
	}
	if volume.CheckGeometry() != nil {
		return Volume{}, fmt.Errorf("volume with %d areas of %d blocks and %d extra member slots: %w", volume.AreaCount, volume.AreaBlocks, volume.ExtraSlotCount, ErrCorrupt)
	} else if volume.MigrationRole == MigrationSource {
		return volume, ErrRetired
	}
	return volume, nil
}

// ReadVolume returns the current volume record and its revision.
func ReadVolume(ctx context.Context, client *kv.Client) (volume Volume, revision int64, err error) {
	pair, err := client.ReadKey(ctx, ClassVolume.Key())
	if err == nil {
		volume, err = DecodeVolume(pair)
	}
	return volume, pair.ModRevision, err
}

// PlanFormat returns the operation that creates an empty volume where there is none.
func PlanFormat(volume Volume, uid, gid uint32, now int64) *kv.Operation {
	root := &Inode{
		Number: RootInode, Mode: syscall.S_IFDIR | 0o755, UID: uid, GID: gid, Links: 1,
		AccessTime: now, ModifyTime: now, ChangeTime: now,
	}
	operation := &kv.Operation{}
	operation.RequireRevision(ClassVolume.Key(), 0)
	operation.Put(ClassVolume.Key(), volume.Encode())
	PutEpoch(operation, ConfirmedEpoch)
	PutInode(operation, root)
	PutDirectoryTime(operation, root)
	putInitialUsage(operation, root)
	return operation
}

// CheckFormatVersion fails unless this program reads version, which is stored at location.
func CheckFormatVersion(location string, version uint32) error {
	if version < 1 || version > FormatVersion {
		return fmt.Errorf("the %s has format version %d, but this program supports only versions 1 to %d", location, version, FormatVersion)
	}
	return nil
}

func encodeJSON[Record Volume | Member | Snapshot | Retention](record Record) []byte {
	value, err := json.Marshal(record)
	if err != nil {
		panic(err) // These types have no field that can fail to marshal.
	}
	return value
}
