package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"runtime/pprof"
	"syscall"
)

// handleDaemonSignals replaces each default action that would end a node or replica abruptly. The returned
// context also ends on the first SIGQUIT or SIGABRT. The handlers stay for the life of the process.
func handleDaemonSignals(ctx context.Context) context.Context {
	// A write to a closed log now fails with EPIPE. Unlike signal.Ignore, this is not inherited by a fence agent.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	hangups, quits := make(chan os.Signal, 1), make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	signal.Notify(quits, syscall.SIGQUIT, syscall.SIGABRT)
	go func() {
		for range hangups {
			slog.Info("ignoring SIGHUP; send SIGTERM to stop")
		}
	}()
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		received := <-quits
		signal.Stop(quits)
		_ = pprof.Lookup("goroutine").WriteTo(os.Stderr, 2) // It fails only if the log is closed.
		cancel(fmt.Errorf("%s signal received", received))
	}()
	return ctx
}
