package meta_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

// A build that does not revoke long leases would wait an hour for a dead member, so it must fail to decode the record.
func TestOnlyALongLeaseChangesTheMarkerOfAMember(t *testing.T) {
	for _, hasLongLease := range []bool{false, true} {
		expected := meta.Member{Incarnation: 7, NodeName: "a", HasMarker: true, HasLongLease: hasLongLease}
		value := expected.Encode()
		require.Equal(t, hasLongLease, value[0] != 3)
		require.False(t, json.Valid(value))
		actual, err := meta.DecodeMember(kv.Pair{Key: meta.ClassMember.Key(7), Value: value})
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
