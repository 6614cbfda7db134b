# Corner cases of the promises

[Consistency](../../docs/consistency.md) summarizes these. They describe 0.4.0.

## Calls outside the promises

| Call | Behavior | To get the current answer |
|---|---|---|
| `copy_file_range`, an asynchronous read, `FIONREAD` or a page fault beyond a file's old size, and on some kernels `sendfile` and `splice`, if the node has lost its lease | It uses the old size until the node has joined again. The page fault gets `SIGBUS` | `fstat` the descriptor first, as `cp` does |
| `sendfile` or `splice` while the node is paused and fenced, on a kernel that serves them from the page cache (6.12.124 does not) | It can return old pages, if the file was mapped or prefetched on this node, or spliced in the last 20 ms before the pause | Use `read`, or open the file with `O_DIRECT` |
| io_uring transfers at offset -1 | Some kernels do not advance the position for them, which the node probes at mount. It then fails the next one with `ESPIPE`, but `read`, `write` and `lseek` use the old position | Pass offsets |
| io_uring writes with `RWF_APPEND` or `RWF_NOAPPEND` | The request lacks these flags. If another node has changed the size, the first fails with `EAGAIN` and can be repeated. The second can fail with `EOPNOTSUPP` | Use `O_APPEND`, or a descriptor without it |
| io_uring with a queue entry that is reused before its completion | The node cannot find the entry. `RWF_NOAPPEND` is then ignored. A write at the kernel's old size fails once with `EAGAIN`, unless a refresh replaces that size just as the write starts; `RWF_APPEND` then overwrites another node's append | Use `O_APPEND` and offsets |
| An io_uring read of more than 256 pages across the end of the file, if 256 pages hold less than 1020 KiB of it and the queue lacks its entry, if another read of the same descriptor and offset runs beside it, or if the queue lacks its entry but has an older one for its last request | It can return repeated data, and the other read can fail with `EINTR` | End the read at the file's size |
| An io_uring read of 1020 KiB or more across the end of a registered file, beside a second read of its offset or of the large reads that directly precede it | The same | End the read at the file's size |
| Advisory locks on a directory, FIFO or device | They exclude only processes of the same node, and not those that open a directory after another node has renamed it. The node logs a warning once if a directory stays locked for 10 s | Lock a regular file |
| A change of attributes through a descriptor on a node that has lost its lease; see [broadcasts](../decisions/broadcasts.md) | It uses the owner that this node last saw, so a new owner gets `EPERM` | `fstat` the descriptor first, or use the path |
| A rename relative to a working directory or descriptor, after another node has moved an *ancestor* of that directory, if the kernel's locks stay busy or the node cannot resolve the new path through its mount point | It fails with `EINVAL` if its source is a former ancestor, and with `ENOTEMPTY` if its target is one | Enter the directory again by its path |
| `..` in a directory that another node has moved, under those conditions or after its removal | It fails with `ESTALE`. For a hidden caller, io_uring, or a rare call such as `chroot` or `bind`, so does any other path from that directory | Use an absolute path |
| `F_SETLEASE` | Another node's `open` does not break the lease | Use advisory locks |
| A read into a shared mapping by io_uring or a hidden caller, from another mount, or with `O_DIRECT` from another file system | Its data can be lost if another node uses the mapped file, or a process maps it, during the call | Read into other memory, and copy |
| Loads from a mapping | They can be old while the node is paused, or after it has died | Map the file again |

## Hidden callers

- Each path walk through a directory that changed in the last seconds reads the store.
- Every write has the limits of a reused queue entry, and every io_uring read those of a registered file. The pages of a splice stay cached like mapped ones.
- An append of 256 bytes or more takes the file's exclusive lock. The first one after a fence can fail with `EINTR`.
- A short read, then a read of exactly the missing length at the same offset, fails once with `EINTR` in a program that
  also uses io_uring, if the kernel does not advance the offsets of io_uring or the node cannot probe that.
- Outside the node's PID namespace, io_uring shows only in poll requests. So a Go program sends one more request for each
  file, during which a pause of the node stalls all its goroutines. The first poll from inside the namespace ends those requests.
  Without them, that `EINTR` can reach any program whose `/proc/PID/maps` the node cannot read, and an io_uring
  read of more than 1020 KiB across the end of a file can return repeated data.
- On some kernels, `stat` can return an old size as a local truncation starts, if a local change of attributes has overlapped another node's change of the size.
- Outside the node's PID namespace, only root can override a file's owner or a sticky directory. Other users' capabilities do not count.
  Beside other calls in one directory, the rename or removal of a subdirectory can delay those by up to 1.5 s.
- A rename or removal can take 7 s if another node moves one of its directories during the call.
- `link` can fail with `ENOENT` beside the removal of another name of the file, if that name is also opened or rebound. A call on a FIFO or
  socket that another node has just renamed can fail with `ESTALE` while its directory stays locked.

## Waits for a dead node

| The dead node held | Calls that wait | Cause |
|---|---|---|
| A lock on a file or directory, or a position in its queue | Changes, removals and renames of that inode; page faults in a file that it was writing or queued for | It may still answer from its cache, or write |
| Mapped pages of a file that it had open for writing | Also opens, reads and `stat` of that file | Its stores may still be published |
| The children lock of a directory that it had scanned in the last seconds | The same changes for every inode in that directory, including newer ones, except those with hard links or a writer. Creates and reads do not wait for it | One key stands for all of them, so the store cannot tell which it has cached |
| The time lease (`times`) of a directory that it had created or used in the last seconds | The first changes of that directory's entries or mtime, but only for 2.3 s. A waiting `mkdir`, `mknod` or `symlink` also delays its node's other calls there | It may still answer `stat` from its cache |
| An advisory lock or a delegation | Conflicting requests, also `F_SETLK`, `F_GETLK` and `LOCK_NB`. A process's `fcntl` lock, or one that has refused several requests, can give `EAGAIN` instead, until the node's lease expires | Its program may still run, or may have closed the file, so both a grant and `EAGAIN` would be guesses |
| Any open file or directory (`pin`), or a file that it has just created | Changes of the owner or an ACL, until the node's lease expires. Those of any FIFO or device wait too | Its kernel checks `fchmod` against the old owner |
| A file open for reading (`pin`, after a second) | `close` and `fsync` after a change of its size; `truncate`; changes of its mode, owner or ACL | Its kernel answers some calls from the old attributes |
| A read lease, from a lookup of a file in its last 1.5 s. If the store's leader changes, on any file | The same calls, but only until the node's lease expires, and not those that write a new file | It may have opened the file |
| Buffered shared appends | A rename, link or truncation of that file | They may still be published |
| Its read horizon and areas | Writes that find no other free space | It may still read freed blocks, or write to its areas |

A waiting change delays other calls in its directory on its own node by 50 ms, and a waiting rename delays changes of its
other file by 250 ms. In three cases the kernel keeps its directory lock, so other calls in that directory on that node wait for the whole fence:

- A change of the directory's own attributes through a descriptor (`fchmod`, `fchown`, `futimens`, `fsetxattr`), or of the mount point's.
  The node gets the lock released by having the kernel walk the path again, and these calls have none to walk.
- A removal or `link` of a file, less than 50 ms after a local write to it, or such a change, has begun to wait. The same holds
  for a later `link` if the thread's preceding request was a lookup of another file.
- Changes by a [caller that the node cannot see](../../docs/consistency.md#callers-that-the-node-cannot-see), whose repeated call it cannot recognize.

A waiting truncation, `fallocate` or `copy_file_range` also delays `stat` and `open` of that file on its own node.

After a rename or a failed removal of a file whose write is waiting, `/proc/PID/fd` shows that file as deleted. Its descriptors keep working.

## Errors

| errno | Cause | Did the call take effect? |
|---|---|---|
| `EIO` | The node lost its lease during the call, or the store's revision went backwards | Unknown |
| `EIO` | A disk error or a checksum mismatch | A read returned nothing. For a write, see the next row |
| `EIO` from `rename`, `link` or `fsync` | The file has [lost writes](../../docs/consistency.md#lost-writes) | No |
| `EIO` on every call on a descriptor | It lost buffered writes, dirty mapped pages or an advisory lock. Open the file again | Writes since the last successful `fsync` or `close` may be lost |
| `ENOSPC` | The volume or the store is full. Reported by `write`, `fsync` or `close`, and then by every call on the descriptor. Deleting and shrinking files works on a full volume. A write first waits for the space that was deleted before it began, and for unused areas of other nodes: a few seconds, or until a dead node is fenced | The same |
| `EINTR` | A signal reached a wait for an advisory lock, or any call that then stayed blocked for 3 s without a quorum or 20 s with one. `close` waits 27 s more. A call that publishes buffered writes as a side effect, such as `chmod` or an unlock, waits for space regardless | No, except that a `close` or `fsync` continues in the background |
| `EINTR` without a signal | The node took the request for one that the kernel sends by itself for io_uring: a read of what a short read left over, or a hidden caller's `ftruncate` after a failed write to a file that had a `fallocate`. `fstat` the descriptor and repeat the call | No |
| `ESTALE` | The file was unlinked and reclaimed while this node was fenced, or the working directory was removed. Or another node moved it, and 20 attempts to correct its `..` found the kernel's locks taken | No |
| `ENOTCONN`, `ECONNABORTED` | The node's process has ended. Mount again | Unknown |
| `SIGBUS` | A page of a mapping could not be read, for one of the reasons for `EIO` | |

## As on ext4

As on ext4, an orphan of a [killed lock holder](../../docs/consistency.md#lost-locks) continues unless it shares the locked open file.
As on ext4, a write that a reserve refuses reports `ENOSPC` only itself, unless the file is an [output or a new file](../../docs/consistency.md#lost-writes). Also as there, a loss that nobody has seen fails one `fsync` through any writable descriptor, except after a crash. A fence is a crash for the holder of an `fcntl` lock, whom it kills.

## Rare calls

- **A killed caller.** If the kernel only queues a fatal signal behind a `close`, as it does `SIGABRT`, the node repeats it with `tgkill` for a thread that can deliver it.
- **A file with pages that is open or mapped with `O_RDWR`.** While it exists, and for up to 0.1 s longer, the node keeps a detached clone of its mount, so that a plain `umount` ends the connection only after the kernel has reported the file's release. If the mount has left its mount point, as after `umount -l`, the node takes that reference through the program that loads a page or calls `fsync`.
- **Unlocks.** Callers outside the node's PID namespace are indistinguishable, so the loss of one fails one unlock of each `flock` or OFD lock of any of them.
- **inotify.** A watch on a file with several names gets no `IN_ATTRIB` when one is removed. If a removal has waited for another node, its `IN_DELETE_SELF` can follow the call, and a node in a user namespace sends none.
- **Mappings.** A prefetch, as by `POSIX_FADV_WILLNEED`, can delay access to its pages by two timer ticks.
- **Times.** Times that a writer sets after unpublished writes are published with those, and so is the ctime of an `fchmod` that leaves the mode of its empty file as it is.
- **An inherited lock.** As on ext4, the unlock of a `flock` that a process has only inherited does not report its lost writes.
- **Directory times.** Concurrent attempts to change a directory on one node can increase its mtime and ctime even if all fail.
