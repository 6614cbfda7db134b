//go:build testhooks

package hook

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/wait"
)

const pollInterval = 10 * time.Millisecond

type hookFile struct{ path, content string }

// directorySource reads hooks from the files that the package comment describes.
type directorySource struct {
	directory string
	pid       string
	files     atomic.Pointer[map[Name]hookFile]
}

func init() {
	directory := os.Getenv("LEASEFS_HOOK_DIR")
	if directory == "" {
		return
	}
	source := &directorySource{directory: directory, pid: strconv.Itoa(os.Getpid())}
	source.readFiles()
	Install(source)
	go func() {
		for range time.Tick(pollInterval) {
			source.pollDirectory()
		}
	}()
}

// pollDirectory removes each file in <directory>/<pid>.sync once it has read all hooks that were set before it.
func (s *directorySource) pollDirectory() {
	syncDirectory := filepath.Join(s.directory, s.pid+".sync")
	requests, _ := os.ReadDir(syncDirectory)
	s.readFiles()
	for _, request := range requests {
		_ = os.Remove(filepath.Join(syncDirectory, request.Name()))
	}
}

func (s *directorySource) readFiles() {
	files := map[Name]hookFile{}
	for _, scope := range []string{"all", s.pid} {
		entries, _ := os.ReadDir(filepath.Join(s.directory, scope))
		for _, entry := range entries {
			path := filepath.Join(s.directory, scope, entry.Name())
			if content, err := os.ReadFile(path); err == nil {
				files[Name(entry.Name())] = hookFile{path, strings.TrimSpace(string(content))}
			}
		}
	}
	s.files.Store(&files)
}

func (s *directorySource) GetValue(name Name) (string, bool) {
	file, isSet := (*s.files.Load())[name]
	return file.content, isSet
}

func (s *directorySource) Pause(point Name) {
	file, isSet := (*s.files.Load())[point]
	if !isSet || (file.content == "stop" && os.Remove(file.path) != nil) {
		return
	}
	_ = os.WriteFile(filepath.Join(s.directory, s.pid+"."+string(point)+".reached"), nil, 0o600)
	if file.content == "stop" {
		// A thread-directed signal stops this thread before the system call returns.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		_ = unix.Tgkill(os.Getpid(), unix.Gettid(), unix.SIGSTOP)
		return
	}
	for IsSet(point) {
		time.Sleep(pollInterval)
	}
}

func (s *directorySource) Trace(event Name, incarnation uint64) {
	now := wait.GetBootTime()
	file, err := os.OpenFile(filepath.Join(s.directory, s.pid+".trace"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return
	}
	_, _ = fmt.Fprintln(file, now.Nanoseconds(), event, incarnation)
	_ = file.Close()
}
