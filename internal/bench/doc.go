// Package bench generates verified load on a list of mount points of one shared file system.
//
// Workloads use POSIX system calls only, so they run on any file system. All data derives from a
// seed, and every byte that is read is compared with its expected value. A failed system call is
// counted as an error; a call that succeeds with incorrect data or metadata, or that denies the
// existence of a published file, is counted as a wrong answer.
//
// The caller supplies directories that all show the same tree. A workload modifies only the
// directory leasefs-bench-<seed> that it creates there.
package bench
