package fusefs

import (
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/fusefs/nodeid"
	"github.com/leasefs/leasefs/internal/fusefs/transport"
)

func TestOnlyTheLookupOfTheSameCallProvesALockedFile(t *testing.T) {
	const thread, inode = 7, 42
	source, target := nodeid.Entry{Parent: fuse.FUSE_ROOT_ID, Name: "source"}, nodeid.Entry{Parent: fuse.FUSE_ROOT_ID, Name: "target"}
	for name, c := range map[string]struct {
		nodeID, expectedInode uint64
		opcodes               []uint32
		isDirectory           bool
	}{
		"no request after the lookups": {nodeID: inode, expectedInode: inode},
		"permission checks":            {nodeID: inode, expectedInode: inode, opcodes: []uint32{transport.OpGetAttributes, transport.OpGetXattr}},
		"request of another call":      {nodeID: inode, opcodes: []uint32{transport.OpGetAttributes, transport.OpLink}},
		"second node id":               {nodeID: inode | nodeid.MovedBit},
		"name rebound to a directory":  {nodeID: inode, isDirectory: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := &Server{}
			s.lookups.store(thread, fileLookup{entry: target, preceding: &fileLookup{entry: source, inode: inode, nodeID: c.nodeID}})
			for _, opcode := range c.opcodes {
				s.lookups.noteRequest(&fuse.InHeader{Opcode: opcode, NodeId: fuse.FUSE_ROOT_ID, Caller: fuse.Caller{Pid: thread}})
			}
			if c.isDirectory {
				s.directories.AddLookup(source, inode+1)
			}
			require.Equal(t, c.expectedInode, s.findLockedFile(thread, source))
			require.Zero(t, s.findLockedFile(thread, target))
			require.Zero(t, s.findLockedFile(thread+1, source))
		})
	}
}
