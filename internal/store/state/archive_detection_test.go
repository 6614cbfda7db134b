package state_test

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/store/state"
)

// The signed bytes of this page sum to -256, which matches the empty checksum field of a tar header.
func TestEtcdBackupWithAValidTarChecksumIsNoArchive(t *testing.T) {
	t.Parallel()
	const magicOffset, checksumOffset = 16, 72
	page := make([]byte, 4096)
	copy(page[magicOffset:], "\xed\xda\x0c\xed")
	copy(page[checksumOffset:], "\x80\xc0")
	require.False(t, state.IsArchive(io.NewSectionReader(bytes.NewReader(page), 0, int64(len(page)))))
}
