// Package vfs implements the file and directory operations of one node. It knows nothing of FUSE.
//
// Operations name inodes by number and return syscall.Errno for outcomes that POSIX defines. Any
// other error is an I/O error. Callers check permissions. When an operation returns the error of
// its context it has had no effect, except that a Sync or Flush continues in the background.
//
// # Packages
//
// Package metacache has the inode table, and what each lock and lease allows the node to remember. Package txn commits every change
// of an inode or entry, and package namespace plans those of names. This package adds handles, file data and the kernel's copies.
// It implements the interfaces through which those three call back.
package vfs
