package kernelcache_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/fusefs/kernelcache"
)

func TestRegistryShowsEachMountWithWritablePages(t *testing.T) {
	const readerDevice, writerDevice = 41, 42
	path := t.TempDir() + "/registry"
	writer := new(kernelcache.Registry)
	require.NoError(t, writer.Open(path, writerDevice))
	require.NoError(t, writer.NoteWritableFill())
	reader := new(kernelcache.Registry)
	require.NoError(t, reader.Open(path, readerDevice))
	for fillCount := uint64(1); fillCount <= 2; fillCount++ {
		for _, registry := range []*kernelcache.Registry{reader, writer} {
			require.Equal(t, fillCount, registry.CountWritableFills())
			require.True(t, registry.HasWritablePages(writerDevice))
			require.False(t, registry.HasWritablePages(readerDevice))
		}
		require.NoError(t, writer.Unregister())
		require.Zero(t, reader.CountWritableFills())
		require.Zero(t, writer.CountWritableFills())
		require.NoError(t, writer.NoteWritableFill())
	}
}
