//go:build !testhooks

package hook

import "time"

// Pause does nothing without the testhooks build tag.
func Pause(Name) {}

// IsSet returns false without the testhooks build tag.
func IsSet(Name) bool { return false }

// GetDuration returns 0 without the testhooks build tag.
func GetDuration(Name) time.Duration { return 0 }

// Trace does nothing without the testhooks build tag.
func Trace(Name, uint64) {}
