package nbdclient

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyReadsTimeOutWithoutALink(t *testing.T) {
	c := &connection{pending: map[uint64]*request{}, end: func() {}}
	read, write := c.sendRequest(commandRead, make([]byte, 1), 0), c.sendRequest(commandDurableWrite, make([]byte, 1), 0)
	for range readTimeoutTicks {
		require.Len(t, c.pending, 2)
		c.countTick()
	}
	require.ErrorIs(t, read.waitForReply(), errReadTimeout)
	require.ErrorContains(t, c.checkHealth(), "has not replied for 1m0s")
	require.Empty(t, write.result)
	c.close(errRefused)
	require.ErrorIs(t, write.waitForReply(), ErrConnectionLost)
}

func TestReplyTimeoutDoublesWhileTheServerIsSilent(t *testing.T) {
	c := &connection{pending: map[uint64]*request{}, replyTimeoutTicks: minReplyTimeoutTicks}
	c.sendRequest(commandDurableWrite, make([]byte, 1), 0)
	for _, expected := range []int{10, 20, 40, 40} {
		c.link = &link{connection: c}
		for range expected {
			require.Nil(t, c.countTick())
		}
		require.Same(t, c.link, c.countTick())
	}
}
