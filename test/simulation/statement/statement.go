// Package statement is the pause point that the simulation's build inserts before every statement
// of the file system. The product does not import it.
package statement

import "sync/atomic"

// Counters are the file system's process-wide counters. Their values end up in keys, and so in the
// order of maps, which is why each seed must start them at zero.
var Counters []*atomic.Uint64

// Handler receives the index and the source location of each statement before it executes.
var Handler func(index int, location string)

// Enter calls Handler, if it is set.
func Enter(index int, location string) {
	if Handler != nil {
		Handler(index, location)
	}
}
