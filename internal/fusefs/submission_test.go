package fusefs

import (
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/uring"
)

func describeEntry(offset, length uint64, flags uint32) submission {
	return submission{kind: writeSubmission, offset: offset, certainBytes: length, flags: flags}
}

func TestMayOverrideAppend(t *testing.T) {
	plain, appending, positioned := describeEntry(10, 4, 0), describeEntry(0, 4, unix.RWF_APPEND), describeEntry(10, 4, unix.RWF_NOAPPEND)
	for name, test := range map[string]struct {
		descriptorFlags uint32
		entries         []submission
		kernelSize      uint64 // 0 stands for unknown.
		expected        bool
	}{
		"no entry":                       {0, nil, 10, false},
		"RWF_APPEND":                     {0, []submission{appending}, 20, true},
		"RWF_APPEND of another length":   {0, []submission{describeEntry(0, 5, unix.RWF_APPEND)}, 10, false},
		"both, below the kernel's size":  {0, []submission{appending, plain}, 20, false},
		"both, at the kernel's size":     {0, []submission{appending, plain}, 10, true},
		"both, unknown size":             {0, []submission{appending, plain}, 0, true},
		"O_APPEND":                       {unix.O_APPEND, []submission{plain}, 20, false},
		"RWF_NOAPPEND beside an append":  {unix.O_APPEND, []submission{plain, positioned}, 20, true},
		"an append beside RWF_NOAPPEND":  {unix.O_APPEND, []submission{plain, positioned}, 10, false},
		"RWF_NOAPPEND at another offset": {unix.O_APPEND, []submission{describeEntry(8, 4, unix.RWF_NOAPPEND)}, 10, false},
	} {
		in := &fuse.WriteIn{Offset: 10, Size: 4, Flags: test.descriptorFlags}
		require.Equal(t, test.expected, mayOverrideAppend(in, test.entries, func() (uint64, bool) { return test.kernelSize, test.kernelSize != 0 }), name)
	}
}

func TestIsAtCurrentPosition(t *testing.T) {
	current, positioned := describeEntry(uring.CurrentPosition, 4, 0), describeEntry(10, 4, 0)
	registered, read := current, current
	registered.isRegistered, read.kind = true, readSubmission
	for name, test := range map[string]struct {
		queue    []submission
		expected bool
	}{
		"offset -1 is newer":              {[]submission{current, positioned}, true},
		"offset -1 is older":              {[]submission{positioned, current}, false},
		"a newer entry at another offset": {[]submission{describeEntry(14, 4, 0), current}, true},
		"a registered file":               {[]submission{registered}, false},
		"a read":                          {[]submission{read}, false},
	} {
		require.Equal(t, test.expected, transferRequest{kind: writeSubmission, offset: 10, length: 4}.isAtCurrentPosition(test.queue), name)
	}
}
