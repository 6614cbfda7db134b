package fusefs

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestShortWritesRefusesEveryContinuation(t *testing.T) {
	const mib = 1 << 20
	type request struct {
		offset uint64
		length uint32
		data   string
		fails  bool
	}
	shortWrite := []request{{0, mib, "first", false}, {mib, mib, "second", true}}
	for name, c := range map[string]struct {
		earlier       []request
		last          request
		fileSizeLimit uint64
		isRefused     bool
	}{
		"continuation":                     {earlier: shortWrite, last: request{length: mib, data: "second"}, isRefused: true},
		"partly pinned continuation":       {earlier: shortWrite, last: request{length: 3, data: "sec"}, isRefused: true},
		"continuation after another write": {earlier: append(shortWrite[:2:2], request{0, 5, "other", false}), last: request{length: mib, data: "second"}, isRefused: true},
		"first of two continuations": {
			earlier: append(shortWrite[:2:2], request{4 * mib, 256, "third", false}, request{4*mib + 256, 1, "s", true}),
			last:    request{length: mib, data: "second"}, isRefused: true,
		},
		"unknown data":                 {earlier: []request{shortWrite[0], {mib, mib, "", true}}, last: request{length: mib, data: "any"}, isRefused: true},
		"write up to RLIMIT_FSIZE":     {last: request{offset: 1, length: 5, data: "first"}, fileSizeLimit: 6, isRefused: true},
		"retry of the whole write":     {earlier: shortWrite, last: request{length: mib, data: "first"}},
		"retry of the rest":            {earlier: shortWrite, last: request{offset: mib, length: mib, data: "second"}},
		"failure after an uncut write": {earlier: []request{{0, 255, "first", false}, {255, mib, "second", true}}, last: request{length: mib, data: "second"}},
		"failure after a gap":          {earlier: []request{shortWrite[0], {2 * mib, mib, "second", true}}, last: request{length: mib, data: "second"}},
	} {
		t.Run(name, func(t *testing.T) {
			var writes shortWrites
			for _, earlier := range c.earlier {
				r := transferRequest{offset: earlier.offset, length: earlier.length}
				if mayBeLaterPiece := writes.startRequest(r); earlier.fails {
					writes.noteFailure(r, []byte(earlier.data), mayBeLaterPiece)
				}
			}
			if c.fileSizeLimit == 0 {
				c.fileSizeLimit = unix.RLIM_INFINITY
			}
			err := writes.checkRingRequest(transferRequest{offset: c.last.offset, length: c.last.length}, []byte(c.last.data), c.fileSizeLimit)
			require.Equal(t, c.isRefused, err != nil)
		})
	}
}
