//go:build testhooks

package hook

import (
	"sync/atomic"
	"time"
)

// Source supplies the hooks of a process.
type Source interface {
	Pause(point Name)
	// GetValue returns the content of a hook, and whether it is set.
	GetValue(name Name) (string, bool)
	Trace(event Name, incarnation uint64)
}

var installed atomic.Pointer[Source]

// Install replaces the hook source of the process.
func Install(source Source) { installed.Store(&source) }

// Pause runs the action that is set for point, if any.
func Pause(point Name) {
	if source := installed.Load(); source != nil {
		(*source).Pause(point)
	}
}

// IsSet reports whether the fault or switch is active.
func IsSet(name Name) bool {
	_, isSet := getValue(name)
	return isSet
}

// GetDuration returns the duration that the hook holds, or 0.
func GetDuration(name Name) time.Duration {
	value, isSet := getValue(name)
	if !isSet {
		return 0
	}
	duration, _ := time.ParseDuration(value)
	return duration
}

// Trace records an event of an incarnation.
func Trace(event Name, incarnation uint64) {
	if source := installed.Load(); source != nil {
		(*source).Trace(event, incarnation)
	}
}

func getValue(name Name) (string, bool) {
	if source := installed.Load(); source != nil {
		return (*source).GetValue(name)
	}
	return "", false
}
