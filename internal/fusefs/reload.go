package fusefs

import (
	"bytes"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/transport"
)

// The command reload reaches a node through two extended attributes of its root, which are neither stored nor listed. It only reads them,
// because a mount can be read-only. Both have the status of the latest reload.
const (
	StartReloadXattr  = "trusted.leasefs.start_reload"
	ReloadStatusXattr = "trusted.leasefs.reload_status"
)

// Reloader replaces the process of a node.
type Reloader interface {
	// StartReload does not block, and has no effect while a reload runs.
	StartReload()
	GetReloadStatus() string
}

// tryAnswerReload relies on the kernel, which lets only a caller with CAP_SYS_ADMIN read a trusted attribute.
func (s *Server) tryAnswerReload(e *exchange) (status fuse.Status, isAnswered bool) {
	if header := e.request.GetHeader(); header.Opcode != transport.OpGetXattr || header.NodeId != fuse.FUSE_ROOT_ID || s.Reloader == nil {
		return status, false
	}
	limit := getArguments[fuse.GetXAttrIn](e).Size
	switch name, _, _ := bytes.Cut(e.payload, []byte{0}); string(name) {
	case StartReloadXattr:
		s.Reloader.StartReload()
	case ReloadStatusXattr:
	default:
		return status, false
	}
	length, status := copyXattrReply(e.content[:limit], s.Reloader.GetReloadStatus())
	return e.setXattrLength(limit, length, status), true
}
