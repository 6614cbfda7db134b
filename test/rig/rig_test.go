package rig

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/disk/nbdclient"
	"github.com/leasefs/leasefs/test/harness"
)

const (
	stripeCount = 3
	nodeCount   = 2
	// These follow from the script's default RIG_PORT.
	fencePort, adminPort, firstExportPort = 10805, 10806, 10807
)

type cluster struct {
	t                   *testing.T
	directory, hostFile string
	hosts               map[string][]string
	processes           map[string][]*harness.Process
}

func startCluster(t *testing.T) *cluster {
	c := &cluster{
		t: t, directory: harness.CreateDirectory(t), hostFile: filepath.Join(t.TempDir(), "hosts"),
		hosts: map[string][]string{}, processes: map[string][]*harness.Process{},
	}
	require.NoError(t, os.Symlink(harness.GetBinary(t), filepath.Join(c.directory, "leasefs")))
	t.Setenv("PATH", c.directory+":"+os.Getenv("PATH"))
	t.Setenv("GORACE", "atexit_sleep_ms=0")
	roles := slices.Concat(slices.Repeat([]string{"node"}, nodeCount), slices.Repeat([]string{"disk"}, stripeCount), slices.Repeat([]string{"replica"}, 3))
	var lines bytes.Buffer
	for index, role := range roles {
		host := fmt.Sprintf("127.%d.%d.%d", 100+index, byte(os.Getpid()>>8), byte(os.Getpid()))
		c.hosts[role] = append(c.hosts[role], host)
		fmt.Fprintln(&lines, role, host)
	}
	require.NoError(t, os.WriteFile(c.hostFile, lines.Bytes(), 0o600))
	harness.Run(t, append([]string{"certs", c.directory, "rig"}, c.hosts["disk"]...)...).RequireSuccess(t)
	t.Setenv("RIG_CERTIFICATE", c.directory+"/rig.crt")
	for _, role := range roles {
		c.processes[role] = append(c.processes[role], c.startRole(role, len(c.processes[role])))
	}
	t.Cleanup(func() {
		for _, process := range slices.Concat(c.processes["node"], c.processes["disk"]) {
			process.Terminate()
		}
	})
	for _, node := range c.processes["node"] {
		c.waitForLog(node, "serving")
	}
	return c
}

func (c *cluster) startRole(role string, index int, arguments ...string) *harness.Process {
	return harness.StartProgram(c.t, nil, "./rig", append([]string{role, strconv.Itoa(index), c.hostFile, c.directory}, arguments...)...)
}

func (c *cluster) runAdmin(arguments ...string) harness.Result {
	return harness.RunProgram(c.t, nil, "./rig", append([]string{"admin", "0", c.hostFile, c.directory}, arguments...)...)
}

func (c *cluster) waitForLog(process *harness.Process, text string) {
	harness.WaitUntil(c.t, "the log contains "+text, func() bool { return strings.Contains(process.ReadLog(), text) })
}

func (c *cluster) getPath(nodeIndex int, name string) string {
	return filepath.Join(c.directory, fmt.Sprint("mount-", nodeIndex), name)
}

func (c *cluster) joinDiskAddresses(port int, stripes ...int) string {
	var addresses []string
	for _, stripe := range stripes {
		addresses = append(addresses, fmt.Sprint(c.hosts["disk"][stripe], ":", port))
	}
	return strings.Join(addresses, ",")
}

func (c *cluster) formatDiskURL(addresses string) string {
	return "nbd://" + addresses + "?certificate_file=" + c.directory + "/rig.crt"
}

// runAgent returns the exit code of the fence agent.
func (c *cluster) runAgent(action, nodeName string, stripes ...int) int {
	agent := exec.Command("leasefs", "fence", "nbd-agent")
	agent.Stdin = strings.NewReader(fmt.Sprintf("action=%s\nplug=%s\nserver=%s\ncertificate_file=%s/rig.crt\n",
		action, nodeName, c.joinDiskAddresses(fencePort, stripes...), c.directory))
	_ = agent.Run() // The exit code is -1 if the agent has not run.
	return agent.ProcessState.ExitCode()
}

func generateContent() []byte {
	content := make([]byte, 4*stripeCount*nbdclient.StripeUnit+123)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

func (c *cluster) requirePublication(name string) {
	content := generateContent()
	harness.WaitUntil(c.t, "node 0 can write", func() bool { return os.WriteFile(c.getPath(0, name), content, 0o600) == nil })
	actual, err := os.ReadFile(c.getPath(1, name))
	require.NoError(c.t, err)
	require.True(c.t, bytes.Equal(content, actual))
}

func TestLoadOnStripedDisk(t *testing.T) {
	c := startCluster(t)
	c.requirePublication("large")
	var loads []*harness.Process
	for index := range nodeCount {
		loads = append(loads, c.startRole("load", index, "--seed=1", "--warmup=0s", "--duration=1s", "--directories=4", "--keep", "--json"))
	}
	for _, load := range loads {
		load.WaitForExit()
		require.Regexp(t, `"name": ?"read",\s*"seconds": ?1,\s*"count": ?[1-9]`, load.ReadLog())
		require.NotRegexp(t, `"(errors|wrong_answers)": ?[1-9]`, load.ReadLog())
	}
	c.runAdmin("fsck", "--checksums").RequireSuccess(t)

	for path, expected := range map[string]string{
		c.joinDiskAddresses(adminPort, 0, 2, 1):       "did not open that stripe",
		c.joinDiskAddresses(adminPort, 0, 1):          "did not open that stripe",
		c.joinDiskAddresses(adminPort, 0):             "did not open that stripe",
		c.joinDiskAddresses(firstExportPort, 0, 1, 2): "each process needs its own export",
	} {
		_, err := disk.Open(c.formatDiskURL(path))
		require.ErrorContains(t, err, expected)
	}
	harness.Run(t, "fence", "check", "--disk", c.formatDiskURL(c.joinDiskAddresses(adminPort, 0, 1, 2))).RequireFailure(t, "use the fence agent")
	c.requirePublication("after refusals")
}

func TestFenceCoversEveryStripe(t *testing.T) {
	c := startCluster(t)
	device, err := disk.Open(c.formatDiskURL(c.joinDiskAddresses(adminPort, 0, 1, 2)))
	require.NoError(t, err)
	defer device.Close()
	size, err := device.Size()
	require.NoError(t, err)
	requireWrites := func(expected ...error) {
		for stripe, expectedErr := range expected {
			offset := size - int64(stripeCount-stripe)*nbdclient.StripeUnit
			require.ErrorIs(t, device.WriteAt(disk.AllocateAligned(disk.BlockSize), offset), expectedErr)
		}
	}
	rejected := nbdclient.ErrWriteRejected
	require.Zero(t, c.runAgent("on", "admin", 0, 1, 2))
	requireWrites(nil, nil, nil)
	require.Zero(t, c.runAgent("off", "admin", 0, 2))
	requireWrites(rejected, nil, rejected)
	require.Zero(t, c.runAgent("status", "admin", 0, 1, 2), "a node is on while it can write any stripe")
	require.Zero(t, c.runAgent("on", "admin", 0, 1, 2))
	require.Zero(t, c.runAgent("off", "admin", 0, 1, 2))
	requireWrites(rejected, rejected, rejected)
	require.Equal(t, 2, c.runAgent("status", "admin", 0, 1, 2))

	require.Zero(t, c.runAgent("off", "node-0", 1))
	c.requirePublication("after the rejoin of a node that lost one stripe")
}

func TestWriteWithoutReplyWaitsForItsServer(t *testing.T) {
	c := startCluster(t)
	c.processes["disk"][1].Terminate()
	result := make(chan error, 1)
	go func() { result <- os.WriteFile(c.getPath(0, "saved"), generateContent(), 0o600) }()
	c.waitForLog(c.processes["node"][0], "connection refused")
	require.Never(t, func() bool { return len(result) > 0 }, 2*time.Second, 50*time.Millisecond)
	c.processes["disk"][1] = c.startRole("disk", 1)
	harness.WaitUntil(t, "the write has returned", func() bool { return len(result) > 0 })
	require.NoError(t, <-result)
	actual, err := os.ReadFile(c.getPath(1, "saved"))
	require.NoError(t, err)
	require.True(t, bytes.Equal(generateContent(), actual))
	for _, node := range c.processes["node"] {
		require.Equal(t, 1, strings.Count(node.ReadLog(), "joined the volume"))
	}
}

// The server of stripe 0 refuses the node's session, while that of stripe 1 cannot confirm a fence.
func TestWriteWithoutReplyWaitsForFence(t *testing.T) {
	c := startCluster(t)
	c.processes["disk"][1].Terminate()
	c.processes["node"][0].Pause()
	c.processes["disk"][0].Terminate()
	c.processes["disk"][0] = c.startRole("disk", 0)
	harness.WaitUntil(t, "the node is off on stripe 0", func() bool { return c.runAgent("off", "node-0", 0) == 0 })
	c.processes["node"][0].Resume()
	result := make(chan error, 1)
	go func() { result <- os.WriteFile(c.getPath(0, "lost"), generateContent(), 0o600) }()
	c.waitForLog(c.processes["node"][0], "a write waits until the fence agent")
	require.Empty(t, result)
	c.processes["disk"][1] = c.startRole("disk", 1)
	select {
	case err := <-result:
		require.Error(t, err)
	case <-time.After(time.Minute):
		require.Fail(t, "the write has not returned after the restart of the server")
	}
	for index, node := range c.processes["node"] {
		node.Kill()
		c.processes["node"][index] = c.startRole("node", index)
	}
	for _, node := range c.processes["node"] {
		c.waitForLog(node, "serving")
	}
	c.requirePublication("after the restart")
}

func TestPopulateOnAStoppedNode(t *testing.T) {
	c := startCluster(t)
	c.processes["node"][1].Terminate()
	c.processes["node"] = c.processes["node"][:1]
	harness.RunProgram(t, nil, "./rig", "populate", "1", c.hostFile, c.directory, "--files=10").RequireSuccess(t)
	paths, err := filepath.Glob(c.getPath(0, "populated-1/*/*/*"))
	require.NoError(t, err)
	require.Len(t, paths, 10)
}
