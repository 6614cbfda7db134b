package main

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
)

const storeCheckTimeout = 5 * time.Second

// runWithCurrentStore is runWithStore that first refuses the replicas that a recovery has superseded, if flags name the disk.
func runWithCurrentStore(ctx context.Context, flags *volumeFlags, operation func(*kv.Client) error) error {
	target, err := flags.resolve()
	if err != nil {
		return err
	}
	return target.runWithStore(ctx, func(client *kv.Client) error {
		if err := target.checkNotSuperseded(ctx, client); err != nil {
			return err
		}
		return operation(client)
	})
}

// checkNotSuperseded passes without a readable disk, because its callers also run on hosts without one, and during its outage.
// It opens no NBD export, which serves one process at a time and can be that of a node.
func (t volumeTarget) checkNotSuperseded(ctx context.Context, client *kv.Client) (err error) {
	if t.Disk == "" || disk.IsRemotePath(t.Disk) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, storeCheckTimeout)
	defer cancel()
	result := make(chan error, 1)
	go func() {
		device, err := disk.Open(t.Disk)
		if err == nil {
			err = errors.Join(membership.CheckNotSuperseded(ctx, client, device), device.Close())
		}
		result <- err
	}()
	select {
	case err = <-result:
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err == nil || errors.Is(err, meta.ErrStoreRestored) {
		return err
	}
	slog.Warn("cannot check that the disk still belongs to this key store", "disk", t.Disk, "error", err)
	return nil
}
