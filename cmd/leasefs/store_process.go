package main

import (
	"errors"
	"io/fs"
	"os"
	"runtime"
	"runtime/debug"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/eventloop"
)

// tuneStoreRuntime sets defaults that the environment can override; journal/store-request-path.md
// has their effect. The result is untouched memory that keeps a small heap from being collected often.
func tuneStoreRuntime(configuredBytes int64) []byte {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), 6) + 4) // the readers of two peers, the appender and the applier keep theirs while they wait
	}
	eventloop.AddDedicated(min(1+runtime.NumCPU()/4, 6))
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(150)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(2<<30 + configuredBytes)
	}
	return make([]byte, 64<<20)
}

// setNiceness sets the priority of all threads. Every client waits for the store, so on a busy
// machine it should not queue behind them. Linux shares the CPU between sessions first (autogroup),
// so a session leader also sets the priority of its session.
func setNiceness(niceness int) error {
	if niceness == 0 {
		return nil
	}
	threads, err := os.ReadDir("/proc/self/task")
	if err != nil {
		return err
	}
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name()) // the names are thread IDs
		if err := unix.Setpriority(unix.PRIO_PROCESS, id, niceness); err != nil {
			return err
		}
	}
	if session, err := unix.Getsid(0); err != nil || session != os.Getpid() {
		return err
	}
	if err := os.WriteFile("/proc/self/autogroup", []byte(strconv.Itoa(niceness)), 0); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
