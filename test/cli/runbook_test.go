package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/admin"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// replicaMachine is a replica with its own configuration file.
type replicaMachine struct {
	name, directory, clientAddress, peerAddress string
	process                                     *harness.Process
}

func (m *replicaMachine) getPath(name string) string { return filepath.Join(m.directory, name) }

func (m *replicaMachine) writeConfig(t *testing.T, initialCluster string) {
	testfs.WriteFile(t, m.getPath("store.yaml"), fmt.Sprintf("name: %s\ndata-dir: %s\nruntime-dir: %s\nlisten-client: %s\ninitial-cluster: %s\n",
		m.name, m.getPath("data"), m.getPath("run"), m.clientAddress, initialCluster))
}

func (m *replicaMachine) startReplica(t *testing.T, flags ...string) {
	m.process = harness.StartProcess(t, nil, append([]string{"store", "serve", "--config", m.getPath("store.yaml")}, flags...)...)
}

func describeMachines(machines []*replicaMachine) (initialCluster, endpoints string) {
	for _, m := range machines {
		initialCluster, endpoints = initialCluster+","+m.name+"="+m.peerAddress, endpoints+","+m.clientAddress
	}
	return initialCluster[1:], endpoints[1:]
}

func waitForLogText(t *testing.T, process *harness.Process, text string) {
	t.Helper()
	harness.WaitUntil(t, "the log has "+text, func() bool { return strings.Contains(process.ReadLog(), text) })
}

// Each procedure of docs/runbook.md starts from the state, and the configuration files, that the previous one left.
func TestRunbookProceduresInSequence(t *testing.T) {
	t.Parallel()
	directory, machines := harness.CreateDirectory(t), make([]*replicaMachine, 4)
	for index := range machines {
		name := fmt.Sprint("store", index)
		machines[index] = &replicaMachine{name, testfs.MakeDirectory(t, filepath.Join(directory, name)), harness.AllocateAddress(t), harness.AllocateAddress(t), nil}
	}
	oldCluster, endpoints := describeMachines(machines[:3])
	newCluster, newEndpoints := describeMachines(machines[1:])
	mount, diskPath, backup := testfs.MakeDirectory(t, directory+"/mount"), directory+"/disk", directory+"/backup"
	runCommand := func(arguments ...string) harness.Result {
		return harness.Run(t, append(arguments, "--endpoints", endpoints, "--disk", diskPath)...)
	}
	startNode := func() *harness.Process {
		node := harness.StartProcess(t, nil, "mount", mount, "--endpoints", endpoints, "--disk", diskPath, "-o", "nodiratime,acl")
		waitForLogText(t, node, "msg=serving")
		return node
	}
	readStatus := func() (status admin.Status) {
		require.NoError(t, json.Unmarshal([]byte(runCommand("status", "--json").RequireSuccess(t)), &status))
		return status
	}
	waitForVoters := func() {
		harness.WaitUntil(t, "3 voters have caught up", func() bool {
			voterCount := 0
			for _, replica := range readStatus().Replicas {
				if (replica.State == "leader" || replica.State == "follower") && replica.Error == "" {
					voterCount++
				}
			}
			return voterCount == 3
		})
	}
	for _, m := range machines[:3] {
		m.writeConfig(t, oldCluster)
		m.startReplica(t)
	}
	testfs.RunScript(t, directory, "truncate -s 256M disk")
	runCommand("format").RequireSuccess(t)
	node := startNode()
	testfs.WriteFile(t, mount+"/saved", "saved")
	runCommand("store", "backup", backup).RequireSuccess(t)
	runCommand("grow", "--new-size", "512MiB").RequireSuccess(t)
	grownBytes := readStatus().Volume.TotalBytes

	t.Log("A lost replica")
	waitForVoters()
	machines[0].process.Kill()
	harness.WaitUntil(t, "the removal", func() bool { return runCommand("store", "member", "remove", "store0").ExitCode == 0 })
	runCommand("store", "member", "add", machines[3].peerAddress).RequireSuccess(t)
	machines[3].writeConfig(t, newCluster)
	machines[3].startReplica(t)
	waitForVoters()
	report := runCommand("status").RequireSuccess(t)
	require.Contains(t, report, machines[0].clientAddress+" is in --endpoints, but no member")
	require.Contains(t, report, machines[3].clientAddress+" is a member, but is missing")
	version := strings.Fields(harness.Run(t, "--version").RequireSuccess(t))[2]
	require.Equal(t, 4, strings.Count(report, version), "3 replicas and 1 node in %s", report)
	endpoints = newEndpoints

	t.Log("A reboot while a replica is down")
	machines[3].process.Kill()
	machines[1].process.Terminate()
	require.NoError(t, os.RemoveAll(machines[1].getPath("run")))
	machines[1].startReplica(t)
	waitForLogText(t, machines[1].process, "LEASEFS_TRUST_DATA=true")
	frozen := runCommand("status")
	frozen.RequireFailure(t, "no quorum")
	require.Regexp(t, machines[1].clientAddress+" does not vote: .*systemctl restart leasefs-store", frozen.Stdout)
	machines[1].process.Terminate()
	machines[1].startReplica(t, "--trust-data=true") // The packaged unit makes this flag of the variable.
	testfs.WaitForService(t, mount)
	machines[3].startReplica(t)

	t.Log("Stopping a busy node")
	testfs.OpenInProcess(t, mount+"/later", unix.O_CREAT|unix.O_WRONLY)
	node.Terminate()
	require.Regexp(t, `(?s)open_files=1 .*left the volume`, node.ReadLog())

	t.Log("Restore")
	restoreReplicas := func(arguments ...string) {
		for _, m := range machines[1:] {
			m.process.Terminate()
		}
		for _, m := range machines[1:] {
			require.NoError(t, os.RemoveAll(m.getPath("data")))
			harness.Run(t, append([]string{"store", "restore", backup, "--config", m.getPath("store.yaml")}, arguments...)...).RequireSuccess(t)
			m.startReplica(t)
		}
	}
	restoreReplicas()
	waitForLogText(t, machines[3].process, "the same --initial-cluster")
	restoreReplicas("--initial-cluster", newCluster)
	runCommand("recover", "--checksums").RequireSuccess(t)
	runCommand("grow").RequireSuccess(t)
	require.Equal(t, grownBytes, readStatus().Volume.TotalBytes)

	t.Log("Check and repair")
	runCommand("fsck", "--repair").RequireSuccess(t)
	node = startNode()
	require.Equal(t, []string{"saved"}, testfs.ListNames(t, mount))
	testfs.RequireContent(t, mount+"/saved", "saved")
	runCommand("scrub").RequireSuccess(t)
	node.Terminate()
}
