package fencing

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

const (
	agentExitCodeOff = 2
	stripeBytes      = 16 << 20
)

// nbdSite is a key store and a fence agent, which the tests' volumes share.
type nbdSite struct {
	t                                     *testing.T
	endpoints, certificatePath, agentPath string
}

// stripeServer is "leasefs fence nbd-server" with the nodes a, b and admin.
type stripeServer struct {
	diskPath, controlAddress string
	exportAddresses          map[string]string
	process                  *harness.Process
}

// nbdVolume is a volume whose nodes use the built-in NBD client.
type nbdVolume struct {
	nbdSite
	name    string
	servers []*stripeServer
	// fencedServers are listed in the agent's option server.
	fencedServers []*stripeServer
	// layoutContents has the content of each file of writeLayoutFiles.
	layoutContents [][]byte
}

func createNBDSite(t *testing.T) nbdSite {
	store := harness.StartCluster(t, harness.Options{Replicas: 1, StoreOnly: true})
	directory := t.TempDir()
	site := nbdSite{t, strings.Join(store.GetState().Endpoints, ","), issueCertificate(t), directory + "/fence_leasefs_nbd"}
	writeScript(t, site.agentPath, fmt.Sprintf("GORACE=atexit_sleep_ms=0 exec %q fence nbd-agent --config=", harness.GetBinary(t)))
	return site
}

// writeScript leaves the writing to a child, because a concurrent fork of this process would inherit the descriptor and cause ETXTBSY.
func writeScript(t *testing.T, path, script string) {
	testfs.RunScript(t, "/", fmt.Sprintf("cat >%q <<'END'\n#!/bin/sh\n%s\nEND\nchmod 700 %[1]q", path, script))
}

func (s nbdSite) createVolume(name string, stripeCount int) *nbdVolume {
	v := &nbdVolume{nbdSite: s, name: name}
	for range stripeCount {
		server := &stripeServer{diskPath: s.createStripeFile(), controlAddress: harness.AllocateAddress(s.t), exportAddresses: map[string]string{}}
		for _, nodeName := range []string{"a", "b", "admin"} {
			server.exportAddresses[nodeName] = harness.AllocateAddress(s.t)
		}
		v.servers = append(v.servers, server)
	}
	v.fencedServers = v.servers
	v.startServers()
	require.Zero(s.t, v.runAgent("on", "admin"))
	v.run("format").RequireSuccess(s.t)
	return v
}

func (s nbdSite) createStripeFile() string {
	path := filepath.Join(s.t.TempDir(), "stripe")
	require.NoError(s.t, disk.CreateFile(path, stripeBytes, false))
	return path
}

func (v *nbdVolume) startServers() {
	for index, server := range v.servers {
		arguments := []string{
			"fence", "nbd-server", "--disk", server.diskPath, "--certificate-file", v.certificatePath, "--control-listen", server.controlAddress,
			"--stripe-index", strconv.Itoa(index), "--stripe-count", strconv.Itoa(len(v.servers)),
		}
		for nodeName, address := range server.exportAddresses {
			arguments = append(arguments, "--export", nodeName+"="+address)
		}
		server.process = harness.StartProcess(v.t, []string{"TMPDIR=" + harness.CreateDirectory(v.t)}, arguments...)
	}
	harness.WaitUntil(v.t, "all servers answer", func() bool {
		for _, server := range v.servers {
			require.True(v.t, server.process.IsAlive(), server.process.ReadLog())
		}
		return v.runAgent("status", "admin") == agentExitCodeOff
	})
}

func (v *nbdVolume) stopServers() {
	for _, server := range v.servers {
		server.process.Terminate()
	}
}

func (v *nbdVolume) listAgentOptions() []string {
	var addresses []string
	for _, server := range v.fencedServers {
		addresses = append(addresses, server.controlAddress)
	}
	return []string{"server=" + strings.Join(addresses, ","), "certificate_file=" + v.certificatePath}
}

// runAgent returns the agent's exit code.
func (v *nbdVolume) runAgent(action, nodeName string) int {
	agent := exec.Command(v.agentPath)
	agent.Stdin = strings.NewReader(strings.Join(append(v.listAgentOptions(), "action="+action, "plug="+nodeName), "\n"))
	_ = agent.Run() // The exit code is -1 if the agent has not run.
	return agent.ProcessState.ExitCode()
}

func (v *nbdVolume) getDiskURL(exportName string) string {
	var addresses []string
	for _, server := range v.servers {
		addresses = append(addresses, server.exportAddresses[exportName])
	}
	return "nbd://" + strings.Join(addresses, ",") + "?certificate_file=" + v.certificatePath
}

func (v *nbdVolume) listVolumeFlags(exportName string) []string {
	return []string{"--endpoints", v.endpoints, "--volume", v.name, "--disk", v.getDiskURL(exportName)}
}

func (v *nbdVolume) listNodeFlags(nodeName string) []string {
	return slices.Concat(v.listVolumeFlags(nodeName), []string{"--node-name", nodeName}, v.listFenceFlags())
}

func (v *nbdVolume) listFenceFlags() []string {
	flags := []string{"--fence-agent", v.agentPath}
	for _, option := range v.listAgentOptions() {
		flags = append(flags, "--fence-option", option)
	}
	return flags
}

func (v *nbdVolume) run(arguments ...string) harness.Result {
	return harness.Run(v.t, append(arguments, v.listVolumeFlags("admin")...)...)
}

type mountedNode struct {
	*harness.Process
	mount string
}

func (v *nbdVolume) spawnNode(nodeName string, flags ...string) mountedNode {
	mount := harness.CreateDirectory(v.t)
	return mountedNode{harness.StartProcess(v.t, nil, slices.Concat([]string{"mount", mount}, v.listNodeFlags(nodeName), flags)...), mount}
}

// tryMount returns once the node serves or has exited.
func (v *nbdVolume) tryMount(nodeName string, flags ...string) mountedNode {
	node := v.spawnNode(nodeName, flags...)
	harness.WaitUntil(v.t, "the node serves or has refused", func() bool { return !node.IsAlive() || strings.Contains(node.ReadLog(), "msg=serving") })
	return node
}

func (v *nbdVolume) startNode(nodeName string, flags ...string) mountedNode {
	node := v.tryMount(nodeName, flags...)
	require.Contains(v.t, node.ReadLog(), "msg=serving")
	return node
}

func (v *nbdVolume) requireRefusedMount(nodeName, expectedText string, flags ...string) {
	node := v.tryMount(nodeName, flags...)
	require.NotContains(v.t, node.ReadLog(), "msg=serving")
	require.Contains(v.t, node.ReadLog(), expectedText)
}

func waitForLogText(t *testing.T, process *harness.Process, text string, count int) {
	t.Helper()
	harness.WaitUntil(t, "the log has "+text, func() bool { return strings.Count(process.ReadLog(), text) >= count })
}

func waitForFile(t *testing.T, path string) {
	t.Helper()
	harness.WaitUntil(t, path+" exists", func() bool {
		_, err := os.Stat(path)
		return err == nil
	})
}

func dialAddress(t *testing.T, address string) net.Conn {
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}
