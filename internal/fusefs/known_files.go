package fusefs

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/leasefs/leasefs/internal/fusefs/transport"
)

// countFileLookup precedes each successful reply to a request with opcode.
func (s *Server) countFileLookup(opcode uint32, content []byte) {
	switch opcode {
	case transport.OpLookup, transport.OpSymlink, transport.OpMakeNode, transport.OpLink, transport.OpCreate, transport.OpTemporaryFile:
		if entry := transport.CastPrefix[fuse.EntryOut](content); !entry.IsDir() {
			s.knownFiles.AddLookups(entry.NodeId, 1)
		}
	}
}

// applyForget handles a FORGET or BATCH_FORGET request.
func (s *Server) applyForget(r transport.Request) {
	for node, lookupCount := range r.ListForgottenNodes() {
		s.directories.DropLookups(node, lookupCount)
		s.knownFiles.DropLookups(node, lookupCount)
	}
}

// DropACLs implements subscription.Kernel.
func (s *Server) DropACLs() {
	for _, node := range s.knownFiles.ListNodes() {
		s.device.InvalidateInode(node)
	}
}
