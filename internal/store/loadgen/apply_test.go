package loadgen

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/leasefs/leasefs/internal/store/state"
	"github.com/leasefs/leasefs/internal/store/wire"
)

// BenchmarkApply measures the state machine alone, in ns per file, with 240,000 live files.
// The leader also encodes responses and publishes a view after each entry.
func BenchmarkApply(b *testing.B) {
	const clientCount, liveFilesPerClient, batchFiles = 48, 5000, 2
	for _, variant := range []struct {
		isLeader                  bool
		txnsPerEntry, workerBytes int
	}{{false, 6, 0}, {true, 6, 0}, {true, 96, 0}, {true, 96, 24 << 10}} {
		isLeader, txnsPerEntry := variant.isLeader, variant.txnsPerEntry
		b.Run(fmt.Sprintf("leader=%t/txns=%d/parallel=%t", isLeader, txnsPerEntry, variant.workerBytes > 0), func(b *testing.B) {
			engine, err := state.Open(state.Options{Directory: b.TempDir(), RecordCacheBytes: 256 << 20, HistoryBytes: 16 << 20, WorkerBytes: variant.workerBytes})
			require.NoError(b, err)
			defer engine.Close()
			var clients []*client
			for index := range clientCount {
				clients = append(clients, newClient(Options{Clients: clientCount, Directories: 256}, "bench/", index))
			}
			warmupCount := clientCount * liveFilesPerClient / (txnsPerEntry * batchFiles)
			entries := make([]state.Entry, warmupCount+b.N/(txnsPerEntry*batchFiles))
			results := make([]*state.Result, txnsPerEntry)
			for index := range len(entries) * txnsPerEntry {
				current, entry := clients[index%clientCount], &entries[index/txnsPerEntry]
				current.sequence++
				current.options.Retention = 1 << 62
				if len(current.live) >= liveFilesPerClient {
					current.options.Retention = 1
				}
				payload, err := proto.Marshal(&pb.TxnRequest{Success: current.buildWrites(batchFiles)})
				require.NoError(b, err)
				entry.Index, entry.Commands = uint64(index/txnsPerEntry+1), state.Command{Kind: wire.KindTxn, Payload: payload}.AppendTo(entry.Commands)
				if results[index%txnsPerEntry] = (&state.Result{}); isLeader {
					entry.Results = results
				}
			}
			for index := range entries {
				if index == warmupCount {
					b.ResetTimer()
				}
				require.NoError(b, engine.Apply(entries[index:index+1]))
				if isLeader {
					results[0].Response, err = engine.Read(&wire.Operation{Kind: wire.KindRange, Span: wire.Span{Key: "bench/"}}, nil)
					require.NoError(b, err)
					for _, result := range results {
						result.Response = result.Response[:0]
					}
				}
			}
			b.StopTimer()
		})
	}
}
