package chunkio

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"syscall"
	"time"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fence"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/membership"
	"github.com/leasefs/leasefs/internal/meta"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	// RetryTimeout is how long a failing disk request is repeated before its caller gets the error.
	RetryTimeout    = 10 * time.Second
	firstRetryDelay = 10 * time.Millisecond
	maxRetryDelay   = 250 * time.Millisecond
)

// ErrDiskUnavailable wraps the error of a request that may succeed later.
var ErrDiskUnavailable = errors.New("the disk is unavailable")

// isPermanent reports whether a repetition of the request would return err again.
func isPermanent(err error) bool {
	return errors.Is(err, ErrChecksum) || errors.Is(err, fence.ErrFenced) || errors.Is(err, io.ErrUnexpectedEOF)
}

// IsDamage reports whether err is that of a chunk with a wrong checksum, or with a sector for which the disk reports a medium error.
func IsDamage(err error) bool { return errors.Is(err, ErrChecksum) || errors.Is(err, syscall.ENODATA) }

// retryRequest calls request until it succeeds or fails permanently, or until RetryTimeout has passed since its first failure.
// It returns the error of ctx, or kv.ErrFenced, if ctx or lifetime ends first.
func retryRequest(ctx, lifetime context.Context, request func() error) error {
	err := request()
	if err == nil || isPermanent(err) {
		return err
	}
	slog.Warn("repeating a failed disk request", "error", err)
	for start, delay := time.Now(), firstRetryDelay; err != nil && !isPermanent(err); delay = min(2*delay, maxRetryDelay) {
		if time.Since(start) >= RetryTimeout {
			return fmt.Errorf("%w: %w", ErrDiskUnavailable, err)
		} else if sleepErr := wait.Sleep(ctx, delay); lifetime.Err() != nil {
			return kv.ErrFenced
		} else if sleepErr != nil {
			return sleepErr
		}
		err = request()
	}
	return err
}

// ReadWithRetry is Read that outlasts disk errors for RetryTimeout, unless ctx or lifetime ends.
func ReadWithRetry(ctx, lifetime context.Context, device Disk, chunks []meta.Chunk) (contents Contents, err error) {
	err = retryRequest(ctx, lifetime, func() (err error) {
		contents, err = Read(device, chunks)
		return err
	})
	return contents, err
}

// NoteResult follows a request that a write depends on.
func (w *Writer) NoteResult(err error) {
	if errors.Is(err, ErrDiskUnavailable) {
		w.isUnavailable.Store(true)
	}
}

// CheckDisk does nothing unless a request has failed with ErrDiskUnavailable. It then writes one reserved block. So during an outage,
// an attempt to publish takes neither blocks nor RetryTimeout, for which it would hold the mutex of its file.
func (w *Writer) CheckDisk() error {
	if !w.isUnavailable.Load() {
		return nil
	}
	err := w.tryWriteSegments(membership.WriteProbeOffset/disk.BlockSize, [][]byte{make([]byte, disk.BlockSize)})
	if err == nil {
		w.isUnavailable.Store(false)
	} else if !isPermanent(err) {
		return fmt.Errorf("%w: %w", ErrDiskUnavailable, err)
	}
	return err
}
