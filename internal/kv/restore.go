package kv

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/leasefs/leasefs/internal/kvproto/wire"
)

// ReadRestoreRevision returns the revision at which the bundled store was last restored from a backup.
// It returns 0 if there was no restore, and for etcd, which records none.
func (c *Client) ReadRestoreRevision(ctx context.Context) (int64, error) {
	return c.readStoreKeyRevision(ctx, wire.RestoreKey)
}

// ReadCopyRevision is ReadRestoreRevision for the last start of all replicas from copied directories.
func (c *Client) ReadCopyRevision(ctx context.Context) (int64, error) {
	return c.readStoreKeyRevision(ctx, wire.CopyKey)
}

func (c *Client) readStoreKeyRevision(ctx context.Context, key string) (int64, error) {
	var request txnEncoder
	request.appendQuery(txnSuccess, Get(key))
	response, err := c.transact(ctx, &request)
	if status.Code(err) == codes.PermissionDenied {
		return 0, nil // An etcd role may cover only the volume's prefix.
	} else if err != nil || len(response.results) == 0 {
		return 0, err
	}
	return response.results[0].GetFirst().ModRevision, nil
}
