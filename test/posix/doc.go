// Package posix tests each file system operation across two mounts of one volume.
//
// In every case, a and b are the same directory as seen through two mounts. The cases assert only
// what a local Linux file system also does; see testfs.NewSuite for how to run them on one.
package posix
