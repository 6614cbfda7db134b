package vfs_test

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/vfs"
)

func TestGrantsAccess(t *testing.T) {
	const read, write = 4, 2
	acl := []byte{2, 0, 0, 0}
	// user::rw-, user:11:rwx, user:12:---, group::r--, group:21:rw-, group:22:---, mask::rw-, other::r--
	for _, entry := range [][3]uint32{{1, 6, 0}, {2, 7, 11}, {2, 0, 12}, {4, 4, 0}, {8, 6, 21}, {8, 0, 22}, {0x10, 6, 0}, {0x20, 4, 0}} {
		acl = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(acl, entry[0]|entry[1]<<16), entry[2])
	}
	withACL, plain := vfs.Attributes{Mode: 0o664, UID: 10, GID: 20, ACL: string(acl)}, vfs.Attributes{Mode: 0o424, UID: 10, GID: 20}
	for name, testCase := range map[string]struct {
		file                          vfs.Attributes
		uid, group, required          uint32
		mayHaveOtherGroups, isGranted bool
	}{
		"the owner ignores the group":          {plain, 10, 20, write, false, false},
		"the group":                            {plain, 13, 20, write, false, true},
		"the group ignores others":             {plain, 13, 20, read, false, false},
		"others":                               {plain, 13, 30, read, false, true},
		"others with unknown groups":           {plain, 13, 30, read, true, false},
		"a named user":                         {withACL, 11, 30, read | write, false, true},
		"the mask":                             {withACL, 11, 30, 1, false, false},
		"a denied user":                        {withACL, 12, 21, read, false, false},
		"the owning group is not the mask":     {withACL, 13, 20, write, false, false},
		"a named group":                        {withACL, 13, 21, read | write, true, true},
		"a denied group":                       {withACL, 13, 22, read, false, false},
		"others with an ACL":                   {withACL, 13, 30, read, false, true},
		"others that may be in a denied group": {withACL, 13, 30, read, true, false},
	} {
		require.Equal(t, testCase.isGranted, testCase.file.GrantsAccess(testCase.uid, []uint32{testCase.group}, testCase.mayHaveOtherGroups, testCase.required), name)
	}
}
