package testfs

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLockOutlastsALaterOpenAndAGarbageCollection(t *testing.T) {
	var executor callExecutor
	defer runtime.KeepAlive(&executor)
	path := filepath.Join(t.TempDir(), "lock")
	for _, call := range []Call{{Operation: Open, Path: path, Flags: unix.O_CREAT}, {Operation: Flock, Flags: unix.LOCK_EX}, {Operation: Open, Path: os.DevNull}} {
		require.NoError(t, executor.execute(call, new(Result)))
	}
	runtime.GC()
	time.Sleep(100 * time.Millisecond) // Finalizers run in the background.
	require.ErrorIs(t, unix.Flock(int(OpenFile(t, path, unix.O_RDONLY).Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
}
