package loadgen

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/leasefs/leasefs/internal/kvproto/frame"
)

const (
	maxAttempts   = 20
	queueInterval = 500 * time.Millisecond
)

// client plays one file system node. It sends a write, then its reads, one request at a time.
type client struct {
	options    Options
	prefix     string
	index      uint64
	random     *rand.Rand
	connection *grpc.ClientConn
	// frames is nil for a server without the frame protocol.
	frames *frame.Client

	sequence       uint64
	created        []file // by the last write
	live, unlinked []file
	lastQueueDrain time.Time

	fileCount                 int64
	retryCount                int
	writeLatency, readLatency *hdrhistogram.Histogram
}

func newClient(options Options, prefix string, index int) *client {
	return &client{
		options: options, prefix: prefix, index: uint64(index), random: rand.New(rand.NewPCG(uint64(crc32.ChecksumIEEE([]byte(prefix))), uint64(index))),
		writeLatency: newHistogram(), readLatency: newHistogram(),
	}
}

// runLoad adds the files of missed periods to the next write, as the file system's group commit does.
func (current *client) runLoad(ctx context.Context, start time.Time) error {
	options := current.options
	var period time.Duration
	if options.FileRate > 0 {
		period = time.Duration(options.Clients*options.BatchFiles) * time.Second / time.Duration(options.FileRate)
	}
	due := start.Add(period * time.Duration(current.index) / time.Duration(options.Clients))
	var coldDeletions []*pb.RequestOp
	for time.Since(start) < options.Duration && ctx.Err() == nil {
		periodCount := 1
		if period == 0 {
			due = time.Now()
		} else {
			time.Sleep(time.Until(due))
			periodCount = min(1+int(time.Since(due)/period), max(48/options.BatchFiles, 1))
		}
		err := current.commitOperations(ctx, append(current.buildWrites(periodCount*options.BatchFiles), coldDeletions...))
		if err != nil {
			return err
		}
		if err := current.writeLatency.RecordValue(time.Since(due).Microseconds()); err != nil {
			return err
		}
		due = due.Add(period * time.Duration(periodCount))
		for index := range options.ReadsPerWrite {
			if err := current.readFiles(ctx, index); err != nil {
				return err
			}
		}
		if coldDeletions, err = current.readColdFiles(ctx); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// attemptTxn uses the protocol that a node would.
func (current *client) attemptTxn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	if current.frames != nil {
		return current.frames.CallTxn(ctx, request, current.options.Timeout)
	}
	ctx, cancel := context.WithTimeout(ctx, current.options.Timeout)
	defer cancel()
	return pb.NewKVClient(current.connection).Txn(ctx, request)
}

// sendTxn retries request on the current leader.
func (current *client) sendTxn(ctx context.Context, request *pb.TxnRequest) (response *pb.TxnResponse, retried bool, err error) {
	for attempt := range maxAttempts {
		if response, err = current.attemptTxn(ctx, request); err == nil {
			return response, attempt > 0, nil
		}
		current.retryCount++
		if err := current.connect(ctx); err != nil {
			return nil, true, err
		}
	}
	return nil, true, err
}

// commitOperations guards operations with the client's sequence key, so that a retry is safe.
func (current *client) commitOperations(ctx context.Context, operations []*pb.RequestOp) error {
	sequenceKey := current.buildKey(classSequence, current.index)
	current.sequence++
	response, retried, err := current.sendTxn(ctx, &pb.TxnRequest{
		Compare: []*pb.Compare{
			buildVersionCompare(current.buildKey(classAlive, current.index), 1),
			buildVersionCompare(sequenceKey, int64(current.sequence-1)),
		},
		Success: append(operations, buildPut(sequenceKey, binary.BigEndian.AppendUint64(nil, current.sequence))),
	})
	if err != nil {
		return err
	}
	if !response.Succeeded && !retried {
		return fmt.Errorf("the sequence compare of write %d of client %d failed", current.sequence, current.index)
	}
	for index, result := range response.Responses {
		if nested := result.GetResponseTxn(); nested != nil && !nested.Succeeded {
			return fmt.Errorf("a compare failed that was expected to hold: %v", operations[index].GetRequestTxn().Compare)
		}
	}
	return nil
}

// readFiles looks up the last created files and as many absent names. Every tenth read also counts
// the members and lists a page of a directory.
func (current *client) readFiles(ctx context.Context, readIndex int) error {
	var operations []*pb.RequestOp
	var expected [][]byte
	for _, created := range current.created[:min(len(current.created), 4)] {
		operations = append(operations, buildRange(&pb.RangeRequest{Key: created.entryKey}), buildRange(&pb.RangeRequest{Key: current.buildKey(classInode, created.inode)}))
		expected = append(expected, buildValue(created.inode, 1), buildValue(created.inode, 1))
		if readIndex == 0 {
			operations = append(operations, buildRange(&pb.RangeRequest{Key: current.buildKey(classEntry, created.directory, current.random.Uint64())}))
			expected = append(expected, nil)
		}
	}
	if current.random.IntN(10) == 0 {
		members, entries := current.buildKey(classAlive), current.buildKey(classEntry, current.created[0].directory)
		operations = append(operations,
			buildRange(&pb.RangeRequest{Key: members, RangeEnd: buildPrefixEnd(members), CountOnly: true}),
			buildRange(&pb.RangeRequest{Key: entries, RangeEnd: buildPrefixEnd(entries), Limit: 16, KeysOnly: true}))
	}
	responses, err := current.sendRead(ctx, operations)
	if err != nil {
		return err
	}
	for index, value := range expected {
		if found := responses[index].GetResponseRange().Kvs; (len(found) == 0) != (value == nil) || len(found) > 0 && !bytes.Equal(found[0].Value, value) {
			return fmt.Errorf("key %q has %v, expected the value %q", operations[index].GetRequestRange().Key, found, value)
		}
	}
	return nil
}

// sendRead sends operations in one transaction and records its latency.
func (current *client) sendRead(ctx context.Context, operations []*pb.RequestOp) ([]*pb.ResponseOp, error) {
	start := time.Now()
	response, _, err := current.sendTxn(ctx, &pb.TxnRequest{Success: operations})
	if err != nil {
		return nil, err
	}
	return response.Responses, current.readLatency.RecordValue(time.Since(start).Microseconds())
}
