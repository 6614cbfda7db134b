package store_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/leasefs/leasefs/test/testfs"
)

// These are the defaults of HTTP/2.
const minWindowBytes, maxFramePayloadBytes = 65535, 16384

// dialWithSmallWindows returns a client with the smallest flow control windows, and the number of its TCP connections so far.
func dialWithSmallWindows(t *testing.T, address string) (*grpc.ClientConn, *atomic.Int32) {
	var dialCount atomic.Int32
	connection, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(minWindowBytes), grpc.WithStaticConnWindowSize(minWindowBytes),
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			dialCount.Add(1)
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	return connection, &dialCount
}

// The requests add up to more than the server's window of 16 MiB.
func TestConcurrentCallsOfAllSizesShareTheWindows(t *testing.T) {
	t.Parallel()
	connection, dialCount := dialWithSmallWindows(t, startCluster(t, 1).replicas[0].clientAddress)
	ctx, cancel := context.WithTimeout(t.Context(), testfs.Timeout)
	defer cancel()
	client := pb.NewKVClient(connection)
	var callers sync.WaitGroup
	for caller := range 12 {
		callers.Go(func() {
			key := fmt.Append(nil, "key", caller)
			for _, size := range []int{0, 1, maxFramePayloadBytes - 20, minWindowBytes - 20, 1 << 20, 5, 1 << 20} {
				value := bytes.Repeat([]byte{byte(caller)}, size+caller)
				_, err := client.Put(ctx, &pb.PutRequest{Key: key, Value: value})
				assert.NoError(t, err)
				response, err := client.Range(ctx, &pb.RangeRequest{Key: key})
				if assert.NoError(t, err) && assert.Len(t, response.Kvs, 1) {
					assert.True(t, bytes.Equal(value, response.Kvs[0].Value), "size %d", len(value))
				}
			}
		})
	}
	callers.Wait()
	require.EqualValues(t, 1, dialCount.Load())
}

func TestErrorsKeepTheirCodeAndTheConnection(t *testing.T) {
	t.Parallel()
	connection, dialCount := dialWithSmallWindows(t, startCluster(t, 1).replicas[0].clientAddress)
	client, key := pb.NewKVClient(connection), []byte("key")
	_, err := client.Put(t.Context(), &pb.PutRequest{Key: key, Lease: 1})
	require.ErrorIs(t, err, rpctypes.ErrGRPCLeaseNotFound)
	err = connection.Invoke(t.Context(), "/etcdserverpb.KV/Unknown", &pb.PutRequest{}, &pb.PutResponse{})
	require.Equal(t, codes.Unimplemented, status.Code(err), "error: %v", err)
	_, err = client.Put(t.Context(), &pb.PutRequest{Key: key, Value: make([]byte, 10<<20)})
	require.Equal(t, codes.ResourceExhausted, status.Code(err), "error: %v", err)
	_, err = client.Put(t.Context(), &pb.PutRequest{Key: key})
	require.NoError(t, err)
	require.EqualValues(t, 1, dialCount.Load())
}
