package chunkio

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLimitedSlabReusesABufferOnlyAfterItsLastReference(t *testing.T) {
	s := newSlab(MessageBytes)
	s.limitTo(2*MessageBytes - 1)
	buffer := s.take()
	lastByte := buffer[MessageBytes-1:]
	require.False(t, s.addReferences(make([]byte, 1), 1))
	require.True(t, s.addReferences(lastByte, 1))
	require.True(t, s.addReferences(buffer, -1))
	require.Zero(t, cap(s.take()))
	require.True(t, s.addReferences(lastByte, -1))
	require.Same(t, &buffer[0], &s.take()[0])
}
