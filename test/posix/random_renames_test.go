package posix

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/testfs"
)

var (
	randomRenameDuration = flag.Duration("rename-duration", 15*time.Second, "duration of TestRandomRenamesNeverStall")
	randomRenameSeed     = flag.Uint64("rename-seed", 1, "seed of TestRandomRenamesNeverStall")
)

const (
	maxCallDuration      = 10 * time.Second
	movedDirectoryCount  = 8
	renameWorkersPerNode = 3
	renameCallsPerRound  = 4
)

// renameWorker makes random calls on one node. Each directory has the files "program" and "data", and none is ever removed.
type renameWorker struct {
	random *rand.Rand
	root   string
	// descriptors has an O_PATH descriptor of each directory.
	descriptors []int
	longestCall time.Duration
}

func readDescriptorPath(descriptor int) string {
	path, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", descriptor))
	return path
}

// selectCall returns a random call, and the errors that a concurrent rename can cause on a local file system too.
func (w *renameWorker) selectCall() (description string, call func() error, expectedErrors []error) {
	indexes := w.random.Perm(len(w.descriptors))
	descriptor, group := w.descriptors[indexes[0]], 1000+w.random.IntN(3)
	first, second := readDescriptorPath(descriptor), readDescriptorPath(w.descriptors[indexes[1]])
	rename := func(source, target string, flags uint) (string, func() error, []error) {
		return fmt.Sprintf("renameat2(%s, %s, %d)", source, target, flags),
			func() error { return unix.Renameat2(unix.AT_FDCWD, source, unix.AT_FDCWD, target, flags) },
			[]error{unix.ENOENT, unix.EEXIST, unix.EINVAL, unix.ENOTEMPTY}
	}
	switch w.random.IntN(10) {
	case 0, 1, 2:
		return rename(first, fmt.Sprintf("%s/%c", []string{w.root, second, second}[w.random.IntN(3)], 'a'+w.random.IntN(3)), unix.RENAME_NOREPLACE)
	case 3, 4:
		return rename(first, second, unix.RENAME_EXCHANGE)
	case 5:
		return rename(first+"/data", second+"/data", unix.RENAME_EXCHANGE)
	case 6:
		return "chown " + first, func() error { return unix.Chown(first, -1, group) }, []error{unix.ENOENT}
	case 7:
		return "chown " + first + "/data", func() error { return unix.Fchownat(descriptor, "data", -1, group, 0) }, nil
	case 8:
		return "execve in " + first, func() error {
			const script = `cd -P "$1" && exec ./program`
			if output, err := exec.Command("sh", "-c", script, "sh", fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), descriptor)).CombinedOutput(); err != nil {
				return fmt.Errorf("%w: %s", err, output)
			}
			return nil
		}, nil
	}
	return "getcwd in " + first, func() error {
		runtime.LockOSThread() // The thread exits with its goroutine, because it has a working directory of its own.
		if err := errors.Join(unix.Unshare(unix.CLONE_FS), unix.Fchdir(descriptor), unix.Access("data", unix.R_OK)); err != nil {
			return err
		}
		_, err := unix.Getwd()
		return errors.Join(err, unix.Chdir("/"))
	}, nil
}

func (w *renameWorker) runRound() error {
	for range renameCallsPerRound {
		description, call, expectedErrors := w.selectCall()
		start := time.Now()
		err := waitForResult(startCall(call), maxCallDuration)
		w.longestCall = max(w.longestCall, time.Since(start))
		if err != nil && !slices.ContainsFunc(expectedErrors, func(expected error) bool { return errors.Is(err, expected) }) {
			return fmt.Errorf("%s after %v: %w", description, time.Since(start), err)
		}
	}
	return nil
}

// Three nodes move, exchange and use the same nested directories. After each round, all kernels must have the stored paths.
func TestRandomRenamesNeverStall(t *testing.T) {
	t.Parallel()
	testfs.SkipUnlessRoot(t)
	mounts := harness.StartCluster(t, harness.Options{Nodes: 3, Replicas: 1, Env: []string{"LEASEFS_FENCE_GRACE=" + membership.DefaultGrace.String()}}).ListMounts()
	testfs.RunScript(t, mounts[0], `for index in $(seq "$1"); do mkdir $index; touch $index/data; cp /bin/true $index/program; done`, fmt.Sprint(movedDirectoryCount))
	var workers []*renameWorker
	for _, mount := range mounts {
		var descriptors []int
		for index := range movedDirectoryCount {
			descriptors = append(descriptors, int(testfs.OpenFile(t, fmt.Sprint(mount, "/", index+1), unix.O_PATH).Fd()))
		}
		for range renameWorkersPerNode {
			workers = append(workers, &renameWorker{random: rand.New(rand.NewPCG(*randomRenameSeed, uint64(len(workers)))), root: mount, descriptors: descriptors})
		}
	}
	round := 0
	for deadline := time.Now().Add(*randomRenameDuration); time.Now().Before(deadline); round++ {
		testfs.RunConcurrently(t, len(workers), func(index int) error { return workers[index].runRound() })
		paths := make([][]string, len(mounts)) // They are read first, because a request can correct them.
		for node := range mounts {
			for _, descriptor := range workers[node*renameWorkersPerNode].descriptors {
				paths[node] = append(paths[node], readDescriptorPath(descriptor))
			}
		}
		for index, descriptor := range workers[0].descriptors {
			var status unix.Stat_t
			require.NoError(t, unix.Fstat(descriptor, &status))
			description := fmt.Sprintf("inode %d after round %d", status.Ino, round)
			for node, mount := range mounts {
				require.Equal(t, mount+strings.TrimPrefix(paths[0][index], mounts[0]), paths[node][index], description)
			}
			var found unix.Stat_t
			require.NoError(t, unix.Stat(paths[round%len(mounts)][index], &found), description)
			require.Equal(t, status.Ino, found.Ino, description)
		}
	}
	slowest := slices.MaxFunc(workers, func(first, second *renameWorker) int { return int(first.longestCall - second.longestCall) })
	t.Logf("%d rounds with seed %d; the longest call took %v", round, *randomRenameSeed, slowest.longestCall)
}
