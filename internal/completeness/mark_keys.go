package completeness

import (
	"syscall"

	"github.com/leasefs/leasefs/internal/markrequest"
	"github.com/leasefs/leasefs/internal/meta"
)

// MarkKeyClasses have the keys outside a record that count as a mark, or will after a revocation. Each starts with the inode number.
var MarkKeyClasses = []meta.Class{meta.ClassOpenWriter, meta.ClassAppender, meta.ClassMarkRequest}

// ApplyStoredMarks gives record the mark that a node would give it, for a program that reads the store or a snapshot without
// a membership. keys are those of the inode in MarkKeyClasses.
func ApplyStoredMarks(record *meta.Inode, volume *meta.Volume, keys []string, isRevoked func(incarnation uint64) bool) {
	if record.GetType() != syscall.S_IFREG {
		return
	}
	MarkRevokedWriters(record, volume, isRevoked)
	for _, key := range keys {
		if meta.Class(key[:1]) == meta.ClassMarkRequest {
			request := markrequest.Decode(key)
			MarkFailedCall(record, request.Kind, request.Writer)
		} else if writer := meta.GetKeyNumber(key, 1); isRevoked(writer) {
			MarkRevokedAppender(record, writer)
		}
	}
}
