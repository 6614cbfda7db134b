package procinfo

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/internal/wait"
)

const resourceRetryInterval = 10 * time.Millisecond

func isResourceError(err error) bool {
	return errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE) || errors.Is(err, unix.ENOMEM)
}

var resourceWarning sync.Once

// retryOnResourceError repeats operation until ctx ends while it lacks a descriptor or memory, which says nothing about
// the inspected thread. It is for the files that identify a call, so that their content is never unknown by chance.
func (r *Reader) retryOnResourceError(ctx context.Context, operation func() error) error {
	for {
		err := operation()
		if !isResourceError(err) {
			return err
		} else if r.closeCallFiles()+r.tables.closeIdleTables() > 0 {
			continue
		}
		resourceWarning.Do(func() { slog.Warn("calls wait until this node can read /proc again", "error", err) })
		if err := wait.Sleep(ctx, resourceRetryInterval); err != nil {
			return err
		}
	}
}

// readThreadFileWithRetry is readThreadFile with retryOnResourceError. It returns "" if the content is unknown.
func (r *Reader) readThreadFileWithRetry(ctx context.Context, thread uint32, name string) string {
	var content string
	_ = r.retryOnResourceError(ctx, func() (err error) {
		content, err = readFile(r.getThreadPath(thread, name))
		return err
	})
	return content
}
