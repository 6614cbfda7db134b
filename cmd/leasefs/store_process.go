package main

import (
	"os"
	"runtime"
	"runtime/debug"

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
