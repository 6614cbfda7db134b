package fence

import (
	"os"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestCheckDistinctHosts(t *testing.T) {
	shared := []string{"iqn.b"}
	local := reservationTarget{Hostname: "a", NodeName: "n1", BootID: "1", ProductUUID: "x", MACAddresses: []string{"m1", "m2"}, Initiators: []string{"iqn.a", "iqn.b"}}
	for name, test := range map[string]struct {
		peer     reservationTarget
		expected error
	}{
		"another host":              {reservationTarget{Hostname: "b", ProductUUID: "y", Initiators: []string{"iqn.c"}}, nil},
		"duplicate firmware UUID":   {reservationTarget{Hostname: "b", ProductUUID: "x"}, nil},
		"clone":                     {reservationTarget{Hostname: "b", ProductUUID: "y", Initiators: shared}, ErrSharedInitiator},
		"clone with the same names": {reservationTarget{Hostname: "a", NodeName: "n1", ProductUUID: "y", Initiators: shared}, ErrSharedInitiator},
		"clone with the same UUID":  {reservationTarget{Hostname: "a", ProductUUID: "x", MACAddresses: []string{"m3"}}, ErrSharedInitiator},
		"clone with the node name":  {reservationTarget{Hostname: "b", NodeName: "n1", ProductUUID: "x", MACAddresses: []string{"m3"}, Initiators: shared}, ErrSharedInitiator},
		"one replaced adapter":      {reservationTarget{Hostname: "a", ProductUUID: "x", MACAddresses: []string{"m2", "m3"}}, ErrIdentityInUse},
		"earlier boot":              {reservationTarget{Hostname: "a", ProductUUID: "x", Initiators: shared}, ErrIdentityInUse},
		"earlier boot without UUID": {reservationTarget{Hostname: "a"}, ErrIdentityInUse},
		"container":                 {reservationTarget{Hostname: "b", BootID: "1", Initiators: shared}, ErrIdentityInUse},
		"container in earlier boot": {reservationTarget{Hostname: "b", NodeName: "n1", ProductUUID: "x", Initiators: shared}, ErrIdentityInUse},
	} {
		test.peer.Key = test.peer.generateKey()
		require.ErrorIs(t, local.checkDistinct(test.peer), test.expected, name)
	}
}

func TestReadMACAddresses(t *testing.T) {
	directory, files := t.TempDir(), fstest.MapFS{}
	for path, value := range map[string]string{
		"eth0/address": "m0", "eth0/addr_assign_type": "0", "eth0/device": "",
		"eth1/address": "bond", "eth1/addr_assign_type": "3", "eth1/bonding_slave/perm_hwaddr": "m1",
		"eth2/address": "random", "eth2/addr_assign_type": "1", "eth2/device": "",
		"lo/address": "zero", "lo/addr_assign_type": "0",
	} {
		files[path] = &fstest.MapFile{Data: []byte(value + "\n")}
	}
	require.NoError(t, os.CopyFS(directory, files))
	require.Equal(t, []string{"m0", "m1"}, readMACAddresses(directory))
}
