package watchdog

import (
	"log/slog"

	"github.com/google/uuid"

	"github.com/leasefs/leasefs/internal/completeness"
	"github.com/leasefs/leasefs/internal/fusefs/mountstate"
	"github.com/leasefs/leasefs/internal/markrequest"
	"github.com/leasefs/leasefs/internal/meta"
)

// Once the connection has ended, calls fail without a request. So each file that a failed call would have marked gets its mark.

// getMarkWithoutRequest keeps a file readable whose last close may have returned.
func getMarkWithoutRequest(exposure completeness.Exposure) meta.WriterKind {
	if exposure.Close != meta.Finished {
		return meta.Update
	}
	return exposure.Write
}

// MarkOrphanedFiles passes to mark the files of each mount of volume on this machine whose node and watchdog have both ended without marking them.
func MarkOrphanedFiles(volume uuid.UUID, mark func([]markrequest.Request) error) error {
	return mountstate.VisitOrphans(volume, func(state *mountstate.State) error {
		files := state.ListExposedFiles()
		if len(files) == 0 {
			return nil
		}
		var requests []markrequest.Request
		for _, file := range files {
			requests = append(requests, markrequest.Request{Inode: file.Inode, Writer: state.GetIncarnation(), Kind: getMarkWithoutRequest(file.Exposure)})
		}
		if err := mark(requests); err != nil {
			return err
		}
		slog.Warn("marked the files that were open for writing when a node and its watchdog ended", "file_count", len(files))
		for _, file := range files {
			entry := state.GetEntry(file)
			entry.SetExposure(completeness.Exposure{})
		}
		return nil
	})
}
