package scenario

import (
	"fmt"
	"slices"
	"strings"

	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/simulation/model"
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
// hadFault is the result of mayHaveLostWrites at the time of err.
func (s *simulation) checkMark(err error, hadFault bool) {
	if hadFault && (s.isVolumeSmall || s.hadFullStore.Load()) {
		return
	}
	var inode uint64
	message := err.Error()
	_, scanErr := fmt.Sscanf(message[max(0, strings.LastIndex(message, "inode ")):], "inode %d", &inode)
	s.requireNoError(scanErr, message)
	if s.mayHaveAppendedPastSizeLimit(inode) {
		return
	}
	if writers := s.writers[inode]; !hadFault || writers.hasCreator && !slices.ContainsFunc(writers.origins, func(writer origin) bool {
		return s.isRevoked(writer.incarnationID) || writer.diskFailing.deadline.Load() != 0
	}) {
		s.failf("file %x is marked although none of its writers had a failing disk or lost its incarnation: %v", inode, err)
	}
}

// mayHaveAppendedPastSizeLimit reports whether the appends to inode can exceed meta.MaxFileSize after its other changes.
// A buffered shared append is lost if another node's change pushes it past that size.
func (h *history) mayHaveAppendedPastSizeLimit(inode uint64) bool {
	var maxEnd, appendedLength uint64
	for _, operation := range h.fileOperations[inode] {
		if operation.Kind == model.Append {
			appendedLength += operation.Length
		} else if operation.IsMutation() && operation.Kind != model.PunchHole {
			maxEnd = max(maxEnd, operation.Offset+operation.Length)
		}
	}
	return appendedLength > 0 && maxEnd+appendedLength > meta.MaxFileSize
}

// NoteLostUpdate implements vfs.Kernel. No simulated client forks.
func (*kernel) NoteLostUpdate(uint64, []uint32) {}
