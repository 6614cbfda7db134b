// Package metacache remembers inodes, names and directory times, and knows when they are current: under a lock, a children lock, a
// read lease or a time lease. It takes the shared locks and leases, and decides what to read ahead. It changes no metadata.
// It also orders the removals that wait for the kernel's lock of a directory; see removalQueue.
//
// A Table outlives incarnations, and its records are then only hints. A Cache has the locks and leases of one incarnation.
//
// # Lock order
//
//  1. Inode.releasing, from StartRelease to FinishRelease.
//  2. Inode.Mutex: those of inodes in order of number, and then that of one time lease.
//  3. lookupQueue.mutex.
//  4. Table.mutex and directoryScan.mutex, which are leaves.
//
// # Directory times
//
// A directory that has not changed for 1 to 16 s is quiet, and nodes cache its times under a time lease. The first change recalls
// those of other nodes, or waits 2.3 s for that of a dead holder to expire. The holder of a lease also answers small listings from
// memory, and lookups of absent names if it has created the directory.
//
// The GETATTR of a changing directory reads the store, unless /proc shows a call that returns no times, such as open. Each change
// increases the times, whatever the clocks.
package metacache
