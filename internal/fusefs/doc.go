// Package fusefs serves a vfs.FileSystem to the Linux kernel, and controls what the kernel caches.
//
// Regular files use direct I/O, so every read and write reaches this process. The kernel caches only
// locked directories, for a time that ends within the node's validity.
// FUSE node ids are inode numbers, which are never reused, except as package nodeid describes.
//
// # Lock order
//
//  1. The kernel's locks of directories and files, which the caller of a request holds until after the reply.
//  2. The caller's mmap lock, for which a read of its memory or maps file waits. Its holder can be waiting for a
//     page fill, so such a read must precede all that follows.
//  3. The admission of a change; see admitChange.
//  4. The locks of vfs. It holds some of them during its calls of vfs.Kernel.
//  5. connectionHold.mutex, under which the list of an inode's handles in vfs is read, and sizeRaises.mutex, under which that of all
//     open files is.
//  6. Every other mutex of this package, except the three below. Each is a leaf: no other lock is taken under it, and no request is awaited.
//
// Three mutexes are held across calls on this process's own mount, whose requests start again at 1. runningFollowers.turn precedes
// Server.suspensionStep, and no request waits for either. A request takes mappedFile.checking after 1, so its holder waits for the
// replies to other requests only with a timeout.
//
// Each subpackage states its own order. A system call on this process's own mount starts again at 1, so it runs on an isolated thread.
// If it takes the kernel's lock of a file or directory, it goes through package childcall, so that a killed node can exit.
//
// # Kernel caches
//
// Regular files use direct I/O. Their names, and all attributes, have zero timeouts. The kernel caches a locked directory's name for
// up to 4 s, and a recall withdraws it. Two rules keep this safe under a pause:
//
//   - A timeout starts only when the requesting thread runs again. So only the node's own threads get one, by walking to the
//     directory.
//   - Each use of a name first checks its parent's permissions. That is a request, which waits for a valid lease.
//
// The kernel also keeps its own copy of each file's size, mode and link count. Where a call depends on that copy, the node finds the
// call in /proc and updates the copy first. Evidence from /proc may select a faster path, or turn an undecidable request into an
// error. Evidence that can be stale places no data, and missing evidence grants no access.
//
// Each node has a watchdog process, which reads the open files, their locks and the node's validity from a shared file on a tmpfs. It
// drops the kernel's pages when that validity lapses. When the node ends, it kills the lock holders, drops the pages, and aborts the
// FUSE connection.
//
// # Request path
//
// One event loop polls the FUSE device, the store's connections and disk completions. Waking a second thread costs more than most
// requests, so a node runs on one Go processor until that is 80% busy or a system call may block. While one thread makes request after
// request and a CPU is idle, the loop polls instead of sleeping. With CAP_SYS_NICE, a SCHED_IDLE thread then writes the replies on
// that thread's CPU, which saves an interrupt for each.
//
// The kernel locks a directory during each lookup and change, so a round trip under that lock limits the directory's rate. CREATE is
// therefore answered before its commit, and the GETATTR that open sends next waits for it. In a busy directory, the node also takes
// the name from the caller's path and reads it, with a lease, before the kernel takes the lock.
package fusefs
