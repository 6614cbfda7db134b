package procinfo

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestPositionsAreUnorderedIfIDsCanHaveWrappedAround(t *testing.T) {
	type sample struct {
		delay  time.Duration
		lastID int
	}
	const shortDelay = maxSampleInterval / 2
	for name, test := range map[string]struct {
		samples   []sample
		isOrdered bool
	}{
		"frequent samples": {[]sample{{shortDelay, 100}, {shortDelay, 101}, {shortDelay, 101}, {shortDelay, 102}}, true},
		"long interval":    {[]sample{{2 * maxSampleInterval, 101}, {0, 102}}, false},
		"lower id":         {[]sample{{0, 50}, {0, 102}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			reader := createFake(t, nil)
			synctest.Test(t, func(t *testing.T) {
				readPosition := func(lastID int) IDPosition {
					require.NoError(t, os.WriteFile(reader.root+"/loadavg", fmt.Appendf(nil, "0.00 0.00 0.00 1/9 %d\n", lastID), 0o600))
					return reader.ReadIDPosition()
				}
				start := readPosition(100)
				for _, next := range test.samples {
					time.Sleep(next.delay)
					readPosition(next.lastID)
				}
				require.Equal(t, test.isOrdered, start.precedes(reader.ReadIDPosition()))
			})
		})
	}
}

func TestProcessIDIgnoresAWrongGuess(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	reader, other := &Reader{root: "/proc", isHost: true}, startShell(t).process
	for thread, process := range map[uint32]uint32{uint32(unix.Gettid()): uint32(os.Getpid()), other: other} {
		for _, guess := range []uint32{0, other, uint32(os.Getpid())} {
			reader.processGuesses[thread%processGuessCount].Store(guess)
			require.Equal(t, process, reader.ReadProcessID(thread), "with guess %d", guess)
			require.Equal(t, guess == process, reader.HasThread(guess, thread), "for process %d", guess)
		}
	}
}

func TestNewDescendantsAreFoundByEitherSearch(t *testing.T) {
	for name, threadCount := range map[string]int{"children of each thread": 0, "new ids": 100} {
		t.Run(name, func(t *testing.T) {
			contentByPath := map[string]string{"loadavg": "0.00 0.00 0.00 1/9 20\n", "10/task/10/children": "11 21 "}
			for process, parent := range map[int]int{1: 0, 10: 1, 11: 10, 21: 10, 22: 21, 23: 1} {
				contentByPath[fmt.Sprint(process, "/status")] = fmt.Sprintf("Tgid:\t%d\nPPid:\t%d\n", process, parent)
			}
			contentByPath["21/task/21/children"] = "22 "
			for thread := range threadCount {
				contentByPath[fmt.Sprint("10/task/", 1000+thread, "/children")] = ""
			}
			reader := createFake(t, contentByPath)
			expected := []uint32{21, 22}
			if reader.countThreads(10) < 100 { // That includes a file system that counts no subdirectories.
				expected = []uint32{11, 21, 22}
			}
			synctest.Test(t, func(t *testing.T) {
				start := reader.ReadIDPosition()
				require.NoError(t, os.WriteFile(reader.root+"/loadavg", []byte("0.00 0.00 0.00 1/9 24\n"), 0o600))
				require.Equal(t, expected, reader.ListNewDescendants(10, start))
			})
		})
	}
}

func TestNewDescendantsAfterAWrapAround(t *testing.T) {
	newProcesses, allProcesses := []uint32{39, 3}, []uint32{11, 39, 3}
	for name, test := range map[string]struct {
		idLimit  string
		lastIDs  []int
		expected []uint32
	}{
		"one wrap-around":  {"40\n", []int{3}, newProcesses},
		"two wrap-arounds": {"40\n", []int{5, 3}, allProcesses},
		"ids overtake":     {"40\n", []int{3, 38}, allProcesses},
		"unknown limit":    {"", []int{3}, allProcesses},
		"lowered limit":    {"30\n", []int{3}, allProcesses},
	} {
		t.Run(name, func(t *testing.T) {
			contentByPath := map[string]string{"loadavg": "0.00 0.00 0.00 1/9 37\n", "10/task/10/children": "11 39 3 ", "sys/kernel/pid_max": test.idLimit}
			for process, parent := range map[int]int{1: 0, 10: 1, 11: 10, 39: 10, 3: 10} {
				contentByPath[fmt.Sprint(process, "/status")] = fmt.Sprintf("Tgid:\t%d\nPPid:\t%d\n", process, parent)
			}
			for thread := range 100 {
				contentByPath[fmt.Sprint("10/task/", 1000+thread, "/children")] = ""
			}
			reader := createFake(t, contentByPath)
			if reader.countThreads(10) < 100 { // The file system counts no subdirectories.
				test.expected = allProcesses
			}
			synctest.Test(t, func(t *testing.T) {
				start := reader.ReadIDPosition()
				for _, lastID := range test.lastIDs {
					require.NoError(t, os.WriteFile(reader.root+"/loadavg", fmt.Appendf(nil, "0.00 0.00 0.00 1/9 %d\n", lastID), 0o600))
					reader.ReadIDPosition()
				}
				require.Equal(t, test.expected, reader.ListNewDescendants(10, start))
			})
		})
	}
}

func TestSessionExcludesOnlyProcessesThatNoNewChainReaches(t *testing.T) {
	startSessionLeader := func() (leader, member uint32) {
		command := exec.CommandContext(t.Context(), "sh", "-c", "exec 3<&0; cat <&3 & echo $!; wait")
		command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
		input, err := command.StdinPipe()
		require.NoError(t, err)
		output, err := command.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		t.Cleanup(func() { _, _ = input.Close(), command.Wait() })
		_, err = fmt.Fscan(output, &member)
		require.NoError(t, err)
		return uint32(command.Process.Pid), member
	}
	leader, member := startSessionLeader()
	otherLeader, otherMember := startSessionLeader()
	newLeader := [2]idRange{{}, {otherLeader, otherLeader + 1}}
	require.True(t, Host.isInUnrelatedSession(otherMember, member, [2]idRange{}))
	require.False(t, Host.isInUnrelatedSession(leader, member, [2]idRange{}), "the same session")
	require.False(t, Host.isInUnrelatedSession(otherLeader, member, newLeader), "a new process has started a session")
	require.False(t, Host.isInUnrelatedSession(otherMember, member, newLeader), "its parent has started a session")
	require.False(t, Host.isInUnrelatedSession(otherMember, leader, [2]idRange{}), "the ancestor can have left that session")
}

func TestProcessIsChildlessUntilItForks(t *testing.T) {
	s := startShell(t)
	require.True(t, Host.IsChildless(s.process))
	require.True(t, Host.IsChildless(s.process))
	s.runLine("exec 5< <(exec sleep 1000)")
	defer s.runLine("kill $!")
	require.False(t, Host.IsChildless(s.process))
	require.False(t, Host.IsChildless(uint32(os.Getpid())), "a process with several threads")
}
