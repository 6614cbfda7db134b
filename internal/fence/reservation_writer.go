package fence

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/wait"
)

const (
	pathPollInterval = time.Second
	// writeAttemptCount covers paths that are added while a write is being repeated.
	writeAttemptCount = 8
)

var errKeyPreempted = errors.New("the reservation key has been preempted")

// reservationWriter writes through the disk's own device, and keeps its key registered on every path.
//
// Registering a path after a fence would undo that fence. So a path is registered while no write is in
// flight or can start, and writes resume only if the key then has more registrations than before.
type reservationWriter struct {
	*writer
	method *reservationMethod
	key    reservationKey
	// predecessorKey is 0, or the key of a Writer that ran on this host, possibly under another host name.
	predecessorKey reservationKey
	stopPolling    context.CancelFunc
	lossDetection  sync.WaitGroup

	// pathMutex serializes changes of the key's registrations.
	pathMutex sync.Mutex
	// registeredPaths has the ids of the paths that are known to have the key. It is nil after Close.
	registeredPaths map[string]bool

	// accessMutex is held shared by each write.
	accessMutex sync.RWMutex
	// accessErr is the reason for which no further write may start. Setting it requires both mutexes.
	accessErr error
}

// createWriter claims the device, and registers a new key that holds the reservation.
func (m *reservationMethod) createWriter(ctx context.Context, incarnation uint64, predecessorKey reservationKey) (*reservationWriter, error) {
	target, err := m.describeHost()
	if err != nil {
		return nil, err
	}
	target.Key, target.IsCheck = target.generateKey(), incarnation == 0
	identity, err := encodeIdentity(MethodReservation, target)
	if err != nil {
		return nil, err
	}
	claimed, err := waitForClaim(ctx, func() (*disk.Device, error) { return m.claimDisk(target.Initiators) })
	if err != nil {
		return nil, err
	}
	w := &reservationWriter{method: m, key: target.Key, predecessorKey: predecessorKey, registeredPaths: map[string]bool{}}
	if w.writer, err = newWriter(claimed, defaultBufferName); err != nil {
		return nil, err
	}
	w.identity, w.isFenced = identity, func(error) bool { return false } // Write interprets a conflict.
	polling, stopPolling := context.WithCancel(context.WithoutCancel(ctx))
	w.stopPolling = stopPolling
	if err := w.registerInitialPaths(); err != nil {
		return nil, errors.Join(err, w.Close())
	}
	go wait.Repeat(polling, pathPollInterval, w.registerNewPaths)
	if !target.IsCheck { // A check must see only the disk's own rejections.
		w.lossDetection.Go(func() { wait.Repeat(polling, pathPollInterval, w.detectReservationLoss) })
	}
	return w, nil
}

// registerInitialPaths skips the paths that are down, and needs at least one that is not.
func (w *reservationWriter) registerInitialPaths() error {
	paths, failures := listPaths(w.method.getDirectory())
	for _, path := range paths {
		isUp := false
		err := path.runOpened(w.device, func(path openPath) error {
			keys, err := path.readKeys()
			if isUp = err == nil; !isUp {
				return err
			}
			return w.registerPath(path, keys)
		})
		if err != nil && (isUp || errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission)) {
			return err
		}
		failures = errors.Join(failures, err)
	}
	if len(w.registeredPaths) == 0 {
		return failures
	}
	err := w.method.runOnAnyPath(func(path openPath) error {
		if err := path.acquireReservation(w.key); err != nil {
			return err
		}
		w.method.reportsAborts.Store(path.isNVMe || path.hasTaskAbortedStatus())
		_, err := path.removeKeys(w.key, w.key.hasSameHost)
		return err
	})
	for _, path := range paths {
		if err == nil && w.registeredPaths[path.id] {
			err = path.runOpened(w.device, w.repairRegistration)
		}
	}
	return err
}

// repairRegistration registers a path anew if the disk rejects its writes. LIO grants access for each
// initiator name, and withdraws it when the registration of any path with that name is removed. The path
// that holds the reservation always has access, so this does not remove the last registration.
func (w *reservationWriter) repairRegistration(path openPath) error {
	if path.isNVMe || !path.rejectsWrites() {
		return nil
	}
	return errors.Join(path.replaceKey(w.key, 0), path.replaceKey(0, w.key))
}

// registerPath sets the key of path to w.key, unless it has the key of another host's Writer. keys are
// the disk's current keys.
func (w *reservationWriter) registerPath(path openPath, keys []reservationKey) error {
	candidates := []reservationKey{0}
	for _, key := range slices.Compact(slices.Clone(keys)) {
		if key.hasSameHost(w.key) || key == w.predecessorKey {
			candidates = slices.Insert(candidates, 0, key)
		} else if !key.isWriterKey() {
			candidates = append(candidates, key)
		}
	}
	for _, oldKey := range candidates {
		if err := path.replaceKey(oldKey, w.key); !errors.Is(err, errReservationConflict) {
			w.registeredPaths[path.id] = err == nil
			return err
		}
	}
	// A fencer may have removed the path's key after the first attempt.
	err := path.replaceKey(0, w.key)
	if w.registeredPaths[path.id] = err == nil; errors.Is(err, errReservationConflict) {
		return fmt.Errorf("%w: %q is registered with the key of a node on another host; give each host its own",
			ErrSharedInitiator, path.getDeviceNode())
	}
	return err
}

// registerNewPaths handles the paths that have been added or have recovered. It sends no command if there are none.
func (w *reservationWriter) registerNewPaths() {
	w.pathMutex.Lock()
	defer w.pathMutex.Unlock()
	paths, err := listPaths(w.method.getDirectory())
	if errors.Is(err, errSeveralHostIDs) { // The new one may have the key of another host.
		w.accessMutex.Lock()
		w.accessErr = cmp.Or(w.accessErr, err)
		w.accessMutex.Unlock()
	}
	w.followDisk(paths)
	for _, path := range paths {
		if w.accessErr == nil && !w.registeredPaths[path.id] {
			if err := path.runOpened(w.device, w.registerNewPath); err != nil {
				slog.Debug("cannot register a path to the disk", "error", err)
			}
		}
	}
}

func (w *reservationWriter) registerNewPath(path openPath) error {
	if err := path.replaceKey(w.key, w.key); !errors.Is(err, errReservationConflict) {
		w.registeredPaths[path.id] = err == nil
		return err
	}
	previousKeys, err := path.readKeys()
	if err != nil {
		return err
	}
	w.accessMutex.Lock()
	defer w.accessMutex.Unlock()
	// A registration that failed may still have taken effect, so every error is final.
	w.accessErr = w.extendRegistration(path, previousKeys)
	return w.accessErr
}

// extendRegistration registers path, and returns nil only if w.key was not preempted before that.
func (w *reservationWriter) extendRegistration(path openPath, previousKeys []reservationKey) error {
	if !slices.Contains(previousKeys, w.key) {
		return errKeyPreempted
	}
	if err := w.registerPath(path, previousKeys); err != nil {
		return err
	}
	keys, err := path.readKeys()
	if err != nil {
		return err
	}
	if countKey(keys, w.key) <= countKey(previousKeys, w.key) {
		return errKeyPreempted
	}
	slog.Info("registered a path to the disk", "path", path.getDeviceNode())
	return nil
}

func countKey(keys []reservationKey, expected reservationKey) (count int) {
	for _, key := range keys {
		if key == expected {
			count++
		}
	}
	return count
}

func (w *reservationWriter) Write(offset int64, segments [][]byte) error {
	for attempt := 1; ; attempt++ {
		err := w.writeOnce(offset, segments)
		if !errors.Is(err, disk.ErrReservationConflict) {
			return err
		} else if attempt == writeAttemptCount {
			return fmt.Errorf("%w: %w", ErrFenced, err)
		}
		// The write does not tell which path it took.
		w.pathMutex.Lock()
		clear(w.registeredPaths)
		w.pathMutex.Unlock()
		w.registerNewPaths()
	}
}

func (w *reservationWriter) writeOnce(offset int64, segments [][]byte) error {
	w.accessMutex.RLock()
	defer w.accessMutex.RUnlock()
	if w.accessErr != nil {
		return fmt.Errorf("%w: %w", ErrFenced, w.accessErr)
	}
	return w.writer.Write(offset, segments)
}

// Close releases the key, so that the initiator can be used under another host name or in another machine.
func (w *reservationWriter) Close() error {
	w.stopPolling()
	w.lossDetection.Wait()
	w.pathMutex.Lock()
	defer w.pathMutex.Unlock()
	if w.registeredPaths == nil {
		return nil
	}
	w.accessMutex.Lock()
	w.accessErr, w.registeredPaths = cmp.Or(w.accessErr, errors.New("the writer is closed")), nil
	w.accessMutex.Unlock()
	paths, _ := listPaths(w.method.getDirectory())
	for _, path := range paths {
		// The host's next Attach removes a key that remains.
		_ = path.runOpened(w.device, func(path openPath) error { return path.replaceKey(w.key, w.key.getReleasedKey()) })
	}
	return w.writer.Close()
}
