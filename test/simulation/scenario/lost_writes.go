package scenario

import (
	"fmt"
	"slices"
	"strings"

	"github.com/leasefs/leasefs/internal/meta"
)

// fileWriters holds the origins of the writable handles of one file.
type fileWriters struct {
	origins []origin
	// hasCreator is false if the create failed and yet took effect.
	hasCreator bool
}

func (h *history) addWriter(inode uint64, writer origin, isCreator bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.writers == nil {
		h.writers = map[uint64]fileWriters{}
	}
	h.writers[inode] = fileWriters{append(h.writers[inode].origins, writer), h.writers[inode].hasCreator || isCreator}
}

// checkMark fails the run unless a fault has affected a writer of the file that err, a vfs.ErrIncompleteFile, names.
func (s *simulation) checkMark(err error) {
	if s.isVolumeSmall || s.hadFullStore.Load() || slices.Contains(s.offsets, meta.MaxFileSize) {
		return
	}
	var inode uint64
	message := err.Error()
	_, scanErr := fmt.Sscanf(message[max(0, strings.LastIndex(message, "inode ")):], "inode %d", &inode)
	s.requireNoError(scanErr, message)
	if writers := s.writers[inode]; writers.hasCreator && !slices.ContainsFunc(writers.origins, func(writer origin) bool {
		return s.isRevoked(writer.incarnationID) || writer.diskFailing.deadline.Load() != 0
	}) {
		s.failf("file %x is marked although none of its writers had a failing disk or lost its incarnation: %v", inode, err)
	}
}
