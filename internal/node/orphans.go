package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/google/uuid"

	"github.com/leasefs/leasefs/internal/fusefs/watchdog"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/markrequest"
	"github.com/leasefs/leasefs/internal/vfs"
)

// markOrphanedFiles precedes the mount. A full store must not prevent that, because it is emptied through a mount.
func markOrphanedFiles(ctx context.Context, fs *vfs.FileSystem, volume uuid.UUID) error {
	err := watchdog.MarkOrphanedFiles(volume, func(requests []markrequest.Request) error { return fs.MarkFiles(ctx, requests) })
	if errors.Is(err, kv.ErrStoreFull) {
		slog.Error("cannot mark the files that a dead node had open for writing", "error", err)
	} else if err != nil {
		return fmt.Errorf("mark the files that a dead node had open for writing: %w", err)
	}
	return nil
}
