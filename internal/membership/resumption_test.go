package membership_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/admin"
	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// resumableWriter records the argument of SetOwner.
type resumableWriter struct {
	fence.Writer
	owner disk.Owner
}

func (w *resumableWriter) SetOwner(owner disk.Owner) { w.owner = owner }

func TestMembershipIsNotConfirmedOnceAFenceCanStart(t *testing.T) {
	for name, isRecovery := range map[string]bool{"revoked lease": false, "recovery of another copy": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				original, restored := formatStoreCopies(t)
				member := original.Join(original.NewConfig(nil, nil))
				synctest.Wait()
				writer := &resumableWriter{Writer: member.Writer}
				member.Writer = writer
				member.EnableResumption(nil)
				isMember, err := writer.owner.ConfirmMembership(t.Context())
				require.NoError(t, err)
				require.True(t, isMember)

				if isRecovery {
					require.NoError(t, admin.RecoverVolume(t.Context(), restored.NewConfig(nil, nil)))
				} else {
					var operation kv.Operation
					operation.Delete(meta.ClassAlive.Key(member.ID))
					_, err = original.Client.Apply(t.Context(), &operation)
					require.NoError(t, err)
				}
				require.NoError(t, member.Lifetime.Err(), "the member has already noticed")
				isMember, err = writer.owner.ConfirmMembership(t.Context())
				require.NoError(t, err)
				require.False(t, isMember)
			})
		})
	}
}
