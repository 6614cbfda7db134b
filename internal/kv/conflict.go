package kv

import "errors"

// RetryConflicts calls attempt until it returns anything but ErrConflict.
func RetryConflicts(attempt func() error) error {
	for {
		if err := attempt(); !errors.Is(err, ErrConflict) {
			return err
		}
	}
}
