package fusefs

import (
	"bytes"
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/transport"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/pathcall"
	"github.com/leasefs/leasefs/internal/vfs"
	"github.com/leasefs/leasefs/internal/vmpause"
	"github.com/leasefs/leasefs/internal/wait"
)

// tryAnswerPathCall serves the requests of the library of 'leasefs exec'. They end within a second, so they ignore interrupts.
func (s *Server) tryAnswerPathCall(e *exchange) (status fuse.Status, isAnswered bool) {
	header := e.request.GetHeader()
	if header.Opcode != transport.OpGetXattr {
		return status, false
	}
	limit := getArguments[fuse.GetXAttrIn](e).Size
	name, _, _ := bytes.Cut(e.payload, []byte{0})
	if !pathcall.IsRequest(string(name)) {
		return status, false
	} else if header.Pid == 0 || !s.pathCalls.HandleRequest(pathcall.Thread{ID: header.Pid, UID: header.Uid, GID: header.Gid}, string(name)) {
		return fuse.ENODATA, true
	}
	return e.setXattrLength(limit, 0, fuse.OK), true
}

// pathCallFileSystem implements pathcall.FileSystem.
type pathCallFileSystem struct {
	*vfs.FileSystem
	operations *operations
}

func (f pathCallFileSystem) ReadLinkAsAccess(ctx context.Context, inode uint64) (string, error) {
	defer f.NoteRead(inode, f.operations.accessTimePolicy)
	return f.ReadLink(ctx, inode)
}

func (f pathCallFileSystem) ConvertAttributes(file *vfs.Attributes) fuse.Attr {
	return f.operations.convertAttributes(file)
}

// MayBypassKernel covers the waits of runRequest that apply to a LOOKUP or GETATTR.
func (f pathCallFileSystem) MayBypassKernel() bool {
	resumedAt := vmpause.GetResumeTime()
	abandoned := &f.operations.server.abandoned
	return (resumedAt == 0 || wait.GetBootTime() >= resumedAt+membership.ValidityWindow) && (!abandoned.isInUse.Load() || len(abandoned.listRunning()) == 0)
}
