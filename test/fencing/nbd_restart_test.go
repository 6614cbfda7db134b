package fencing

import (
	"context"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/disk/nbdclient"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

func TestOutputSurvivesARestartOfTheNBDServer(t *testing.T) {
	t.Parallel()
	for name, stripeCount := range map[string]int{"one stripe": 1, "three stripes": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v := createNBDSite(t).createVolume("volume", stripeCount)
			a, b := v.startNode("a"), v.startNode("b")
			writer, content := testfs.OpenInProcess(t, a.mount+"/output", unix.O_CREAT|unix.O_WRONLY|unix.O_TRUNC), testfs.GenerateBytes(1, 1<<20)
			writer.Require(testfs.Call{Operation: testfs.Flock, Flags: unix.LOCK_EX})
			for restartCount := 1; restartCount <= 2; restartCount++ {
				for _, server := range v.servers {
					server.process.Kill()
				}
				waitForLogText(t, a.Process, "connection refused", restartCount*stripeCount)
				writer.Require(testfs.Call{Operation: testfs.Write, Data: content})
				v.startServers()
				writer.Require(testfs.Call{Operation: testfs.Fsync})
				for _, server := range v.servers {
					waitForLogText(t, server.process, "enabled writes", 2)
				}
			}
			writer.Require(testfs.Call{Operation: testfs.Close})
			require.NoError(t, unix.Rename(b.mount+"/output", b.mount+"/published"))
			testfs.RequireContent(t, b.mount+"/published", append(content, content...))
			require.Equal(t, 2, strings.Count(a.ReadLog()+b.ReadLog(), "joined the volume"))

			// The next incarnation needs the IDs of the new server processes.
			require.Zero(t, v.runAgent("off", "a"))
			waitForLogText(t, a.Process, "joined the volume", 2)
			requireRejoin(t, a.mount, b.mount)
		})
	}
}

func TestFencedNodeDoesNotResumeAfterARestartOfTheNBDServer(t *testing.T) {
	t.Parallel()
	v := createNBDSite(t).createVolume("volume", 1)
	a, b := v.startNode("a"), v.startNode("b")
	writer := testfs.OpenInProcess(t, a.mount+"/file", unix.O_CREAT|unix.O_WRONLY)
	writer.Require(testfs.Call{Operation: testfs.Write, Data: []byte("victim")})
	a.Pause()
	testfs.WriteFile(t, b.mount+"/file", "survivor")
	waitForLogText(t, b.Process, "fenced a member", 1)
	v.stopServers()
	v.startServers()
	a.Resume()
	waitForLogText(t, a.Process, "joined the volume", 2)
	require.Equal(t, 1, strings.Count(v.servers[0].process.ReadLog(), `"enabled writes" node=a`), "only the rejoin may switch the node on")
	requireRejoin(t, a.mount, b.mount)
	requireContent(t, a.mount+"/file", "survivor")
}

// scriptedOwner owns all blocks. Each ConfirmMembership reports to calls, and returns the next of answers.
type scriptedOwner struct {
	calls   chan struct{}
	answers chan bool
	// hasReleasedBlocks negates IsBlockInUse.
	hasReleasedBlocks atomic.Bool
}

func (o *scriptedOwner) ConfirmMembership(ctx context.Context) (isMember bool, err error) {
	o.calls <- struct{}{}
	select {
	case isMember = <-o.answers:
		return isMember, nil
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

func (o *scriptedOwner) IsBlockInUse(context.Context, int64, time.Duration) (bool, error) {
	return !o.hasReleasedBlocks.Load(), nil
}

// restartScenario is a client of the export "a", which has written ones at scratchOffset.
type restartScenario struct {
	*nbdVolume
	device *disk.Device
	owner  *scriptedOwner
	write  errgroup.Group
}

func createRestartScenario(t *testing.T, stripeCount int) *restartScenario {
	s := &restartScenario{nbdVolume: createNBDSite(t).createVolume("volume", stripeCount)}
	s.device, s.owner = openDisk(t, s.getDiskURL("a")), &scriptedOwner{calls: make(chan struct{}, 100), answers: make(chan bool, 100)}
	_, err := s.device.ReadSuperblock()
	require.NoError(t, err)
	require.Zero(t, s.runAgent("on", "a"))
	s.device.SetOwner(s.owner)
	require.NoError(t, s.device.WriteAt(fillBlocks(1, disk.BlockSize), scratchOffset))
	return s
}

// restartDuringWrite returns with a pending write of twos after the block of ones.
func (s *restartScenario) restartDuringWrite(whileStopped func()) {
	s.stopServers()
	s.write.Go(func() error { return s.device.WriteAt(fillBlocks(2, disk.BlockSize), scratchOffset+disk.BlockSize) })
	whileStopped()
	s.startServers()
}

func (s *restartScenario) requireEndedSession(expectedReason string) {
	err := s.write.Wait()
	require.ErrorIs(s.t, err, nbdclient.ErrConnectionLost)
	require.ErrorContains(s.t, err, expectedReason)
	actual := disk.AllocateAligned(disk.BlockSize)
	require.NoError(s.t, openDisk(s.t, s.servers[0].diskPath).ReadAt(actual, scratchOffset+disk.BlockSize))
	testfs.RequireBytes(s.t, fillBlocks(0, disk.BlockSize), actual, "the block of the pending write")
}

func TestSessionDoesNotRegainItsAccessAfterAFence(t *testing.T) {
	t.Parallel()
	for name, runCase := range map[string]func(s *restartScenario){
		"before the restart": func(s *restartScenario) {
			s.owner.answers <- false
			s.requireEndedSession("lost its membership")
		},
		"after the confirmation": func(s *restartScenario) {
			require.Zero(s.t, s.runAgent("off", "a"))
			s.owner.answers <- true
			s.requireEndedSession("was switched off")
		},
		"and the switch of a successor": func(s *restartScenario) {
			require.Zero(s.t, s.runAgent("on", "a"))
			s.requireEndedSession("has replaced the session")
		},
		"between the confirmation and another restart": func(s *restartScenario) {
			s.servers[0].process.Pause()
			s.owner.answers <- true
			harness.WaitUntil(s.t, "the client has ended its link", func() bool { return s.device.CheckConnections() != nil })
			s.servers[0].process.Kill()
			s.owner.answers <- false
			s.startServers()
			s.requireEndedSession("lost its membership")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := createRestartScenario(t, 1)
			s.restartDuringWrite(func() {})
			<-s.owner.calls
			require.Equal(t, agentExitCodeOff, s.runAgent("status", "a"))
			runCase(s)
		})
	}
}

func TestSessionDoesNotResumeOnAnOlderCopyOfItsDisk(t *testing.T) {
	t.Parallel()
	for name, isOwned := range map[string]bool{"own block": true, "block that another node has reused": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := createRestartScenario(t, 1)
			s.owner.hasReleasedBlocks.Store(!isOwned)
			s.owner.answers <- true
			s.restartDuringWrite(func() { testfs.Overwrite(t, s.servers[0].diskPath, scratchOffset, make([]byte, disk.BlockSize)) })
			if isOwned {
				s.requireEndedSession("older copy")
			} else {
				require.NoError(t, s.write.Wait())
			}
		})
	}
}

func TestOutputFailsAfterARollbackOfItsPublishedBlocks(t *testing.T) {
	t.Parallel()
	v := createNBDSite(t).createVolume("volume", 1)
	a, b := v.startNode("a"), v.startNode("b")
	olderCopy, err := os.ReadFile(v.servers[0].diskPath)
	require.NoError(t, err)
	writer := testfs.OpenInProcess(t, a.mount+"/output", unix.O_CREAT|unix.O_WRONLY)
	writer.Require(testfs.Call{Operation: testfs.Write, Data: testfs.GenerateBytes(1, 1<<20)})
	harness.WaitUntil(t, "the node has published the write", func() bool {
		info, err := os.Stat(b.mount + "/output")
		return err == nil && info.Size() == 1<<20
	})
	client, err := kv.Connect(t.Context(), kv.Config{Endpoints: strings.Split(v.endpoints, ","), Volume: v.name})
	require.NoError(t, err)
	defer client.Close()
	harness.WaitUntil(t, "the node has released its areas", func() bool {
		snapshot, err := client.Read(t.Context(), kv.List(meta.ClassAreaOwner.Key()))
		return err == nil && len(snapshot.Results[0].Pairs) == 0
	})
	v.stopServers()
	testfs.Overwrite(t, v.servers[0].diskPath, 0, olderCopy)
	v.startServers()
	waitForLogText(t, a.Process, "older copy", 1)
	waitForLogText(t, a.Process, "joined the volume", 2)
	require.Equal(t, unix.EIO, writer.Run(testfs.Call{Operation: testfs.Fsync}).Errno)
}

func TestSessionWaitsWhileItsServersHaveEachOthersStripes(t *testing.T) {
	t.Parallel()
	s := createRestartScenario(t, 2)
	paths := s.listDiskPaths()
	s.restartDuringWrite(func() { s.servers[0].diskPath, s.servers[1].diskPath = paths[1], paths[0] })
	for _, server := range s.servers {
		waitForLogText(t, server.process, `"NBD connection ended" node=a`, 2)
	}
	require.Empty(t, s.owner.calls)
	for range cap(s.owner.answers) {
		s.owner.answers <- true
	}
	s.restartWithDisks(paths...)
	require.NoError(t, s.write.Wait())
}

// The nodes of the original store stay members there, so only the stamp keeps them from resuming after a restart of the server.
func TestRecoveryFencesNBDNodesAgainAfterItsStamp(t *testing.T) {
	t.Parallel()
	v := createNBDSite(t).createVolume("volume", 1)
	node := v.startNode("a")
	copyVolumeKeys(t, v, "restored")
	node.Pause()
	harness.Run(t, append(append([]string{"recover"}, v.listNodeFlags("admin")...), "--volume", "restored")...).RequireSuccess(t)
	require.Equal(t, 3, strings.Count(v.servers[0].process.ReadLog(), `"disabled writes" node=a`), "two fences precede the stamp")
}

func TestRecoveryIgnoresAnOldFenceOfARetiredHost(t *testing.T) {
	t.Parallel()
	v := createNBDSite(t).createVolume("volume", 1)
	v.startNode("a").Kill()
	harness.Run(t, slices.Concat([]string{"fence", "a"}, v.listVolumeFlags("admin"), v.listFenceFlags())...).RequireSuccess(t)
	v.stopServers()
	delete(v.servers[0].exportAddresses, "a")
	v.startServers()
	recoverCommand := append([]string{"recover"}, v.listNodeFlags("admin")...)
	// Until a node has joined, the fence may be that of an interrupted recovery.
	harness.Run(t, recoverCommand...).RequireFailure(t, "leasefs fence release a")
	v.startNode("b").Terminate()
	harness.Run(t, recoverCommand...).RequireSuccess(t)
}
