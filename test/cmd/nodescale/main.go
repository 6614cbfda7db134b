// Nodescale starts a local cluster with many nodes, publishes on all of them, and then kills the store's leader, a quarter of the
// nodes, and both. It logs each phase as it ends, repeats the results last, and fails after a wrong answer, a failed call or the fence
// of a surviving node. It saves profiles of a phase that overruns.
//
//	go run ./test/cmd/nodescale -nodes 500
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/admin"
	"github.com/leasefs/leasefs/internal/localcluster"
	"github.com/leasefs/leasefs/internal/wait"
)

var (
	nodeCount        = flag.Int("nodes", 500, "number of nodes")
	memoryLimit      = flag.String("memory-limit", "48MiB", "--memory-limit of each node")
	diskSize         = flag.String("disk-size", "256GiB", "size of the sparse disk file")
	binaryPath       = flag.String("binary", "", "leasefs program to run (default: build ./cmd/leasefs)")
	ratePerNode      = flag.Int("rate", 10, "files/s of each node in 'bench publish'")
	probeInterval    = flag.Duration("probe-interval", 250*time.Millisecond, "pause between the probes of one kind on one node")
	phaseDuration    = flag.Duration("phase", 15*time.Second, "duration of 'bench publish', and of the probes after each fault")
	faultNames       = flag.String("faults", "none,leader,quarter,both", "the faults to run, in order")
	callTimeout      = flag.Duration("call-timeout", time.Minute, "time after the end of a phase at which a pending probe fails the run")
	profileDirectory = flag.String("profiles", filepath.Join(os.TempDir(), "nodescale-profiles"), "directory for the profiles of a phase that overruns")
)

// cluster is one run. results has the lines that it prints last.
type cluster struct {
	binary, directory string
	state             *localcluster.State
	results           []string
	failures          []error
}

func main() {
	if flag.Parse(); *nodeCount < 4 {
		log.Fatalf("-nodes is %d, expected at least 4", *nodeCount)
	}
	for name := range strings.SplitSeq(*faultNames, ",") {
		if _, isKnown := faultsByName[name]; !isKnown {
			log.Fatalf("-faults has %q, expected none, leader, quarter or both", name)
		}
	}
	directory, err := os.MkdirTemp("", "nodescale")
	if err != nil {
		log.Fatal(err)
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	c := &cluster{binary: *binaryPath, directory: filepath.Join(directory, "cluster")}
	err = c.runPhases(ctx)
	_, downErr := c.runCommand(context.Background(), "down")
	stop()
	if err = errors.Join(append(c.failures, err, downErr)...); err == nil {
		err = os.RemoveAll(directory)
	}
	if err != nil {
		log.Printf("%.4000v\nthe logs are in %s", err, c.directory)
	}
	fmt.Println(strings.Join(c.results, "\n"))
	if err != nil {
		fmt.Println("FAIL")
		os.Exit(1)
	}
	fmt.Println("PASS")
}

func (c *cluster) addResult(format string, arguments ...any) {
	c.results = append(c.results, fmt.Sprintf(format, arguments...))
	log.Print(c.results[len(c.results)-1])
}

// runCommand returns the standard output of a leasefs command on the cluster.
func (c *cluster) runCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, c.binary, append(arguments, "--dir", c.directory)...)
	command.Env, command.Stderr = append(os.Environ(), "LEASEFS_MEMORY_LIMIT="+*memoryLimit, "LEASEFS_PPROF=true"), os.Stderr
	output, err := command.Output()
	if err != nil {
		return output, fmt.Errorf("leasefs %s: %w\n%s", strings.Join(arguments, " "), err, output)
	}
	return output, nil
}

// startProcesses starts the replicas and nodes that are not running.
func (c *cluster) startProcesses(ctx context.Context) (err error) {
	if _, err := c.runCommand(ctx, "up", "--detach", "--nodes", strconv.Itoa(*nodeCount), "--disk-size", *diskSize); err != nil {
		return err
	}
	c.state, err = localcluster.ReadState(c.directory)
	return err
}

func (c *cluster) readStatus(ctx context.Context) (status admin.Status, err error) {
	output, err := c.runCommand(ctx, "status", "--json", "--count-files=false")
	if err == nil {
		err = json.Unmarshal(output, &status)
	}
	return status, err
}

func (c *cluster) runPhases(ctx context.Context) error {
	if c.binary == "" {
		c.binary = filepath.Join(filepath.Dir(c.directory), "leasefs")
		if output, err := exec.CommandContext(ctx, "go", "build", "-o", c.binary, "./cmd/leasefs").CombinedOutput(); err != nil {
			return fmt.Errorf("build leasefs: %w\n%s", err, output)
		}
	}
	start := time.Now()
	if err := c.startProcesses(ctx); err != nil {
		return err
	}
	c.addResult("%d nodes started in %.1f s", *nodeCount, time.Since(start).Seconds())
	stopProfiles := c.startOverrunProfiles("publish", *phaseDuration+overrunInterval, c.state.Nodes)
	output, err := c.runCommand(ctx, "bench", "publish", "--rate", strconv.Itoa(*ratePerNode**nodeCount), "--workers", "2",
		"--warmup", "3s", "--retention", "2s", "--duration", phaseDuration.String())
	if stopProfiles(); err != nil {
		return err
	}
	c.addResult("%s\nprobes of the surviving nodes: median/p99/maximum in ms", strings.TrimSpace(string(output)))
	for index, name := range strings.Split(*faultNames, ",") {
		f := faultsByName[name]
		f.name = fmt.Sprint(index+1, "-", name)
		if err := c.runFault(ctx, f); err != nil {
			return fmt.Errorf("fault %q: %w", f.name, err)
		}
	}
	_, err = c.runCommand(ctx, "fsck", "--checksums")
	return err
}

type fault struct {
	name                    string
	killsLeader, killsNodes bool
}

var faultsByName = map[string]fault{"none": {}, "leader": {killsLeader: true}, "quarter": {killsNodes: true}, "both": {killsLeader: true, killsNodes: true}}

// runFault probes on all nodes, so that the victims own areas and locks, and then restarts the victims.
func (c *cluster) runFault(ctx context.Context, f fault) error {
	const warmup = 3 * time.Second
	before, err := c.readStatus(ctx)
	if err != nil {
		return err
	}
	victims, survivors := c.selectVictims(f, before)
	if f.killsLeader && !slices.ContainsFunc(before.Replicas, isLeader) {
		return errors.New("the store has no leader")
	}
	probes, err := startProbes(f.name, c.state.Nodes, survivors)
	if err != nil {
		return err
	}
	defer c.startOverrunProfiles(f.name, warmup+*phaseDuration, survivors)()
	err = wait.Sleep(ctx, warmup)
	replicas, nodes := listReplicaProcesses(c.state.Replicas), []localcluster.Process{}
	for _, node := range survivors {
		nodes = append(nodes, node.Process)
	}
	cpu := sampleCPU(slices.Concat(replicas, nodes))
	probes.isMeasuring.Store(true)
	for _, victim := range victims {
		err = errors.Join(err, victim.Signal(syscall.SIGKILL))
	}
	err = errors.Join(err, wait.Sleep(ctx, *phaseDuration), probes.stop(ctx))
	summary, probeErr := probes.summarize()
	c.addResult("%-9s %s; cores: replicas %.2f, nodes %.2f", f.name, summary, cpu.measureCores(replicas), cpu.measureCores(nodes))
	if c.failures = append(c.failures, probeErr); err != nil {
		return err
	}
	after, err := c.readStatus(ctx)
	if err != nil {
		return err
	}
	fencedCount := 0
	for _, node := range survivors {
		if findIncarnation(before, node) != findIncarnation(after, node) || findIncarnation(after, node) == 0 {
			fencedCount++
		}
	}
	if fencedCount > 0 {
		c.addResult("%-9s %d live nodes fenced", f.name, fencedCount)
		c.failures = append(c.failures, fmt.Errorf("fault %q: %d live nodes were fenced", f.name, fencedCount))
	}
	return c.startProcesses(ctx)
}

func isLeader(replica admin.Replica) bool { return replica.State == "leader" }

// selectVictims takes every fourth node in order of incarnation, starting with the coordinator.
func (c *cluster) selectVictims(f fault, status admin.Status) (victims []localcluster.Process, survivors []localcluster.Node) {
	for _, replica := range status.Replicas {
		if f.killsLeader && isLeader(replica) {
			victims = append(victims, c.state.Replicas[slices.Index(c.state.Endpoints, replica.Endpoint)].Process)
		}
	}
	nodes := slices.Clone(c.state.Nodes)
	slices.SortFunc(nodes, func(x, y localcluster.Node) int { return findIncarnation(status, x) - findIncarnation(status, y) })
	for index, node := range nodes {
		if f.killsNodes && index%4 == 0 {
			victims = append(victims, node.Process)
		} else {
			survivors = append(survivors, node)
		}
	}
	return victims, survivors
}

// findIncarnation returns the newest incarnation of node, or 0.
func findIncarnation(status admin.Status, node localcluster.Node) (id int) {
	for _, member := range status.Volume.Members {
		if member.NodeName == node.Name {
			id = max(id, int(member.Incarnation))
		}
	}
	return id
}
