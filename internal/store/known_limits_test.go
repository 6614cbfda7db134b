package store_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/leasefs/leasefs/test/knownbug"
)

// readValueWithin retries a linearizable read of "key" until timeout.
func (replica *testReplica) readValueWithin(t *testing.T, timeout time.Duration) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	for ; ; time.Sleep(10 * time.Millisecond) {
		response, err := pb.NewKVClient(replica.connection).Range(ctx, &pb.RangeRequest{Key: []byte("key")})
		if err == nil {
			require.Len(t, response.Kvs, 1)
			return string(response.Kvs[0].Value), nil
		} else if ctx.Err() != nil {
			return "", err
		}
	}
}

// A rebooted replica cannot tell its intact disk from one that was rolled back, so it waits for every other voter.
func TestIntactMajorityServesAfterAReboot(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3)
	survivor, others := cluster.findRoles()
	survivor.putKey(t, "key", "value")
	others[0].process.Kill()
	others[1].process.Terminate()
	others[1].simulateReboot(t)
	cluster.startReplica(others[1])
	_, err := others[1].readValueWithin(t, 5*time.Second)
	knownbug.ExpectViolation(t, "E1", "code = (DeadlineExceeded|Unavailable)", err)

	cluster.startReplica(others[0])
	survivor.requireValue(t, "key", "value")
}
