package calltrace_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/calltrace"
)

const callerVariable, tracerVariable = "LEASEFS_TEST_CALLTRACE_CALLER", "LEASEFS_TEST_CALLTRACE_TRACER"

// runTracer exits as soon as it has attached. arguments has the thread and SurvivesTracer.
func runTracer(arguments string) {
	var call calltrace.Call
	_, _ = fmt.Sscan(arguments, &call.Thread, &call.SurvivesTracer)
	checkCount := 0
	call.IsWaiting = func() bool {
		if checkCount++; checkCount == 2 {
			os.Exit(0)
		}
		return true
	}
	_ = calltrace.Stop(call, nil)
	os.Exit(1)
}

// The caller prints its thread, and then the result of an epoll_wait(2) for its input. A stop makes that call fail with EINTR.
func TestMain(m *testing.M) {
	if arguments := os.Getenv(tracerVariable); arguments != "" {
		runTracer(arguments)
	} else if os.Getenv(callerVariable) == "" {
		os.Exit(m.Run())
	}
	if script := os.Getenv(scriptVariable); script != "" {
		go func() { _ = unix.Exec(script, []string{script}, nil) }()
	}
	runtime.LockOSThread()
	poller, _ := unix.EpollCreate1(0)
	_ = unix.EpollCtl(poller, unix.EPOLL_CTL_ADD, unix.Stdin, &unix.EpollEvent{Events: unix.EPOLLIN})
	fmt.Println(unix.Gettid(), poller)
	fmt.Println(unix.EpollWait(poller, make([]unix.EpollEvent, 1), -1))
}

type caller struct {
	command *exec.Cmd
	call    calltrace.Call
	input   io.Closer
	results chan string
}

func startCaller(t *testing.T) caller {
	c := caller{command: exec.Command(os.Args[0]), results: make(chan string, 1)}
	c.call.IsWaiting = func() bool { return true }
	c.command.Env = append(os.Environ(), callerVariable+"=1", "GODEBUG=asyncpreemptoff=1")
	input, err := c.command.StdinPipe()
	require.NoError(t, err)
	c.input = input
	pipe, err := c.command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, c.command.Start())
	t.Cleanup(func() { _, _ = input.Close(), c.command.Wait() })
	output := bufio.NewReader(pipe)
	_, err = fmt.Fscanln(output, &c.call.Thread, &c.call.FirstArgument)
	require.NoError(t, err)
	go func() {
		line, _ := output.ReadString('\n')
		c.results <- strings.TrimSpace(line)
	}()
	c.waitForCall(t)
	return c
}

func (c caller) waitForCall(t *testing.T) {
	require.Eventually(t, func() bool {
		channel, _ := os.ReadFile(fmt.Sprintf("/proc/%d/wchan", c.call.Thread))
		return strings.Contains(string(channel), "poll")
	}, 10*time.Second, time.Millisecond)
}

func TestStoppedCallWaitsForItsAction(t *testing.T) {
	for action, expected := range map[calltrace.Action]error{calltrace.Return: unix.EINTR, calltrace.Fail: unix.EIO, calltrace.Restart: nil} {
		c, isStopped, actions := startCaller(t), make(chan struct{}), make(chan calltrace.Action)
		require.NoError(t, calltrace.Stop(c.call, func(context.Context) calltrace.Action {
			close(isStopped)
			return <-actions
		}))
		<-isStopped
		require.ErrorIs(t, calltrace.Stop(c.call, nil), unix.EPERM, "a second tracer")
		time.Sleep(100 * time.Millisecond)
		require.Empty(t, c.results)
		if actions <- action; expected != nil {
			require.Equal(t, fmt.Sprint(-1, " ", expected), <-c.results)
			continue
		}
		c.waitForCall(t)
		require.Empty(t, c.results)
	}
}

func TestKilledCallerEndsItsStop(t *testing.T) {
	c, contexts := startCaller(t), make(chan context.Context)
	require.NoError(t, calltrace.Stop(c.call, func(ctx context.Context) calltrace.Action {
		contexts <- ctx
		<-ctx.Done()
		return calltrace.Return
	}))
	ctx := <-contexts
	require.NoError(t, c.command.Process.Kill())
	<-ctx.Done()
	require.Empty(t, <-c.results)
}

func TestCallThatReturnsDuringTheAttachKeepsItsResult(t *testing.T) {
	c, checkCount := startCaller(t), 0
	c.call.IsWaiting = func() bool {
		checkCount++
		return checkCount == 1
	}
	require.ErrorContains(t, calltrace.Stop(c.call, nil), "has returned")
	require.Equal(t, fmt.Sprint(-1, " ", unix.EINTR), <-c.results)
}

func TestDeathOfTheTracerKillsOnlyACallThatCouldSucceed(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	for survives, expected := range map[bool]string{true: "exit status 0", false: "signal: killed"} {
		c, tracer := startCaller(t), exec.Command(os.Args[0])
		tracer.Env = append(os.Environ(), fmt.Sprint(tracerVariable, "=", c.call.Thread, " ", survives))
		require.NoError(t, tracer.Run())
		_ = c.input.Close()
		_ = c.command.Wait()
		require.Equal(t, expected, c.command.ProcessState.String())
	}
}
