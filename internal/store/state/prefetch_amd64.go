package state

import "unsafe"

// prefetchLines starts to load lineCount cache lines, at least 1, from address on. It never faults.
//
//go:noescape
func prefetchLines(address unsafe.Pointer, lineCount int)
