package fence

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/disk"
)

var roundCount = flag.Int("fence-rounds", 20, "number of victims in each test of in-flight writes")

func TestStoppedWriterLandsOnlyWithoutFence(t *testing.T) {
	for _, isFenced := range []bool{false, true} {
		device := createDisk(t, t.TempDir())
		victim := startVictim(t, waitBeforeSystemCall, device)
		victim.stop(t)
		method := createMethod(t, Config{}, device)
		require.NoError(t, method.CheckPeer(victim.identity))
		if isFenced {
			require.NoError(t, method.Fence(t.Context(), victim.identity))
		}
		result := victim.resumeAndWait(t)
		hasLanded := bytes.HasPrefix(readDisk(t, device, lateWriteOffset, disk.BlockSize), []byte("late"))
		require.Equal(t, !isFenced, hasLanded, "victim's result: %s", result)
	}
}

// countLateWrites calls cutOff on victims that write continuously, and returns the number of victims
// that changed the disk after cutOff had returned.
func countLateWrites(t *testing.T, cutOff func(method *fileMethod, victim *victimProcess)) int {
	device := createDisk(t, t.TempDir())
	require.NoError(t, device.WriteAt(disk.AllocateAligned(streamCount*streamLength), 0))
	method := createMethod(t, Config{}, device).(*fileMethod)
	readLastBlocks := func() (blocks []byte) {
		for stream := range int64(streamCount) {
			blocks = append(blocks, readDisk(t, device, (stream+1)*streamLength-disk.BlockSize, disk.BlockSize)...)
		}
		return blocks
	}
	random := rand.New(rand.NewPCG(1, 2))
	lateCount := 0
	for range *roundCount {
		victim := startVictim(t, writeContinuously, device)
		time.Sleep(time.Duration(random.Int64N(int64(10 * time.Millisecond))))
		cutOff(method, victim)
		atFence := readLastBlocks()
		require.Contains(t, victim.resumeAndWait(t), ErrFenced.Error())
		if !bytes.Equal(atFence, readLastBlocks()) {
			lateCount++
		}
	}
	t.Logf("%d of %d victims wrote late", lateCount, *roundCount)
	return lateCount
}

func TestConcurrentFencersDrainRunningWriter(t *testing.T) {
	require.Zero(t, countLateWrites(t, func(method *fileMethod, victim *victimProcess) {
		// The disk is examined as soon as the first of the fencers returns.
		results := make(chan error, 3)
		for range cap(results) {
			go func() { results <- method.Fence(context.Background(), victim.identity) }()
		}
		require.NoError(t, <-results)
		t.Cleanup(func() {
			for range cap(results) - 1 {
				require.NoError(t, <-results)
			}
		})
	}))
}

func TestFenceCutsOffWriterStoppedAtRandomInstruction(t *testing.T) {
	require.Zero(t, countLateWrites(t, func(method *fileMethod, victim *victimProcess) {
		victim.stop(t)
		require.NoError(t, method.Fence(t.Context(), victim.identity))
	}))
}

func TestFenceOfKilledWriter(t *testing.T) {
	device := createDisk(t, t.TempDir())
	method := createMethod(t, Config{}, device)
	for range *roundCount {
		victim := startVictim(t, writeContinuously, device)
		require.NoError(t, victim.command.Process.Kill())
		// The victim is exiting or a zombie, and is not reaped until the test ends.
		var group errgroup.Group
		group.Go(func() error { return method.CheckPeer(victim.identity) })
		group.Go(func() error { return method.Fence(t.Context(), victim.identity) })
		require.NoError(t, group.Wait())
	}
}

func editIdentity(t *testing.T, identity Identity, edit func(target *fileTarget)) Identity {
	t.Helper()
	target, err := decodeIdentity[fileTarget](MethodFile, identity)
	require.NoError(t, err)
	edit(&target)
	identity, err = encodeIdentity(MethodFile, target)
	require.NoError(t, err)
	return identity
}

func TestFileFenceDecidesByIdentity(t *testing.T) {
	method := createMethod(t, Config{}, createDisk(t, t.TempDir()))
	w := attachWriter(t, method, 1)
	for _, test := range []struct {
		name          string
		edit          func(target *fileTarget)
		expectedError string
	}{
		{"previous boot", func(v *fileTarget) { v.Process.BootID, v.DiskFile.Device = "previous", 0 }, ""},
		{"reused pid and descriptor", func(v *fileTarget) { v.Token++ }, ""},
		{"other host", func(v *fileTarget) { v.Process.BootID, v.DiskFile.BirthTime = "other", 1 }, "one host"},
		{"copy of the disk file", func(v *fileTarget) { v.DiskFile.Inode++ }, "another disk file"},
		{"other PID namespace", func(v *fileTarget) { v.Process.PIDNamespace = "pid:[1]" }, "PID namespaces"},
	} {
		t.Run(test.name, func(t *testing.T) {
			identity := editIdentity(t, w.Identity(), test.edit)
			for _, err := range []error{method.CheckPeer(identity), method.Fence(t.Context(), identity)} {
				if test.expectedError == "" {
					require.NoError(t, err)
				} else {
					require.ErrorContains(t, err, test.expectedError)
				}
			}
			require.NoError(t, w.Write(0, [][]byte{{1}}))
		})
	}
}

func TestMissingBufferFileIsNoProofOfDeath(t *testing.T) {
	method := createMethod(t, Config{}, createDisk(t, t.TempDir()))
	victim, bystander := attachWriter(t, method, 1), attachWriter(t, method, 2)
	for _, descriptor := range []int{1 << 20, bystander.(*writer).buffers.descriptor} {
		identity := editIdentity(t, victim.Identity(), func(v *fileTarget) { v.BufferDescriptor = descriptor })
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		require.ErrorContains(t, method.Fence(ctx, identity), "write buffers are inaccessible")
		cancel()
	}
	require.NoError(t, bystander.Write(0, [][]byte{{1}}))
}

func TestCopiedDiskIsUsableAfterItsWriterExits(t *testing.T) {
	victim := startVictim(t, waitBeforeSystemCall, createDisk(t, t.TempDir()))
	method := createMethod(t, Config{}, createDisk(t, t.TempDir()))
	require.ErrorContains(t, method.Fence(t.Context(), victim.identity), "another disk file")
	victim.resumeAndWait(t)
	require.NoError(t, method.Fence(t.Context(), victim.identity))
}

func TestVictimInOtherNamespace(t *testing.T) {
	pidNamespace := []string{"unshare", "--pid", "--kill-child", "--mount-proc"}
	if err := exec.Command(pidNamespace[0], append(pidNamespace[1:], "true")...).Run(); err != nil {
		t.Skipf("cannot create namespaces: %v", err)
	}
	device := createDisk(t, t.TempDir())
	method := createMethod(t, Config{}, device)

	victim := startVictim(t, writeContinuously, device, "unshare", "--mount")
	require.NoError(t, method.Fence(t.Context(), victim.identity))
	require.Contains(t, victim.resumeAndWait(t), ErrFenced.Error())

	victim = startVictim(t, waitBeforeSystemCall, device, pidNamespace...)
	require.ErrorContains(t, method.CheckPeer(victim.identity), "PID namespaces")
	require.ErrorContains(t, method.Fence(t.Context(), victim.identity), "PID namespaces")
	victim.resumeAndWait(t)
	require.NoError(t, method.Fence(t.Context(), victim.identity), "a restarted container must recover its predecessor")
}

func TestAccessBetweenProcesses(t *testing.T) {
	user := processIdentity{PID: 1, UID: 1000, GID: 1000, Dumpable: true}
	sameUser, otherUser, privileged := user, user, user
	sameUser.PID = 2
	otherUser.PID, otherUser.UID = 3, 1001
	privileged.PID, privileged.Capabilities = 4, inspectCapabilities
	require.NoError(t, user.checkAccessTo(sameUser))
	require.NoError(t, privileged.checkAccessTo(otherUser))
	require.ErrorContains(t, user.checkAccessTo(otherUser), "1000:1000 and 1001:1000")
	require.ErrorContains(t, user.checkAccessTo(privileged), "more privileges")
}

func TestBufferFileIsPrivateAndCannotGrowBack(t *testing.T) {
	method := createMethod(t, Config{}, createDisk(t, t.TempDir()))
	w := attachWriter(t, method, 1).(*writer)
	path := getDescriptorPath(w.buffers.descriptor)
	require.NoError(t, w.Write(0, [][]byte{make([]byte, 5000)}))
	var status unix.Stat_t
	require.NoError(t, unix.Stat(path, &status))
	require.EqualValues(t, unix.S_IFREG|0o600, status.Mode)
	require.Less(t, status.Blocks*512, int64(smallPoolSize), "unused buffers must not be resident")
	require.NoError(t, method.Fence(t.Context(), w.Identity()))
	require.ErrorIs(t, os.Truncate(path, bufferFileSize), unix.EPERM)
}

func TestNewRejectsBadConfiguration(t *testing.T) {
	device := createDisk(t, t.TempDir())
	for expected, config := range map[string]Config{
		"unknown fence method":       {Method: "stonith"},
		"needs a block device":       {Method: MethodReservation},
		"needs the path":             {Method: MethodAgent},
		`the fence method is "file"`: {AgentOptions: map[string]string{"ip": "x"}},
		"find the fence agent":       {Agent: filepath.Join(t.TempDir(), "missing")},
		"is negative":                {Agent: "true", AgentTimeout: -1},
		`"action" is set by leasefs`: {Agent: "true", AgentOptions: map[string]string{"action": "on"}},
		`option name "a=b" does not`: {Agent: "true", AgentOptions: map[string]string{"a=b": "c"}},
		`"ip" contains a line break`: {Agent: "true", AgentOptions: map[string]string{"ip": "x\naction=on"}},
	} {
		_, err := New(config, device, uuid.Nil)
		require.ErrorContains(t, err, expected)
	}
}

func TestForeignIdentityIsRejected(t *testing.T) {
	method := createMethod(t, Config{}, createDisk(t, t.TempDir()))
	agentIdentity, err := encodeIdentity(MethodAgent, agentTarget{Agent: "fence_a", NodeName: "a\nb", Hostname: "h"})
	require.NoError(t, err)
	require.Equal(t, `agent "fence_a" (node "a\nb" on "h")`, agentIdentity.String())
	require.ErrorContains(t, method.CheckPeer(agentIdentity), `uses fence method "agent"`)
	for _, identity := range []Identity{nil, Identity("{}"), Identity("\x1b"), Identity(`{"method":"file"}`), agentIdentity} {
		require.Error(t, method.Fence(t.Context(), identity), "%q", []byte(identity))
		require.NotContains(t, identity.String(), "\x1b")
	}
}

func BenchmarkWrite(b *testing.B) {
	device := createDisk(b, b.TempDir())
	require.NoError(b, device.WriteAt(disk.AllocateAligned(testDiskSize), 0))
	w := attachWriter(b, createMethod(b, Config{}, device), 1)
	for _, length := range []int{disk.BlockSize, 4 << 20} {
		data := disk.AllocateAligned(length)
		segments := [][]byte{data}
		for name, write := range map[string]func() error{
			"unfenced": func() error { return device.WriteAt(data, 0) },
			"fenced":   func() error { return w.Write(0, segments) },
		} {
			b.Run(fmt.Sprintf("%d/%s", length, name), func(b *testing.B) {
				b.SetBytes(int64(length))
				for b.Loop() {
					if err := write(); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
