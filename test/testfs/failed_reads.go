package testfs

import (
	"os"
	"os/signal"
	"syscall"
)

// A read that a fence or crash fails comes with SIGBUS. A test checks each error itself, and so handles that signal. Its children inherit no handler.
func init() { signal.Notify(make(chan os.Signal, 1), syscall.SIGBUS) }
