package posix

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/hook"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

// The kernel sends the revalidation of "first" before a local rename, and its handler starts once another directory has that name.
func TestLateRevalidationOfAReusedNameKeepsMounts(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	// The longer delay exceeds the time for which the node keeps a rename without running lookups.
	for _, lookupDelay := range []time.Duration{2 * time.Second, 8 * time.Second} {
		t.Run(lookupDelay.String(), func(t *testing.T) {
			t.Parallel()
			runLateRevalidations(t, lookupDelay)
		})
	}
}

func runLateRevalidations(t *testing.T, lookupDelay time.Duration) {
	for name, reuseName := range map[string]func(first, second string) error{
		"exchange": exchangePaths,
		"rename and mkdir": func(first, second string) error {
			return errors.Join(unix.Rename(first, second), unix.Mkdir(first, 0o755))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hookDirectory := t.TempDir()
			cluster := harness.StartCluster(t, harness.Options{Nodes: 1, Replicas: 1, Env: []string{"LEASEFS_HOOK_DIR=" + hookDirectory}})
			setLookupDelay := func(delay time.Duration) {
				testfs.WriteFile(t, testfs.MakeDirectory(t, hookDirectory+"/all")+"/"+string(hook.LookupDelay), delay.String())
				isRead, err := harness.WaitForHooks(hookDirectory, &cluster.GetNode(0).Process, testfs.Timeout)
				require.NoError(t, err)
				require.True(t, isRead)
			}
			first, second := cluster.GetMount(0, "first"), cluster.GetMount(0, "second")
			mountTmpfs(t, first+"/mount")
			testfs.MakeDirectory(t, second)
			readPath := openDentry(t, first)

			setLookupDelay(lookupDelay)
			var callStart atomic.Pointer[time.Time]
			callStart.Store(new(time.Now()))
			threads, result := make(chan int), make(chan error, 1)
			go func() {
				runtime.LockOSThread()
				defer runtime.UnlockOSThread()
				threads <- unix.Gettid()
				for { // A cached name needs no request.
					start := time.Now()
					callStart.Store(&start)
					if err := unix.Access(first, unix.F_OK); err != nil || time.Since(start) > lookupDelay/2 {
						result <- err
						return
					}
				}
			}()
			stackPath := fmt.Sprintf("/proc/self/task/%d/stack", <-threads)
			harness.WaitUntil(t, "the revalidation", func() bool {
				stack, _ := os.ReadFile(stackPath)
				// The stack alone does not show that the handler has started its delay.
				return strings.Contains(string(stack), "fuse_dentry_revalidate") && time.Since(*callStart.Load()) > lookupDelay/4
			})
			setLookupDelay(0)
			require.NoError(t, reuseName(first, second))
			require.Empty(t, result, "the lookup has ended before the rename")
			require.NoError(t, <-result)
			require.Equal(t, second, readPath())
			require.FileExists(t, second+"/mount/marker")
		})
	}
}
