package procinfo

import "runtime"

// IsUntranslatedStat reports whether the call is a stat of the i386 ABI that a 64-bit program has made with int 0x80.
// /proc shows its number without the ABI, so IsStat is false.
func (c Call) IsUntranslatedStat() bool {
	// These are the numbers on i386.
	const stat, lstat, fstat, stat64, lstat64, fstat64, fstatat64, statx = 106, 107, 108, 195, 196, 197, 300, 383
	// minAddress is the default of vm.mmap_min_addr.
	const minAddress = 1 << 16
	if c.Is32Bit || runtime.GOARCH != "amd64" {
		return false
	}
	switch c.Number {
	case stat, lstat, fstat, stat64, lstat64, fstatat64, statx: // The calls with these numbers on x86-64 request no attributes of a file.
		return true
	case fstat64: // On x86-64 this is removexattr, whose first argument is an address.
		return c.Arguments[0] < minAddress
	}
	return false
}
