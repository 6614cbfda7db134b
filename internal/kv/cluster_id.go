package kv

import (
	"fmt"
	"maps"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/leasefs/leasefs/internal/kvproto/wire"
)

// A client uses one cluster for its whole life. Endpoints of any other count as unreachable.

func (answer probe) getClusterID() uint64 { return answer.status.GetHeader().GetClusterId() }

func getTargetAddress(connection *grpc.ClientConn) string {
	return strings.TrimPrefix(connection.Target(), targetScheme)
}

func countClusters(probes map[*grpc.ClientConn]probe) wire.EndpointClusters {
	clusters := wire.EndpointClusters{}
	for connection, answer := range probes {
		clusters.AddEndpoint(getTargetAddress(connection), answer.getClusterID())
	}
	return clusters
}

// selectOwnProbe is selectProbe for the endpoints of the client's cluster. Before the first route, that is the one
// that the endpoints agree on. A failed probe does not erase an endpoint's cluster ID, which would resolve a conflict at random.
func (b *grpcBackend) selectOwnProbe(probes map[*grpc.ClientConn]probe) (best probe, isConfirmed bool, err error) {
	clusterID := b.clusterID
	if clusterID == 0 {
		for connection, answer := range probes {
			if answer.getClusterID() != 0 {
				b.initialProbes[connection] = answer
			}
		}
		if clusterID, err = countClusters(b.initialProbes).SelectCluster(len(b.connections)); err != nil {
			return probe{}, false, err
		}
	}
	own := maps.Clone(probes)
	for connection, answer := range probes {
		if err := checkClusterID(answer.getClusterID(), clusterID); err != nil && answer.status != nil {
			own[connection] = probe{connection: connection, err: fmt.Errorf("%s: %w", getTargetAddress(connection), err)}
		}
	}
	return selectProbe(own, len(b.connections))
}

// detectReplacement fails all later calls if no endpoint has the client's cluster and most have one other, as after a restore.
func (b *grpcBackend) detectReplacement(probes map[*grpc.ClientConn]probe) {
	clusters := countClusters(probes)
	for other := range clusters {
		if b.clusterID != 0 && clusters[b.clusterID] == nil && clusters.HasMajority(other, len(b.connections)) {
			b.isReplaced.Store(true)
		}
	}
}

func checkClusterID(actual, expected uint64) error {
	if actual == expected {
		return nil
	}
	return status.Errorf(codes.Unavailable, "the endpoint belongs to cluster %x, expected cluster %x", actual, expected)
}

// checkResponse passes on err, or fails for a response from another cluster.
func (b *grpcBackend) checkResponse(clusterID uint64, err error) error {
	switch {
	case b.isReplaced.Load():
		return fmt.Errorf("%w (another cluster has replaced cluster %x)", ErrStoreRolledBack, b.clusterID)
	case err != nil:
		return err
	}
	return checkClusterID(clusterID, b.clusterID)
}

// readClusterID returns 0 if an encoded TxnResponse has none. It leaves decoding errors to readResponse.
func readClusterID(response []byte) (clusterID uint64) {
	var decoder txnDecoder
	decoder.readFields(wire.ViewAsString(response), func(field wire.FieldReader) {
		if field.Number == responseHeader {
			clusterID = uint64(decoder.readInteger(field.Bytes, headerClusterID, int64(clusterID)))
		}
	})
	return clusterID
}
