package fusefs

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

// A node is a member, and so gets broadcasts, before its server has a connection.
func TestRenameBroadcastWaitsForTheConnection(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, NewServer().FollowRename(ctx, 2), context.Canceled)
}
