package knownissues

import (
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

const symptomCost = "expected at most"

func checkCost(unit string, count, maxCount int) error {
	if count > maxCount {
		return fmt.Errorf("%d %s, expected at most %d", count, unit, maxCount)
	}
	return nil
}

// countReadCalls returns the number of read system calls of node 0 during action, most of which are for files in /proc.
func (c cluster) countReadCalls(action func()) int {
	process, err := procfs.NewProc(c.GetNode(0).PID)
	require.NoError(c.t, err)
	before, err := process.IO()
	require.NoError(c.t, err)
	action()
	after, err := process.IO()
	require.NoError(c.t, err)
	return int(after.SyscR - before.SyscR)
}

const outputCount = 200

// openOutputs returns count new files on node 0, which have a buffered write each.
func (c cluster) openOutputs(count int) (outputs []*os.File) {
	for index := range count {
		outputs = append(outputs, testfs.OpenFile(c.t, c.GetMount(0, fmt.Sprint(index)), os.O_CREATE|os.O_WRONLY|os.O_TRUNC))
		testfs.WriteAt(c.t, outputs[index], 0, "content")
	}
	return outputs
}

func TestStartOfAChildCostsLittleForEachOpenOutput(t *testing.T) {
	c := startCluster(t, 1)
	c.openOutputs(outputCount)
	count := c.countReadCalls(func() { testfs.RunScript(t, "/", "true") })
	require.NoError(t, checkCost("read calls", count, 25*outputCount))
}

func TestCloseCostsLittleBesideManyOutputs(t *testing.T) {
	c := startCluster(t, 1)
	outputs := c.openOutputs(outputCount)
	count := c.countReadCalls(func() {
		for _, output := range outputs {
			require.NoError(t, output.Close())
		}
	})
	knownbug.ExpectViolation(t, "E351", symptomCost, checkCost("read calls", count, 25*outputCount))
}

// checkCostOfEachClose has a process with one thread end outputCount outputs by statement, while three times as many stay open.
func checkCostOfEachClose(t *testing.T, statement string) error {
	testfs.SkipWithoutPrograms(t, "python3")
	c := startCluster(t, 1)
	job := exec.CommandContext(t.Context(), "python3", "-c", fmt.Sprintf(`
import os, sys
outputs = [os.open(f"{sys.argv[1]}/{index}", os.O_WRONLY | os.O_CREAT) for index in range(%d)]
[os.write(output, b"content") for output in outputs]
input("x")
[%s for output in outputs[:%d]]
input("x")`, 4*outputCount, statement, outputCount), c.GetMount(0))
	input, inputErr := job.StdinPipe()
	output, outputErr := job.StdoutPipe()
	require.NoError(t, errors.Join(inputErr, outputErr, job.Start()))
	t.Cleanup(func() { _ = job.Wait() }) // The end of the test has killed it.
	_, err := output.Read(make([]byte, 1))
	require.NoError(t, err)
	return checkCost("read calls", c.countReadCalls(func() {
		_, writeErr := fmt.Fprintln(input)
		_, readErr := output.Read(make([]byte, 1))
		require.NoError(t, errors.Join(writeErr, readErr))
	}), 50*outputCount)
}

func TestCloseOfASingleThreadCostsLittleBesideManyOutputs(t *testing.T) {
	require.NoError(t, checkCostOfEachClose(t, "os.close(output)"))
}

func TestReplacementOfADescriptorCostsLittleBesideManyOutputs(t *testing.T) {
	require.NoError(t, checkCostOfEachClose(t, "os.dup2(0, output)"))
}

func TestCloseOfARangeCostsLittleBesideManyOutputs(t *testing.T) {
	knownbug.ExpectViolation(t, "E420", symptomCost, checkCostOfEachClose(t, "os.closerange(output, output + 1)"))
}

func TestCloseCostsLittleBesideManyThreads(t *testing.T) {
	const threadCount = 200
	knownbug.ExpectViolationInAttempts(t, "E352", symptomCost, maxAttemptCount, func(t *testing.T) error {
		c := startCluster(t, 1)
		var started sync.WaitGroup
		started.Add(threadCount)
		for range threadCount {
			go func() {
				runtime.LockOSThread() // The thread ends with the goroutine.
				started.Done()
				<-t.Context().Done()
			}()
		}
		started.Wait()
		output := testfs.OpenFile(t, c.GetMount(0, "output"), os.O_CREATE|os.O_WRONLY|os.O_TRUNC)
		testfs.WriteAt(t, output, 0, "content")
		time.Sleep(time.Second)
		return checkCost("read calls", c.countReadCalls(func() { require.NoError(t, output.Close()) }), threadCount/2)
	})
}

// The test compares the node's processor times, which other processes affect little.
func TestIdleMappingsDoNotSlowOtherWrites(t *testing.T) {
	const mappingCount, writeCount = 150, 200
	c := startCluster(t, 1)
	process, err := procfs.NewProc(c.GetNode(0).PID)
	require.NoError(t, err)
	writer := startWriter(t, c.GetMount(0, "output"), os.O_TRUNC, "")
	getMilliseconds := func() int {
		stat, err := process.Stat()
		require.NoError(t, err)
		return int(1000 * stat.CPUTime())
	}
	measureWrites := func(maxMilliseconds int) (milliseconds int) {
		for index, start := 0, getMilliseconds(); index < writeCount && milliseconds <= maxMilliseconds; index++ {
			writer.Require(newWriteCall("content"))
			milliseconds = getMilliseconds() - start
		}
		return milliseconds
	}
	var files []*os.File
	for index := range mappingCount {
		path := c.GetMount(0, fmt.Sprint(index))
		testfs.WriteFile(t, path, "x")
		files = append(files, testfs.OpenFile(t, path, os.O_RDWR))
	}
	maxMilliseconds := 2*measureWrites(math.MaxInt) + 20
	for _, file := range files {
		require.NoError(t, testfs.CopyInKernel(make([]byte, 1), testfs.MapFile(t, file, 1, unix.MAP_SHARED)))
	}
	defer c.GetNode(0).Kill() // Each close would check all mappings.
	knownbug.ExpectViolation(t, "E328", symptomCost, checkCost("ms of processor time", measureWrites(maxMilliseconds), maxMilliseconds))
}
