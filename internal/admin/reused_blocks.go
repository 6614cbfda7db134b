package admin

import (
	"context"

	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/kv"
)

// AcceptReusedBlocks clears meta.Volume.MayHaveReusedBlocks. It must follow RecoverVolume, because a change of the
// volume record hides a restore.
func AcceptReusedBlocks(ctx context.Context, client *kv.Client) error {
	offline, err := records.StartOffline(ctx, client, "recover")
	if err != nil {
		return err
	}
	defer offline.Close(ctx)
	offline.Volume.MayHaveReusedBlocks = false
	return offline.CommitVolume(ctx, &kv.Operation{})
}
