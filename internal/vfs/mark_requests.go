package vfs

import (
	"context"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/markrequest"
	"github.com/leasefs/leasefs/internal/vfs/revocation"
)

// ObserveExposure precedes the reply to the open of h.
func (h *Handle) ObserveExposure(observer completeness.ExposureObserver) {
	h.inode.completeness.Observe(&h.writer, observer)
}

// ReportFailedChange marks the file for a write or truncation that fails. It does not fail h, because that would discard the
// writeback of its mapped pages.
func (h *Handle) ReportFailedChange() { h.inode.completeness.NoteFailedChange(&h.writer) }

// HasUnstoredLoss reports whether the node has yet to mark the file. Maintenance passes do that until IsStopped.
func (h *Handle) HasUnstoredLoss() bool { return h.inode.completeness.HasLoss() }

// IsStopped reports whether fs is closed, or cannot join the volume again.
func (fs *FileSystem) IsStopped() bool { return fs.lifetime.Err() != nil }

// GetIncarnation returns the id of the latest incarnation that has served.
func (fs *FileSystem) GetIncarnation() uint64 { return fs.session.Load().ID }

// MarkFiles returns once the files of requests have their marks.
func (fs *FileSystem) MarkFiles(ctx context.Context, requests []markrequest.Request) error {
	for _, request := range requests {
		if err := markrequest.Store(ctx, fs.client, fs.config.Volume.UUID, request); err != nil {
			return err
		}
	}
	return revocation.ApplyMarkRequests(ctx, fs.session.Load().describeForRevocation())
}
