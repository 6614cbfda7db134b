//go:build !amd64

package state

import "unsafe"

func prefetchLines(unsafe.Pointer, int) {}
