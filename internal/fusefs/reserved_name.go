package fusefs

import (
	"bytes"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// reservedName is a name in the root directory for which go-fuse answers with a fake file.
const reservedName = ".go-fuse-epoll-hack"

// bypassReservedName makes a request for reservedName reach the file system. It substitutes a node
// id that go-fuse does not take for the root, and that getInode maps back to it.
func bypassReservedName(r request) {
	if header := r.getHeader(); header.NodeId == fuse.FUSE_ROOT_ID && bytes.Contains(r, []byte(reservedName+"\x00")) {
		header.NodeId |= movedBit
	}
}
