// Package aligned allocates buffers for direct I/O. Both the file system and the key store use it.
package aligned

import "unsafe"

// Allocate returns a zeroed buffer of length bytes whose address is a multiple of alignment.
func Allocate(length, alignment int) []byte {
	buffer := make([]byte, length+alignment)
	start := (alignment - GetMisalignment(buffer, alignment)) % alignment
	return buffer[start : start+length : start+length]
}

// GetMisalignment returns the address of buffer modulo alignment.
func GetMisalignment(buffer []byte, alignment int) int {
	return int(uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) % uintptr(alignment))
}
