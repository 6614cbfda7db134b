package testfs

import (
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/leasefs/leasefs/test/harness"
)

// Suite runs parallel test cases on the mounts of one volume, each in a directory of its own.
type Suite struct {
	t      *testing.T
	mounts []string
	// Cluster is nil if LEASEFS_TEST_MOUNTS is set.
	Cluster *harness.Cluster
}

// NewSuite starts a cluster of mountCount nodes, and checks it with fsck after the last case. env is that of harness.Options.
//
// If LEASEFS_TEST_MOUNTS holds a comma-separated list of existing mounts of one file system, the suite
// uses those in rotation. A single local directory checks the cases themselves.
func NewSuite(t *testing.T, mountCount int, env ...string) *Suite {
	t.Helper()
	suite := &Suite{t: t}
	if list := os.Getenv("LEASEFS_TEST_MOUNTS"); list != "" {
		mounts := strings.Split(list, ",")
		for index := range mountCount {
			suite.mounts = append(suite.mounts, mounts[index%len(mounts)])
		}
		return suite
	}
	suite.Cluster = harness.StartCluster(t, harness.Options{Nodes: mountCount, Replicas: 1, DiskSize: 16 * GiB, Env: env})
	suite.mounts = suite.Cluster.ListMounts()
	t.Cleanup(func() { suite.Cluster.Fsck(ChecksumFlag) })
	return suite
}

// Run runs a case on one new directory, whose paths on the first two mounts are a and b.
func (s *Suite) Run(name string, testCase func(t *testing.T, a, b string)) {
	s.RunOnAllMounts(name, func(t *testing.T, directories []string) { testCase(t, directories[0], directories[1]) })
}

// RunOnAllMounts runs a case on one new directory, given by its path on each mount.
func (s *Suite) RunOnAllMounts(name string, testCase func(t *testing.T, directories []string)) {
	s.t.Run(name, func(t *testing.T) {
		t.Parallel()
		directory, err := os.MkdirTemp(s.mounts[0], "case-")
		require.NoError(t, err)
		require.NoError(t, os.Chmod(directory, 0o755))
		if s.Cluster == nil {
			t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
		}
		testCase(t, JoinEach(s.mounts, filepath.Base(directory)))
	})
}

// RunConcurrently calls task with each index below taskCount, all at once, and requires success.
func RunConcurrently(t testing.TB, taskCount int, task func(index int) error) {
	t.Helper()
	var group errgroup.Group
	for index := range taskCount {
		group.Go(func() error { return task(index) })
	}
	require.NoError(t, group.Wait())
}

// RepeatDuring calls step in a loop, at least once, while task runs, and requires that both succeed.
func RepeatDuring(t testing.TB, step, task func() error) {
	t.Helper()
	var finished atomic.Bool
	RunConcurrently(t, 2, func(index int) error {
		if index == 0 {
			defer finished.Store(true)
			return task()
		}
		for {
			if err := step(); err != nil || finished.Load() {
				return err
			}
		}
	})
}

// ChecksumFlag makes fsck read and verify all file data.
const ChecksumFlag = "--checksums"
