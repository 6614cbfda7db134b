package lock

import (
	"context"
	"slices"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// renewalRequestSuffix follows the sender in the ClassRecall key of RequestRenewals. A node of 0.6 takes that key for a notification.
const renewalRequestSuffix = 9

// IsRenewalRequest reports whether RequestRenewals has written a ClassRecall key.
func IsRenewalRequest(recallKey string) bool {
	return meta.GetKeyNumber(recallKey, 3) == renewalRequestSuffix
}

// RequestRenewals asks each of appenders to renew its meta.ClassAppender key of inode now, and does not wait for that.
func (m *Manager) RequestRenewals(ctx context.Context, inode uint64, appenders []uint64) error {
	for pending := range slices.Chunk(appenders, kv.MaxWidth) {
		request := notification{sender: m.incarnation, inode: inode, pending: pending, suffix: renewalRequestSuffix}
		if err := request.send(ctx); err != nil {
			return err
		}
	}
	return nil
}
