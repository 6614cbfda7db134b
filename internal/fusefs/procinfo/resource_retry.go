package procinfo

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// resourceRetryTimeout limits the wait of all callers together, so a lasting lack of descriptors does not delay each request.
	resourceRetryTimeout  = time.Second
	resourceRetryInterval = time.Millisecond
	// resourceRetryCooldown is the time after an expired deadline in which no read is repeated, unless one has succeeded since.
	resourceRetryCooldown = 10 * time.Second
)

func isResourceError(err error) bool {
	return errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE) || errors.Is(err, unix.ENOMEM)
}

// retryOnResourceError repeats operation while it lacks a descriptor or memory, which says nothing about the inspected thread.
// It is for the files that identify a call: the pieces of one append must get equal results.
func (r *Reader) retryOnResourceError(operation func() error) error {
	err := operation()
	if isResourceError(err) {
		for deadline := r.getResourceRetryDeadline(); isResourceError(err) && time.Now().Before(deadline); err = operation() {
			time.Sleep(resourceRetryInterval)
		}
	}
	if err == nil {
		r.resourceRetryDeadline.Store(nil)
	}
	return err
}

func (r *Reader) getResourceRetryDeadline() time.Time {
	deadline := r.resourceRetryDeadline.Load()
	if deadline == nil || time.Since(*deadline) > resourceRetryCooldown {
		deadline = new(time.Now().Add(resourceRetryTimeout))
		r.resourceRetryDeadline.Store(deadline)
	}
	return *deadline
}

// readThreadFileWithRetry is readThreadFile with retryOnResourceError. It returns "" if the content is unknown.
func (r *Reader) readThreadFileWithRetry(thread uint32, name string) string {
	var content []byte
	_ = r.retryOnResourceError(func() (err error) {
		content, err = os.ReadFile(r.getThreadPath(thread, name))
		return err
	})
	return string(content)
}
