package kv

import (
	"context"
	"errors"
	"math"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/leasefs/leasefs/internal/kvproto/frame"
)

// MissingLeaseAge is the age of a lease that does not exist.
const MissingLeaseAge = time.Duration(math.MaxInt64)

// LeaseAgeReader is a Backend that implements Client.ReadLeaseAge.
type LeaseAgeReader interface {
	ReadLeaseAge(ctx context.Context, lease int64) (time.Duration, error)
}

// ReadLeaseAge returns the time since the last renewal of lease or the last election, rounded up to whole seconds.
func (c *Client) ReadLeaseAge(ctx context.Context, lease int64) (age time.Duration, err error) {
	reader, isReader := c.backend.(LeaseAgeReader)
	if !isReader {
		return 0, errors.ErrUnsupported
	}
	err = c.retryCall(ctx, func(ctx context.Context) error {
		age, err = reader.ReadLeaseAge(ctx, lease)
		return err
	})
	return age, err
}

func (b *grpcBackend) ReadLeaseAge(ctx context.Context, lease int64) (time.Duration, error) {
	connection, response := b.route.Load().connection, &pb.LeaseTimeToLiveResponse{}
	isSent, err := b.transports[connection].tryCallLease(ctx, frame.KindLeaseAge, lease, response)
	if !isSent {
		response, err = pb.NewLeaseClient(connection).LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: lease})
	}
	if err := b.checkResponse(response.GetHeader().GetClusterId(), err); err != nil {
		return 0, err
	} else if response.GetGrantedTTL() == 0 {
		return MissingLeaseAge, nil
	}
	return time.Duration(response.GetGrantedTTL()-response.GetTTL()) * time.Second, nil
}
