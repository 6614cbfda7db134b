package guest

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

var hasCeph = flag.Bool("ceph", false, "the test runs in a guest of test/guest/run, with --ceph yes")

const (
	osdCount    = 5
	imageBytes  = 128 << 20
	objectBytes = 1 << 20
)

func runRBD(t *testing.T, arguments ...string) string {
	return strings.TrimSpace(harness.RunProgram(t, nil, "rbd", append(arguments, "--id", "leasefs")...).RequireSuccess(t))
}

// createImage returns the base mappings of a new image on hostCount hosts.
func createImage(t *testing.T, hostCount int, options ...string) (devices []string) {
	if !*hasCeph {
		t.Skip("-ceph is not set")
	}
	name := uuid.NewString()
	runRBD(t, append([]string{"create", name, "--size", fmt.Sprint(imageBytes, "B"), "--object-size", fmt.Sprint(objectBytes)}, options...)...)
	for range hostCount {
		devices = append(devices, runRBD(t, "device", "map", name, "--options", "noudev,noshare"))
	}
	return devices
}

func listMappings(t *testing.T) []string {
	paths, err := filepath.Glob("/dev/rbd[0-9]*")
	require.NoError(t, err)
	return paths
}

func openImage(t *testing.T, path string) (*disk.Device, fence.Method, error) {
	device, err := disk.Open(path)
	require.NoError(t, err)
	t.Cleanup(func() { _ = device.Close() })
	method, err := fence.New(fence.Config{AgentOptions: map[string]string{"id": "leasefs"}}, device, uuid.Nil)
	return device, method, err
}

// The OSDs of with-ceph do not share their maps, so without the barrier some lack the entry. The writes alone would not
// show that, because the first refusal gives their client the new map.
func TestCephFenceReachesEveryOSD(t *testing.T) {
	devices := createImage(t, 2, "--image-shared")
	baseMappings := listMappings(t)
	victimDisk, victim, err := openImage(t, devices[0])
	require.NoError(t, err)
	_, fencer, err := openImage(t, devices[1])
	require.NoError(t, err)
	writer, err := victim.Attach(t.Context(), 1)
	require.NoError(t, err)
	require.NoError(t, fencer.CheckPeer(writer.Identity()))
	for offset := int64(0); offset < imageBytes; offset += objectBytes {
		require.NoError(t, writer.Write(offset, [][]byte{[]byte("before")}))
	}

	// udev can point the image's symbolic link at the writer's mapping.
	derivedPath := slices.DeleteFunc(listMappings(t), func(path string) bool { return slices.Contains(baseMappings, path) })[0]
	linkedDisk, _, err := openImage(t, derivedPath)
	require.NoError(t, err)
	require.Equal(t, victimDisk.Path(), linkedDisk.Path())

	require.NoError(t, fencer.Fence(t.Context(), writer.Identity()))
	address := strings.Fields(writer.Identity().String())[2]
	blocklists := harness.RunProgram(t, nil, "ceph", "tell", "osd.*", "dump_blocklist").RequireSuccess(t)
	require.Equal(t, osdCount, strings.Count(blocklists, address[strings.Index(address, "/")+1:]), "OSDs that have blocklisted %s: %s", address, blocklists)
	block := disk.AllocateAligned(disk.BlockSize)
	for offset := int64(0); offset < imageBytes; offset += objectBytes {
		require.ErrorIs(t, writer.Write(offset, [][]byte{[]byte("late")}), fence.ErrFenced, "offset %d", offset)
		require.NoError(t, victimDisk.ReadAt(block, offset))
		require.Equal(t, "before", string(bytes.TrimRight(block, "\x00")))
	}
	require.NoError(t, writer.Close())
	require.Equal(t, baseMappings, listMappings(t))

	_, _, err = openImage(t, createImage(t, 1)[0])
	require.ErrorContains(t, err, "exclusive-lock")
}

func TestCephImageOfFormatOneIsRefused(t *testing.T) {
	t.Setenv("RBD_FORCE_ALLOW_V1", "1")
	_, _, err := openImage(t, createImage(t, 1, "--image-format", "1")[0])
	require.ErrorContains(t, err, "has format 1")
}

func TestCephWriterHasTheEncryptionOfTheBaseAndAKeyOption(t *testing.T) {
	readAttribute := func(device, name string) string {
		return strings.TrimSpace(testfs.ReadText(t, "/sys/bus/rbd/devices/"+strings.TrimPrefix(device, "/dev/rbd")+"/"+name))
	}
	name := readAttribute(createImage(t, 1, "--image-shared")[0], "name")
	device, err := disk.Open(runRBD(t, "device", "map", name, "--options", "noudev,noshare,ms_mode=secure"))
	require.NoError(t, err)
	defer device.Close()
	baseMappings := listMappings(t)
	key := harness.RunProgram(t, nil, "ceph", "auth", "get-key", "client.leasefs").RequireSuccess(t)
	method, err := fence.New(fence.Config{AgentOptions: map[string]string{"id": "leasefs", "key": key, "keyring": "/dev/null"}}, device, uuid.Nil)
	require.NoError(t, err)
	writer, err := method.Attach(t.Context(), 1)
	require.NoError(t, err)
	defer writer.Close()
	derivedPath := slices.DeleteFunc(listMappings(t), func(path string) bool { return slices.Contains(baseMappings, path) })[0]
	require.Contains(t, readAttribute(derivedPath, "config_info"), "ms_mode=secure")
	require.NoError(t, writer.Write(0, [][]byte{{1}}))
	require.NoError(t, method.Fence(t.Context(), writer.Identity()))
	require.ErrorIs(t, writer.Write(0, [][]byte{{2}}), fence.ErrFenced)
}

func TestCephFenceCheck(t *testing.T) {
	devices := createImage(t, 2, "--image-shared")
	arguments := []string{"fence", "check", "--fence-option", "id=leasefs", "--disk"}
	check := harness.StartProcess(t, nil, append(arguments, devices[0])...)
	var match []string
	harness.WaitUntil(t, "the token", func() bool {
		match = regexp.MustCompile(`--victim (\S+)\n`).FindStringSubmatch(check.ReadLog())
		return match != nil
	})
	harness.Run(t, append(arguments, devices[1], "--victim", match[1])...).RequireSuccess(t)
	check.WaitForExit()
	require.Contains(t, check.ReadLog(), "The rbd fence works")
}

// cephNode is a node with the base mapping of its own host.
type cephNode struct {
	*harness.Process
	mount     string
	env       []string
	arguments []string
}

func (n *cephNode) start(t *testing.T) {
	n.Process = harness.StartProcess(t, n.env, n.arguments...)
	harness.WaitUntil(t, "the mount", func() bool { return strings.Contains(n.ReadLog(), "msg=serving") })
}

// P4: a node is paused just before its disk write, and resumes after another has written to the file.
func TestCephRefusesTheLateWriteOfAPausedNode(t *testing.T) {
	devices := createImage(t, 2, "--image-shared")
	baseMappings := listMappings(t)
	cluster := harness.StartCluster(t, harness.Options{Replicas: 1, StoreOnly: true})
	hookDirectory := t.TempDir()
	getFlags := func(index int) []string {
		return []string{"--endpoints", cluster.GetState().Endpoints[0], "--disk", devices[index]}
	}
	harness.Run(t, append([]string{"format"}, getFlags(0)...)...).RequireSuccess(t)
	var nodes [2]cephNode
	for index := range nodes {
		n := &nodes[index]
		n.mount, n.env = harness.CreateDirectory(t), []string{"LEASEFS_HOOK_DIR=" + hookDirectory}
		n.arguments = append([]string{"mount", n.mount, "--node-name", fmt.Sprint("node", index), "--fence-option", "id=leasefs"}, getFlags(index)...)
		n.start(t)
	}
	victim, survivor := &nodes[0], &nodes[1]
	testfs.WriteFile(t, victim.mount+"/file", "saved")
	testfs.RequireContent(t, survivor.mount+"/file", "saved")

	lateData := testfs.GenerateBytes(1, disk.BlockSize)
	writer := testfs.OpenInProcess(t, victim.mount+"/file", unix.O_WRONLY)
	writer.Require(testfs.Call{Operation: testfs.Write, Data: lateData})
	hookPath := filepath.Join(testfs.MakeDirectory(t, fmt.Sprint(hookDirectory, "/", victim.PID)), string(hook.BeforeDiskWrite))
	testfs.WriteFile(t, hookPath+".new", "stop")
	require.NoError(t, os.Rename(hookPath+".new", hookPath))
	_, err := harness.WaitForHooks(hookDirectory, &victim.Process.Process, testfs.Timeout)
	require.NoError(t, err)
	writer.Start(testfs.Call{Operation: testfs.Fsync})
	harness.WaitUntil(t, "the pause", victim.IsStopped)

	testfs.WriteFile(t, survivor.mount+"/file", "newer")
	victim.Resume()
	require.Equal(t, unix.EIO, writer.WaitResult().Errno)
	testfs.WaitForService(t, victim.mount)
	testfs.RequireContent(t, victim.mount+"/file", "newer")
	testfs.WriteFile(t, victim.mount+"/second", "rejoined")
	testfs.RequireContent(t, survivor.mount+"/second", "rejoined")
	trace := testfs.ReadText(t, fmt.Sprintf("%s/%d.trace", hookDirectory, victim.PID))
	require.Greater(t, strings.Count(trace, string(hook.DiskWriteStarted)), strings.Count(trace, string(hook.DiskWritten)), "a write has failed")

	device, _, err := openImage(t, devices[1])
	require.NoError(t, err)
	content := disk.AllocateAligned(objectBytes)
	blockCounts := map[string]int{}
	for offset := int64(0); offset < imageBytes; offset += objectBytes {
		require.NoError(t, device.ReadAt(content, offset))
		for block := range slices.Chunk(content, disk.BlockSize) {
			blockCounts[string(block[:8])]++
		}
	}
	require.Equal(t, 1, blockCounts["rejoined"])
	require.Zero(t, blockCounts[string(lateData[:8])], "the late write has landed")

	writer.Kill()
	victim.Terminate()
	survivor.Terminate()
	require.Equal(t, baseMappings, listMappings(t))
	harness.Run(t, append([]string{"fsck", "--checksums"}, getFlags(0)...)...).RequireSuccess(t)
}

func TestCephNodeRestartsAndReloads(t *testing.T) {
	devices := createImage(t, 1, "--image-shared", "--stripe-unit", "64K", "--stripe-count", "4")
	mappingCount := len(listMappings(t)) + 1
	cluster := harness.StartCluster(t, harness.Options{Replicas: 1, StoreOnly: true})
	flags := []string{"--endpoints", cluster.GetState().Endpoints[0], "--disk", devices[0]}
	harness.Run(t, append([]string{"format"}, flags...)...).RequireSuccess(t)
	n := cephNode{mount: harness.CreateDirectory(t)}
	n.arguments = append([]string{"mount", n.mount, "--fence-option", "id=leasefs"}, flags...)
	n.start(t)
	testfs.WriteFile(t, n.mount+"/file", "first")
	testfs.OpenInProcess(t, n.mount+"/file", unix.O_WRONLY).Require(testfs.Call{Operation: testfs.Write, Data: []byte("lost")})
	n.Kill()
	n.start(t)
	testfs.WriteFile(t, n.mount+"/file", "second")
	require.Len(t, listMappings(t), mappingCount)
	harness.WaitUntil(t, "the release of what the crashed process kept", func() bool {
		return !strings.Contains(harness.Run(t, append([]string{"status"}, flags...)...).RequireSuccess(t), "FENCED NODE")
	})

	n.Process = n.Reload(n.mount)
	testfs.Append(t, n.mount+"/file", ", third")
	testfs.RequireContent(t, n.mount+"/file", "second, third")
	require.Len(t, listMappings(t), mappingCount)
	n.Terminate()
	harness.Run(t, append([]string{"fsck", "--checksums"}, flags...)...).RequireSuccess(t)
}

// The OSD is alive, and could serve a client with an old map.
func TestCephFenceFailsWhileAPlacementGroupIsDown(t *testing.T) {
	devices := createImage(t, 1, "--image-shared")
	device, method, err := openImage(t, devices[0])
	require.NoError(t, err)
	writer, err := method.Attach(t.Context(), 1)
	require.NoError(t, err)
	defer writer.Close()
	fencer, err := fence.New(fence.Config{AgentOptions: map[string]string{"id": "leasefs"}, AgentTimeout: 10 * time.Second}, device, uuid.Nil)
	require.NoError(t, err)
	runCeph := func(arguments ...string) { harness.RunProgram(t, nil, "ceph", arguments...).RequireSuccess(t) }
	runCeph("osd", "set", "noup")
	runCeph("osd", "down", "0")
	err = fencer.Fence(t.Context(), writer.Identity())
	t.Log(err)
	require.Error(t, err)
	runCeph("osd", "unset", "noup")
	require.NoError(t, method.Fence(t.Context(), writer.Identity()))
	require.ErrorIs(t, writer.Write(0, [][]byte{{1}}), fence.ErrFenced)
}
