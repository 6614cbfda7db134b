// Package lock implements the store side of inode locks and of advisory locks.
//
// The exclusive lock of an inode is the Writer field of its record, and a shared lock is a key. A
// change to an inode requires that no other incarnation holds either, and that nobody is waiting.
// Whoever finds a conflict waits for a Ticket, which recalls the holders. A holder answers a recall
// by releasing its lock; that never needs a ticket, so recalls cannot deadlock. Tickets on several
// inodes are taken in order of inode number.
//
// Lock order: lockCall.granting, what Advisory.WrapGrant takes, activity.mutex, then AdvisoryTable.mutex or
// Manager.mutex, then Manager.listenerMutex. The goroutine of a queue, which alone takes both, also locks further
// lockCall.granting mutexes inside WrapGrant.
//
// # Recalls
//
// Each node watches only its own recalls, and rereads them with every heartbeat. A member that makes no progress on a recall for 30 s
// loses its lease. Unused locks are released after 2 to 10 s.
//
// # Queues
//
// Waiters queue inside their node, which has one position in the store. After each grant that position moves to the tail, so nodes are
// served round-robin. Whoever removes a blocker writes a wake-up key for the next node. A wake-up only prompts a read, and a waiting
// node also reads every 400 ms.
//
// # Advisory locks
//
// Advisory locks are one key for each node and file. A node that locks a file often takes a delegation, and keeps its locks in memory
// for up to a second. The kernel reports a last close late, so a non-blocking request recalls a conflicting holder before it fails,
// unless that has marked the file as still open.
package lock
