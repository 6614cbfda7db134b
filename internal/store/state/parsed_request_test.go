package state

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/leasefs/leasefs/internal/kvproto/wire"
)

// This is why a proposer must keep its parser until Proposal.Flush.
func TestReuseOfAProposalsParserMakesReplicasDiverge(t *testing.T) {
	for isReused, expectedLeaderPair := range map[bool]string{false: "first=value", true: "other=value"} {
		var parser wire.Parser
		parsePut := func(key string) (*wire.Operation, []byte) {
			encoded := encodeCommand(t, wire.KindPut, &pb.PutRequest{Key: []byte(key), Value: []byte("value")})
			command, _, _ := cutCommand(encoded)
			parser.Reset()
			request, err := parser.ParseNext(command.Kind, command.Payload, "")
			require.NoError(t, err)
			return request, encoded
		}
		request, logged := parsePut("first")
		if isReused {
			parsePut("other")
		}
		applyEntry := func(results []*Result) []string {
			engine, err := Open(Options{Directory: t.TempDir(), RecordCacheBytes: 1 << 20, HistoryBytes: 1 << 20})
			require.NoError(t, err)
			defer engine.Close()
			require.NoError(t, engine.Apply([]Entry{{Index: 1, Term: 1, Commands: logged, Results: results}}))
			pairs, _ := readSpan(t, engine, allKeys)
			return pairs
		}
		require.Equal(t, []string{"first=value"}, applyEntry(nil), "follower")
		require.Equal(t, []string{expectedLeaderPair}, applyEntry([]*Result{{Request: request}}), "leader")
	}
}
