package fusefs

import (
	"bytes"
	"encoding/binary"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/transport"
)

// exchange is a request and the content of its reply, which are decoded and encoded in place.
type exchange struct {
	request transport.Request
	claim   *transport.ReplyClaim
	// payload follows the request's fixed arguments.
	payload []byte
	// content has the capacity for any reply to the request.
	content []byte
}

// renameArguments is fuse_rename_in, which go-fuse does not export.
type renameArguments struct {
	fuse.InHeader
	newParentNode uint64
}

func getArguments[Arguments any](e *exchange) *Arguments {
	arguments := transport.CastPrefix[Arguments](e.request)
	e.payload = e.request[unsafe.Sizeof(*arguments):]
	return arguments
}

// takeName removes the first name from the payload.
func (e *exchange) takeName() string {
	name, rest, _ := bytes.Cut(e.payload, []byte{0})
	e.payload = rest
	return string(name)
}

// decodeGroups decodes the FUSE_EXT_GROUPS extension, which follows the name of a CREATE. The kernel sends only the
// parent directory's group, and only if that is a supplementary group of the caller.
func (e *exchange) decodeGroups() []uint32 {
	const groupsExtensionType = 32
	if len(e.payload) == 0 {
		return nil
	}
	var extension struct{ Size, Type, GroupCount, Group uint32 }
	if _, err := binary.Decode(e.payload, binary.NativeEndian, &extension); err != nil || extension.Type != groupsExtensionType || extension.GroupCount == 0 {
		return nil
	}
	return []uint32{extension.Group}
}

// makeResult makes the reply a zeroed structure.
func makeResult[Result any](e *exchange) *Result {
	var zero Result
	e.content = e.content[:unsafe.Sizeof(zero)]
	clear(e.content)
	return transport.CastPrefix[Result](e.content)
}

// setXattrLength completes the reply to a GETXATTR or LISTXATTR, which asks for the length alone if limit is 0.
func (e *exchange) setXattrLength(limit, length uint32, status fuse.Status) fuse.Status {
	if limit == 0 && (status == fuse.ERANGE || status == fuse.OK) {
		makeResult[fuse.GetXAttrOut](e).Size = length
		return fuse.OK
	}
	e.content = e.content[:min(length, limit)]
	return status
}

// runOperation calls the handler of a request. The kernel falls back on its own implementations of those that get
// ENOSYS, such as statx, and COPY_FILE_RANGE, after whose success it would discard dirty pages next to the range.
func (o *operations) runOperation(cancel <-chan struct{}, e *exchange) (status fuse.Status) {
	if isChange(e.request) {
		admission, err := o.admitChange(interruption(cancel), e.request.GetHeader())
		if isAdmittedByHandler(e.request) {
			admission.End()
		} else {
			defer admission.End()
		}
		if err != nil {
			if e.request.GetHeader().Opcode == transport.OpWrite {
				o.reportUnadmittedWrite(getArguments[fuse.WriteIn](e), err)
			}
			return toStatus(err)
		}
	}
	switch header := getArguments[fuse.InHeader](e); header.Opcode {
	case transport.OpLookup:
		return o.lookUpWithCurrentName(cancel, header, e.takeName(), makeResult[fuse.EntryOut](e))
	case transport.OpGetAttributes:
		defer o.moveLog.noteNoDentry(header.Pid)
		if err := o.waitBeforeGetAttributes(interruption(cancel), header.Pid); err != nil {
			return toStatus(err)
		}
		return o.GetAttr(cancel, getArguments[fuse.GetAttrIn](e), makeResult[fuse.AttrOut](e))
	case transport.OpSetAttributes:
		return o.SetAttr(cancel, getArguments[fuse.SetAttrIn](e), makeResult[fuse.AttrOut](e))
	case transport.OpReadLink:
		target, status := o.Readlink(cancel, header)
		e.content = append(e.content, target...)
		return status
	case transport.OpSymlink:
		name := e.takeName()
		return o.Symlink(cancel, header, e.takeName(), name, makeResult[fuse.EntryOut](e))
	case transport.OpMakeNode:
		return o.Mknod(cancel, getArguments[fuse.MknodIn](e), e.takeName(), makeResult[fuse.EntryOut](e))
	case transport.OpMakeDirectory:
		return o.Mkdir(cancel, getArguments[fuse.MkdirIn](e), e.takeName(), makeResult[fuse.EntryOut](e))
	case transport.OpUnlink:
		return o.Unlink(cancel, header, e.takeName())
	case transport.OpRemoveDirectory:
		return o.Rmdir(cancel, e.claim, header, e.takeName())
	case transport.OpRename:
		return o.Rename(cancel, e.claim, header, getArguments[renameArguments](e).newParentNode, 0, e.takeName(), e.takeName())
	case transport.OpRename2:
		in := getArguments[fuse.RenameIn](e)
		return o.Rename(cancel, e.claim, header, in.Newdir, in.Flags, e.takeName(), e.takeName())
	case transport.OpLink:
		return o.Link(cancel, getArguments[fuse.LinkIn](e), e.takeName(), makeResult[fuse.EntryOut](e))
	case transport.OpCreate:
		return o.Create(cancel, getArguments[fuse.CreateIn](e), e.takeName(), e.decodeGroups(), makeResult[fuse.CreateOut](e))
	case transport.OpTemporaryFile:
		return o.Tmpfile(cancel, getArguments[fuse.CreateIn](e), makeResult[fuse.CreateOut](e))
	case transport.OpOpen:
		return o.Open(cancel, getArguments[fuse.OpenIn](e), makeResult[fuse.OpenOut](e))
	case transport.OpRead:
		in := getArguments[fuse.ReadIn](e)
		length, status := o.Read(cancel, in, e.content[:in.Size])
		e.content = e.content[:length]
		return status
	case transport.OpWrite:
		in, out := getArguments[fuse.WriteIn](e), makeResult[fuse.WriteOut](e)
		out.Size, status = o.Write(cancel, in, e.payload)
	case transport.OpFlush:
		return o.Flush(cancel, e.claim, getArguments[fuse.FlushIn](e))
	case transport.OpFsync:
		return o.Fsync(cancel, getArguments[fuse.FsyncIn](e))
	case transport.OpRelease:
		o.Release(cancel, getArguments[fuse.ReleaseIn](e))
	case transport.OpFallocate:
		return o.Fallocate(cancel, getArguments[fuse.FallocateIn](e))
	case transport.OpLseek:
		return o.Lseek(cancel, getArguments[fuse.LseekIn](e), makeResult[fuse.LseekOut](e))
	case transport.OpGetLock:
		return o.GetLk(cancel, getArguments[fuse.LkIn](e), makeResult[fuse.LkOut](e))
	case transport.OpSetLock:
		return o.SetLk(cancel, getArguments[fuse.LkIn](e))
	case transport.OpSetLockWait:
		return o.SetLkw(cancel, getArguments[fuse.LkIn](e))
	case transport.OpStatFS:
		return o.StatFs(cancel, header, makeResult[fuse.StatfsOut](e))
	case transport.OpGetXattr:
		limit := getArguments[fuse.GetXAttrIn](e).Size
		length, status := o.GetXAttr(cancel, header, e.takeName(), e.content[:limit])
		return e.setXattrLength(limit, length, status)
	case transport.OpListXattr:
		limit := getArguments[fuse.GetXAttrIn](e).Size
		length, status := o.ListXAttr(cancel, header, e.content[:limit])
		return e.setXattrLength(limit, length, status)
	case transport.OpSetXattr:
		in, name := getArguments[fuse.SetXAttrIn](e), e.takeName()
		return o.SetXAttr(cancel, in, name, e.payload)
	case transport.OpRemoveXattr:
		return o.RemoveXAttr(cancel, header, e.takeName())
	case transport.OpOpenDirectory:
		return o.OpenDir(cancel, getArguments[fuse.OpenIn](e), makeResult[fuse.OpenOut](e))
	case transport.OpReadDirectory:
		in := getArguments[fuse.ReadIn](e)
		entries := fuse.NewDirEntryList(e.content[:in.Size], in.Offset)
		status = o.ReadDir(cancel, in, entries)
		e.content = entries.Bytes()
	case transport.OpReleaseDirectory:
		o.ReleaseDir(getArguments[fuse.ReleaseIn](e))
	case transport.OpSyncFS:
		return toStatus(o.fs.SyncAll(interruption(cancel)))
	case transport.OpDestroy:
	default:
		return fuse.ENOSYS
	}
	return status
}
