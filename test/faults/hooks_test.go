package faults

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/harness"
)

// hookDelay is ten times the interval at which a node polls its hooks.
const hookDelay = 100 * time.Millisecond

// The actions of a pause point.
const (
	stopProcess = "stop"
	blockCaller = "block"
)

// setHook sets a hook on n, or on all nodes if n is nil, until unset is called.
func (c *cluster) setHook(n *node, name hook.Name, value string) (unset func(), err error) {
	scope := "all"
	if n != nil {
		scope = fmt.Sprint(n.getProcess().PID)
	}
	path := filepath.Join(c.hookDirectory, scope, string(name))
	temporaryPath := filepath.Join(c.hookDirectory, scope+"."+string(name)+".new")
	err = cmp.Or(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(temporaryPath, []byte(value), 0o644), os.Rename(temporaryPath, path))
	c.waitForHooks(n)
	return func() {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			c.t.Error(err)
		}
		c.waitForHooks(n)
	}, err
}

// waitForHooks sleeps for hookDelay, and longer until n, or every node if n is nil, has read its hooks. The
// timeout is no error, because a node in a frozen cgroup reads nothing.
func (c *cluster) waitForHooks(n *node) {
	time.Sleep(hookDelay)
	for _, other := range c.nodes {
		if n == nil || n == other {
			if _, err := harness.WaitForHooks(c.hookDirectory, other.getProcess(), 2*time.Second); err != nil {
				c.t.Error(err)
			}
		}
	}
}

// waitForPause returns the first of nodes that reaches point, or nil after timeout.
func (c *cluster) waitForPause(point hook.Name, timeout time.Duration, nodes ...*node) *node {
	index := -1
	err := waitUntil("pause", timeout, func() bool {
		index = slices.IndexFunc(nodes, func(n *node) bool {
			return os.Remove(filepath.Join(c.hookDirectory, fmt.Sprintf("%d.%s.reached", n.getProcess().PID, point))) == nil
		})
		return index >= 0
	})
	if err != nil {
		return nil
	}
	time.Sleep(hookDelay) // The marker file precedes the stop.
	return nodes[index]
}

// checkDiskTrace checks P4 on the nodes' traces: once the fence of an incarnation is being
// recorded, no more of its disk writes succeed than had been started.
func (c *cluster) checkDiskTrace() error {
	paths, err := filepath.Glob(filepath.Join(c.hookDirectory, "*.trace"))
	if err != nil {
		return err
	}
	events := map[hook.Name]map[uint64][]int64{hook.DiskWriteStarted: {}, hook.DiskWritten: {}, hook.FenceRecording: {}}
	for _, path := range paths {
		if err := readTrace(path, events); err != nil {
			return fmt.Errorf("read trace %q: %w", path, err)
		}
	}
	if len(events[hook.DiskWritten]) == 0 {
		return errors.New("the traces have no disk write")
	}
	for incarnation, times := range events[hook.FenceRecording] {
		fencedAt := slices.Min(times)
		started := slices.DeleteFunc(events[hook.DiskWriteStarted][incarnation], func(time int64) bool { return time > fencedAt })
		if writtenCount := len(events[hook.DiskWritten][incarnation]); writtenCount > len(started) {
			return fmt.Errorf("incarnation %d completed %d disk writes, but had started only %d before its fence", incarnation, writtenCount, len(started))
		}
	}
	return nil
}

// readTrace adds the times in a trace file to events, by event and incarnation.
func readTrace(path string, events map[hook.Name]map[uint64][]int64) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	for reader := bytes.NewReader(content); ; {
		var bootTime int64
		var event hook.Name
		var incarnation uint64
		if _, err := fmt.Fscanln(reader, &bootTime, &event, &incarnation); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if times, isUsed := events[event]; isUsed {
			times[incarnation] = append(times[incarnation], bootTime)
		}
	}
}
