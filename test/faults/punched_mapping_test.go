package faults

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// The write's first buffer is on a paused volume, so it holds the kernel's lock of the file while another node writes to the
// punched range. Its second buffer then needs a fill of that range.
func TestWriteFromItsOwnMappingAfterAHolePunch(t *testing.T) {
	testfs.SkipUnlessRoot(t)
	if _, err := os.ReadFile("/proc/self/stack"); err != nil {
		t.Skipf("cannot read kernel stacks: %v", err)
	} else if runInOwnProcess(t) {
		return
	}
	const fileBytes, targetOffset, writeTimeout = 64 << 10, 32 << 10, 25 * time.Second
	target := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	source := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	content := testfs.GenerateBytes(1, fileBytes)
	testfs.WriteFile(t, source.GetMount(0, "file"), content)
	testfs.WriteFile(t, target.GetMount(0, "file"), content)
	local, remote := testfs.OpenFile(t, target.GetMount(0, "file"), unix.O_RDWR), testfs.OpenFile(t, target.GetMount(1, "file"), unix.O_WRONLY)
	buffers := [][]byte{
		testfs.MapFile(t, testfs.OpenFile(t, source.GetMount(0, "file"), unix.O_RDONLY), fileBytes, unix.MAP_PRIVATE)[:3],
		testfs.MapFile(t, local, fileBytes, unix.MAP_PRIVATE)[:3],
	}
	sourceNode := source.GetNode(0)
	sourceNode.Pause()
	punchResult, writeResult := make(chan error, 1), make(chan error, 1)
	go func() {
		punchResult <- unix.Fallocate(int(local.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, 3)
		_, err := unix.Pwritev(int(local.Fd()), buffers, targetOffset)
		writeResult <- err
	}()
	err := <-punchResult
	if err == nil {
		_, err = remote.WriteAt([]byte("new"), 0)
	}
	sourceNode.Resume()
	start := time.Now()
	require.NoError(t, err)
	require.NoError(t, <-writeResult)
	require.Less(t, time.Since(start), writeTimeout)

	copy(content[targetOffset:], string(content[:3])+"new")
	copy(content, "new")
	testfs.RequireContent(t, target.GetMount(0, "file"), content)
}

// As in TestWriteFromItsOwnMappingAfterAHolePunch, but each of two writes needs a fill of the file whose kernel lock the other holds.
func TestWritesFromEachOthersMappingAfterHolePunches(t *testing.T) {
	testfs.SkipUnlessRoot(t)
	if runInOwnProcess(t) {
		return
	}
	const fileCount, fileBytes, targetOffset, writeTimeout = 2, 64 << 10, 32 << 10, 15 * time.Second
	target := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	source := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1})
	var localFiles, remoteFiles [fileCount]*os.File
	var sourceBuffers, targetBuffers [fileCount][]byte
	for index := range fileCount {
		name, content := fmt.Sprint(index), testfs.GenerateBytes(index, fileBytes)
		testfs.WriteFile(t, source.GetMount(0, name), content)
		testfs.WriteFile(t, target.GetMount(0, name), content)
		localFiles[index] = testfs.OpenFile(t, target.GetMount(0, name), unix.O_RDWR)
		remoteFiles[index] = testfs.OpenFile(t, target.GetMount(1, name), unix.O_WRONLY)
		sourceBuffers[index] = testfs.MapFile(t, testfs.OpenFile(t, source.GetMount(0, name), unix.O_RDONLY), fileBytes, unix.MAP_PRIVATE)[:3]
		targetBuffers[index] = testfs.MapFile(t, localFiles[index], fileBytes, unix.MAP_PRIVATE)[:3]
	}
	sourceNode, targetNode := source.GetNode(0), target.GetNode(0)
	sourceNode.Pause()
	localResults, remoteResults := make(chan error, fileCount), make(chan error, fileCount)
	var writers sync.WaitGroup
	for index, file := range localFiles {
		writers.Go(func() {
			punchErr := unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, 3)
			writers.Go(func() {
				_, err := remoteFiles[index].WriteAt([]byte("new"), 0)
				remoteResults <- err
			})
			_, writeErr := unix.Pwritev(int(file.Fd()), [][]byte{sourceBuffers[index], targetBuffers[1-index]}, targetOffset)
			localResults <- errors.Join(punchErr, writeErr)
		})
	}
	waitForWrites := func(nodeIndex int, results <-chan error) (err error) {
		timeout := time.After(writeTimeout)
		for range fileCount {
			select {
			case result := <-results:
				err = errors.Join(err, result)
			case <-timeout:
				return fmt.Errorf("a write on node %d has not returned within %v", nodeIndex, writeTimeout)
			}
		}
		return err
	}
	remoteErr := waitForWrites(1, remoteResults)
	sourceNode.Resume()
	localErr := waitForWrites(0, localResults)
	if localErr != nil {
		targetNode.Kill() // A deadlock otherwise lasts for 120 s.
	}
	writers.Wait()
	require.NoError(t, localErr)
	require.NoError(t, remoteErr, "writes of node 1 to both punched ranges during the pause")
	for index := range fileCount {
		expected := testfs.GenerateBytes(index, fileBytes)
		copy(expected[targetOffset:], string(expected[:3])+"new")
		copy(expected, "new")
		testfs.RequireContent(t, target.GetMount(0, fmt.Sprint(index)), expected)
	}
}
