package frame

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

// A paced client leaves the last byte of each input in its socket.
func TestPacedClientReceivesResponsesOfEachLength(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, server *testServer, client *Client) {
		for round := range 30 {
			server.pacing.interval.Store(int64(min(round%5, 1)) * int64(sendIntervalUnit))
			for _, length := range []int{1, 2, 1500, 1, MaxPayloadBytes, 1, 3 * MaxPayloadBytes, 40_000, 40_000} {
				payload := bytes.Repeat([]byte{byte(round)}, length)
				response, err := client.Call(t.Context(), Message{Kind: KindTxn, Argument: echoInline, Payload: payload}, testTimeout)
				require.NoError(t, err)
				require.True(t, bytes.Equal(payload, response.Payload), "response of %d bytes", length)
			}
		}
	})
}
