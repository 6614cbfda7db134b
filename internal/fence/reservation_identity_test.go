package fence

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckDistinctHosts(t *testing.T) {
	shared := []string{"iqn.b"}
	local := reservationTarget{Hostname: "a", NodeName: "n1", BootID: "1", ProductUUID: "x", Initiators: []string{"iqn.a", "iqn.b"}}
	for name, test := range map[string]struct {
		peer     reservationTarget
		expected error
	}{
		"another host":              {reservationTarget{Hostname: "b", ProductUUID: "y", Initiators: []string{"iqn.c"}}, nil},
		"duplicate firmware UUID":   {reservationTarget{Hostname: "b", ProductUUID: "x"}, nil},
		"clone":                     {reservationTarget{Hostname: "b", ProductUUID: "y", Initiators: shared}, ErrSharedInitiator},
		"clone with the same names": {reservationTarget{Hostname: "a", NodeName: "n1", ProductUUID: "y", Initiators: shared}, ErrSharedInitiator},
		"earlier boot":              {reservationTarget{Hostname: "a", ProductUUID: "x", Initiators: shared}, ErrIdentityInUse},
		"earlier boot without UUID": {reservationTarget{Hostname: "a"}, ErrIdentityInUse},
		"container":                 {reservationTarget{Hostname: "b", BootID: "1", Initiators: shared}, ErrIdentityInUse},
		"container in earlier boot": {reservationTarget{Hostname: "b", NodeName: "n1", ProductUUID: "x", Initiators: shared}, ErrIdentityInUse},
	} {
		test.peer.Key = test.peer.generateKey()
		require.ErrorIs(t, local.checkDistinct(test.peer), test.expected, name)
	}
}
