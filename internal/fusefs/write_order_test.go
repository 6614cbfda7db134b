package fusefs

import (
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
)

func TestOnlyAnAdjacentWriteWaitsAndInheritsTheError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var order writeOrder
		for unique, offset := range []uint64{0, 10, 50} {
			order.enqueue(&fuse.WriteIn{InHeader: fuse.InHeader{Unique: uint64(unique)}, Offset: offset, Size: 10})
		}
		require.NoError(t, order.waitForTurn(0))
		require.NoError(t, order.waitForTurn(2))
		result := make(chan error, 1)
		go func() { result <- order.waitForTurn(1) }()
		order.finish(2, nil)
		synctest.Wait()
		require.Empty(t, result)
		order.finish(0, syscall.ENOSPC)
		require.ErrorIs(t, <-result, syscall.ENOSPC)
	})
}

func TestWriteOfAnotherThreadDoesNotInheritTheError(t *testing.T) {
	var order writeOrder
	for unique, write := range []struct {
		thread uint32
		offset uint64
	}{{1, 0}, {2, 10}, {1, 10}} {
		in := &fuse.WriteIn{Offset: write.offset, Size: 10}
		in.Unique, in.Pid = uint64(unique), write.thread
		order.enqueue(in)
	}
	order.finish(0, syscall.EINTR)
	require.NoError(t, order.waitForTurn(1))
	require.ErrorIs(t, order.waitForTurn(2), syscall.EINTR)
}
