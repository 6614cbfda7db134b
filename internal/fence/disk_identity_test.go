package fence

import (
	"os"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func createSysfs(t *testing.T, attributes, links map[string]string) string {
	directory, files := t.TempDir(), fstest.MapFS{}
	for path, value := range attributes {
		files[path] = &fstest.MapFile{Data: []byte(value + "\n")}
	}
	for path, target := range links {
		files[path] = &fstest.MapFile{Data: []byte(directory + "/" + target), Mode: os.ModeSymlink}
	}
	require.NoError(t, os.CopyFS(directory, files))
	return directory
}

func TestAliasesHaveTheSameWWIDAndInitiator(t *testing.T) {
	sysfs := createSysfs(t, map[string]string{
		"own/wwid": "eui.1", "own/device/hostid": "a", "own/diskseq": "7",
		"second/device/wwid": "eui.1", "second/device/hostid": "a",
		"hidden/wwid": "eui.1", "hidden/device/hostid": "a", "hidden/hidden": "1",
		"other-unit/wwid": "eui.2", "other-unit/device/hostid": "a",
		"other-initiator/wwid": "eui.1", "other-initiator/device/hostid": "b",
		"path/wwid": "eui.1", "path/device/hostid": "a", "map/dm/uuid": "mpath-1",
	}, map[string]string{"path/holders/map": "map", "map/slaves/path": "path"})
	require.Equal(t, diskIdentity{WWID: "eui.1", BlockDevice: "own:7"}, readDiskIdentity(sysfs+"/own"))
	for name, expected := range map[string][]string{"own": {sysfs + "/map", sysfs + "/second"}, "map": {sysfs + "/own", sysfs + "/second"}} {
		method := &reservationMethod{directory: sysfs + "/" + name, blockDirectory: sysfs}
		method.local.diskIdentity = readDiskIdentity(method.directory)
		require.ElementsMatch(t, expected, method.listAliases([]string{"a"}), name)
	}
}

// listHostFactories returns, by method, a function that creates a process on host name, which has the disk with identity.
func listHostFactories(t *testing.T) map[string]func(name string, identity diskIdentity) Method {
	agent, target := createMockAgent(t, ""), &fakeTarget{keys: map[string]reservationKey{}}
	return map[string]func(string, diskIdentity) Method{
		MethodAgent: func(name string, identity diskIdentity) Method {
			method := agent.createMethod(t, name).(*agentMethod)
			method.local.diskIdentity = identity
			return method
		},
		MethodReservation: func(name string, identity diskIdentity) Method {
			method := target.createHost(t, name, name)
			method.local.diskIdentity = identity
			return method
		},
	}
}

func TestNodeOnAClonedUnitNeitherJoinsNorFences(t *testing.T) {
	for name, createHost := range listHostFactories(t) {
		t.Run(name, func(t *testing.T) {
			peer := attachWriter(t, createHost("a", diskIdentity{WWID: "naa.1"}), 1).Identity()
			for _, wwid := range []string{"naa.1", "eui.2", ""} {
				require.NoError(t, createHost("b", diskIdentity{WWID: wwid}).CheckPeer(peer), wwid)
			}
			clone := createHost("b", diskIdentity{WWID: "naa.2"})
			require.ErrorIs(t, clone.CheckPeer(peer), ErrOtherDisk)
			attachWriter(t, clone, 2)
			require.ErrorIs(t, clone.Fence(t.Context(), peer), ErrOtherDisk)
		})
	}
}

func TestCloneWithoutAWWIDLacksTheKeyOfALivePeer(t *testing.T) {
	original, clone := &fakeTarget{keys: map[string]reservationKey{}}, &fakeTarget{keys: map[string]reservationKey{}}
	peer := attachWriter(t, original.createHost(t, "a", "1"), 1).Identity()
	require.NoError(t, original.createHost(t, "b", "2").CheckLivePeer(t.Context(), peer))
	require.ErrorIs(t, clone.createHost(t, "b", "2").CheckLivePeer(t.Context(), peer), ErrPeerReportedOff)
}

func TestSuccessorOnAnotherBlockDeviceKeepsTheAreas(t *testing.T) {
	for name, createHost := range listHostFactories(t) {
		t.Run(name, func(t *testing.T) {
			first := attachWriter(t, createHost("a", diskIdentity{BlockDevice: "sda:1"}), 1)
			require.NoError(t, first.Close())
			for blockDevice, mayWrite := range map[string]bool{"sda:1": false, "sda:2": true, "sdb:3": true} {
				successor := createHost("a", diskIdentity{BlockDevice: blockDevice})
				w := attachWriter(t, successor, 2)
				require.Equal(t, Liveness{MayWrite: mayWrite}, InspectLiveness(successor, first.Identity()), blockDevice)
				require.NoError(t, w.Close())
			}
		})
	}
}

func TestPeerThatHasNotNoticedALostReservationDoesNotBlockARejoin(t *testing.T) {
	target := &fakeTarget{keys: map[string]reservationKey{}}
	stalled, method := attachWriter(t, target.createHost(t, "a", "1"), 1), target.createHost(t, "b", "2")
	w := attachWriter(t, method, 2)
	target.clearReservations()
	require.NoError(t, w.Close())
	require.NoError(t, method.CheckLivePeer(t.Context(), stalled.Identity()))
}
