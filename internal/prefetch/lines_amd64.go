package prefetch

import "unsafe"

// Lines starts to load lineCount cache lines, at least 1, from address on. It never faults.
//
//go:noescape
func Lines(address unsafe.Pointer, lineCount int)

//go:noescape
func loadExclusive(address unsafe.Pointer, lineCount int)
