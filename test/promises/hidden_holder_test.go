package promises

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/harness"
	"github.com/leasefs/leasefs/test/knownbug"
	"github.com/leasefs/leasefs/test/testfs"
)

// The tests in this file are for holders whose lock is not in the descriptor table of their main thread.

// hiddenHolderPrelude defines change, which reports the lock, waits for an input, and then prints the errno of a mkdir.
const hiddenHolderPrelude = `
import ctypes, fcntl, mmap, os, socket, sys, threading
mount, exit_number, libc = sys.argv[1], int(sys.argv[2]), ctypes.CDLL(None)
def lock():
    descriptor = os.open(mount + "/lock", os.O_RDWR)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    return descriptor
def change(prepare=lambda: None):
    print("end-of-output", flush=True)
    input(), input(), input()
    prepare()
    try:
        os.mkdir(mount + "/new")
    except OSError as error:
        print(error.strerror, flush=True)
    os._exit(0)
`

// startHiddenHolder returns once script has called change. Another process has the locked file open too.
func startHiddenHolder(t *testing.T, cluster *harness.Cluster, script string) *testfs.Interpreter {
	testfs.SkipWithoutPrograms(t, "python3")
	testfs.WriteFile(t, cluster.GetMount(1, "lock"), "x")
	testfs.OpenInProcess(t, cluster.GetMount(0, "lock"), unix.O_RDONLY)
	holder := testfs.StartShell(t, hiddenHolderPrelude+script, cluster.GetMount(0), strconv.Itoa(unix.SYS_EXIT))
	require.Empty(t, holder.Execute(`exec python3 -c "$@"`))
	return holder
}

func TestHolderWithItsOwnDescriptorTableIsKilled(t *testing.T) {
	runWithEachLoss(t, func(t *testing.T, cluster *harness.Cluster, loseLocks func()) {
		holder := startHiddenHolder(t, cluster, `threading.Thread(target=lambda: (libc.unshare(0x400), lock(), change())).start()`)
		loseLocks()
		holder.RequireKilled()
	})
}

// The lock's requester has exited, as after 'flock 9'. Only a thread's pidfd, from Linux 6.9 on, proves this holder.
func TestHolderWithoutItsMainThreadChangesNothing(t *testing.T) {
	runWithEachLoss(t, func(t *testing.T, cluster *harness.Cluster, loseLocks func()) {
		holder := startHiddenHolder(t, cluster, `
descriptor = os.open(mount + "/lock", os.O_RDONLY)
if os.fork() == 0:
    os._exit(fcntl.flock(descriptor, fcntl.LOCK_EX) or 0)
os.wait()
def change_after_exit():
    while "zombie" not in open("/proc/self/status").read():
        pass
    change()
threading.Thread(target=change_after_exit).start()
libc.syscall(exit_number, 0)`)
		loseLocks()
		if pidfd, err := unix.PidfdOpen(os.Getpid(), unix.O_EXCL); err == nil {
			require.NoError(t, unix.Close(pidfd))
			holder.RequireKilled()
		} else {
			require.Equal(t, "Input/output error", holder.Execute(""))
		}
	})
}

func TestHolderWithItsDescriptorInASocketChangesNothing(t *testing.T) {
	const send = `
sender, receiver = socket.socketpair()
descriptor = os.open(mount + "/lock", os.O_RDONLY)
fcntl.flock(descriptor, fcntl.LOCK_EX)
socket.send_fds(sender, [b"x"], [descriptor])
os.close(descriptor)
`
	t.Parallel()
	for name, script := range map[string]string{"queued": `change()`, "received": `change(lambda: socket.recv_fds(receiver, 1, 1))`} {
		t.Run(name, func(t *testing.T) {
			runWithEachLoss(t, func(t *testing.T, cluster *harness.Cluster, loseLocks func()) {
				holder := startHiddenHolder(t, cluster, send+script)
				loseLocks()
				harness.WaitUntil(t, "a change by another process", func() bool { return unix.Mkdir(cluster.GetMount(0, "beside"), 0o755) == nil })
				require.Equal(t, "Input/output error", holder.Execute(""))
			})
		})
	}
}

// A tracer delays the exit of the killed holder, as the release of much memory does.
func TestSlowExitOfAHolderKillsNoOtherMapper(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "python3")
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	holder := startHiddenHolder(t, cluster, `lock(), change()`)
	mapper := testfs.StartShell(t, hiddenHolderPrelude+`
libc.mmap(None, 1, mmap.PROT_READ, mmap.MAP_PRIVATE, os.open(mount + "/lock", os.O_RDONLY), 0)
os.open(mount + "/unrelated", os.O_RDWR | os.O_CREAT)
change()`, cluster.GetMount(0), "0")
	require.Empty(t, mapper.Execute(`exec python3 -c "$@"`))
	runtime.LockOSThread() // The tracer is a thread.
	defer runtime.UnlockOSThread()
	_, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_SEIZE, uintptr(holder.GetPID()), 0, unix.PTRACE_O_TRACEEXIT, 0, 0)
	require.Zero(t, errno)
	pauseLockHolder(t, cluster, "lock")
	cluster.GetNode(0).Resume()
	var status unix.WaitStatus
	_, err := unix.Wait4(holder.GetPID(), &status, unix.WALL, nil)
	require.NoError(t, err)
	require.Equal(t, unix.PTRACE_EVENT_EXIT, status.TrapCause())
	time.Sleep(2 * time.Second)
	require.NoError(t, unix.PtraceDetach(holder.GetPID()))
	harness.WaitUntil(t, "a change by another process", func() bool { return unix.Mkdir(cluster.GetMount(0, "beside"), 0o755) == nil })
	require.Empty(t, mapper.Execute(""))
	require.DirExists(t, cluster.GetMount(1, "new"))
}

func TestParentOfManyHoldersOfProcessLocksSurvives(t *testing.T) {
	runWithEachLoss(t, func(t *testing.T, cluster *harness.Cluster, loseLocks func()) {
		testfs.OpenInProcess(t, cluster.GetMount(0, "lock"), unix.O_CREAT|unix.O_RDONLY).Require(flockCall)
		parent := startPerlInterpreter(t, cluster.GetMount(0))
		require.Empty(t, parent.Execute(fmt.Sprintf(`open(F, "+>", "$ARGV[0]/table") or die; pipe(R, W); for $start (1..20) { `+
			`if (!fork) { fcntl(F, F_SETLK, $lock = pack("s s x4 q q x8", F_WRLCK, 0, $start, 1)) or die; syswrite(W, "x"); sleep %d; exit } sysread(R, $_, 1) }`,
			int(testfs.Timeout.Seconds()))))
		loseLocks()
		require.Equal(t, "20", parent.Execute(`$count += $? == 9 while wait > 0; print "$count\n"`))
	})
}

// lateReceiverScript gets a locked descriptor from a process that has exited.
const lateReceiverScript = `
sender, receiver = socket.socketpair()
if os.fork() == 0:
    descriptor = os.open(mount + "/lock", os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    os._exit(socket.send_fds(sender, [b"x"], [descriptor]))
os.wait()
change(lambda: socket.recv_fds(receiver, 1, 1))`

func TestReceiverOfALockAfterAFenceChangesNothing(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
	holder := startHiddenHolder(t, cluster, lateReceiverScript)
	fenceLockHolder(t, cluster, "lock")
	harness.WaitUntil(t, "a change by another process", func() bool { return unix.Mkdir(cluster.GetMount(0, "beside"), 0o755) == nil })
	require.Equal(t, "Input/output error", holder.Execute(""))
}

// A receiver is refused if the watchdog has not finished yet.
func TestReceiverOfALockAfterACrashChangesNothing(t *testing.T) {
	t.Parallel()
	testfs.SkipWithoutPrograms(t, "python3")
	knownbug.ExpectViolationInAttempts(t, "W140", "expected EIO", 5, func(t *testing.T) error {
		cluster := harness.StartCluster(t, harness.Options{Nodes: 2, Replicas: 1})
		holder := startHiddenHolder(t, cluster, lateReceiverScript)
		cluster.GetNode(0).Kill()
		cluster.Up()
		time.Sleep(time.Second)
		if output := holder.Execute(""); output != "Input/output error" {
			return fmt.Errorf("the holder's mkdir has printed %q, expected EIO", output)
		}
		return nil
	})
}

func TestHolderWithItsDescriptorInARingChangesNothing(t *testing.T) {
	runWithEachLoss(t, func(t *testing.T, cluster *harness.Cluster, loseLocks func()) {
		holder := startHiddenHolder(t, cluster, fmt.Sprintf(`
descriptor, register_files = os.open(mount + "/lock", os.O_RDONLY), 2
fcntl.flock(descriptor, fcntl.LOCK_EX)
ring = libc.syscall(%d, 4, ctypes.create_string_buffer(120))
assert libc.syscall(%d, ring, register_files, ctypes.byref(ctypes.c_int(descriptor)), 1) == 0
os.close(descriptor)
change()`, unix.SYS_IO_URING_SETUP, unix.SYS_IO_URING_REGISTER))
		loseLocks()
		harness.WaitUntil(t, "a change by another process", func() bool { return unix.Mkdir(cluster.GetMount(0, "beside"), 0o755) == nil })
		require.Equal(t, "Input/output error", holder.Execute(""))
	})
}
