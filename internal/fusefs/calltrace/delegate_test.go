package calltrace_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/fusefs/calltrace"
)

// startDelegate runs the server in this process.
func startDelegate(clientLifetime context.Context, t *testing.T) *calltrace.Delegate {
	delegate, socket, err := calltrace.NewDelegate()
	require.NoError(t, err)
	served := make(chan error)
	go func() { served <- calltrace.Serve(clientLifetime, socket) }()
	t.Cleanup(func() {
		require.NoError(t, delegate.Close())
		require.NoError(t, <-served)
		require.Eventually(t, func() bool { return !calltrace.HasStoppedCalls() }, 10*time.Second, time.Millisecond)
	})
	return delegate
}

// stopUntilCanceled returns the context of the decision, once the caller has stopped.
func stopUntilCanceled(t *testing.T, delegate *calltrace.Delegate, call calltrace.Call) context.Context {
	contexts := make(chan context.Context)
	require.NoError(t, delegate.Stop(call, func(ctx context.Context) calltrace.Action {
		contexts <- ctx
		<-ctx.Done()
		return calltrace.Return
	}))
	return <-contexts
}

func TestDelegateAppliesTheAction(t *testing.T) {
	delegate := startDelegate(t.Context(), t)
	for action, expected := range map[calltrace.Action]error{calltrace.Return: unix.EINTR, calltrace.Fail: unix.EIO} {
		c := startCaller(t)
		require.NoError(t, delegate.Stop(c.call, func(context.Context) calltrace.Action { return action }))
		require.Equal(t, fmt.Sprint(-1, " ", expected), <-c.results)
	}
}

func TestEndOfTheClientFailsADelegatedCall(t *testing.T) {
	clientLifetime, endClient := context.WithCancel(t.Context())
	c, delegate := startCaller(t), startDelegate(clientLifetime, t)
	stopUntilCanceled(t, delegate, c.call)
	require.ErrorContains(t, delegate.Stop(c.call, nil), unix.EPERM.Error(), "a second tracer")
	endClient()
	require.Equal(t, fmt.Sprint(-1, " ", unix.EIO), <-c.results)
}

func TestKilledCallerEndsItsDelegatedStop(t *testing.T) {
	c := startCaller(t)
	ctx := stopUntilCanceled(t, startDelegate(t.Context(), t), c.call)
	require.NoError(t, c.command.Process.Kill())
	<-ctx.Done()
	require.Empty(t, <-c.results)
}

func TestDelegateWithoutAServerTracesTheCallItself(t *testing.T) {
	delegate, socket, err := calltrace.NewDelegate()
	require.NoError(t, err)
	defer delegate.Close()
	require.NoError(t, socket.Close())
	c := startCaller(t)
	require.NoError(t, delegate.Stop(c.call, func(context.Context) calltrace.Action { return calltrace.Fail }))
	require.Equal(t, fmt.Sprint(-1, " ", unix.EIO), <-c.results)
}
