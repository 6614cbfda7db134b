package localcluster

import (
	"context"
	"errors"
	"time"

	"github.com/leasefs/leasefs/internal/admin"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
)

const restoreCheckTimeout = 2 * time.Second

// needsRecovery reports whether the replicas run, and nodes refuse the volume because its store was restored,
// the restore of a snapshot is incomplete, or a migration, which may need a repetition, has retired it.
func (l *launcher) needsRecovery(ctx context.Context) bool {
	if l.state.FormatPending {
		return false
	}
	device, err := disk.Open(l.state.Disk)
	if err != nil {
		return false
	}
	defer device.Close()
	ctx, cancel := context.WithTimeout(ctx, restoreCheckTimeout)
	defer cancel()
	client, err := kv.Connect(ctx, kv.Config{Endpoints: l.state.Endpoints})
	if err != nil {
		return false
	}
	defer client.Close()
	err = admin.CheckNotRestored(ctx, client, device)
	return errors.Is(err, membership.ErrStoreRestored) || errors.Is(err, meta.ErrRestoreIncomplete) || errors.Is(err, meta.ErrRetired)
}
