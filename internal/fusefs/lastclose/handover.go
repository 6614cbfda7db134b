package lastclose

import "slices"

// ListHolders returns the argument for Import in another process.
func (f *File) ListHolders() []uint32 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Clone(f.holders)
}

// Import replaces Open. Any descendant of a closing process can then have a descriptor.
func (f *File) Import(holders []uint32, device, inode uint64) {
	f.device, f.inode, f.holders = device, inode, holders
}
