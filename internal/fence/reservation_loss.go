package fence

import (
	"cmp"
	"errors"
	"log/slog"
)

var errReservationLost = errors.New("the disk has lost all reservation keys, so it accepts the writes of fenced nodes")

// detectReservationLoss ends the access of w if the target has restarted without its reservations, or they were cleared.
// No write fails then, and only the next Attach reserves the disk again.
func (w *reservationWriter) detectReservationLoss() {
	if keys, err := w.method.readKeys(); err != nil || len(keys) > 0 {
		return // The next poll repeats a failed read.
	}
	w.pathMutex.Lock()
	defer w.pathMutex.Unlock()
	w.accessMutex.Lock()
	defer w.accessMutex.Unlock()
	if w.accessErr == nil {
		slog.Error("giving up the disk access of this incarnation", "error", errReservationLost)
	}
	w.accessErr = cmp.Or(w.accessErr, errReservationLost)
}
