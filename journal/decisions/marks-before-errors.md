Status: built. No call fails before its file's mark while a process of the server runs. L14 keeps the case in which none does.

# The watchdog marks a file before it fails a write

## Problem

[Entries](unfinished-outputs.md) cover a descriptor only while it is unfinished. After its own `fsync`, after a lock request, before the first write to an existing file, or after a wrongly
presumed last close, it has none. If the node then crashed or stopped, the next `write` failed, a program dropped the error, and `mv` published a partial file.

## Rule

Each handle has an *exposure* in the shared state: the mark that a failed write needs, that of a failed close, and the one that the store already implies. The node lowers the last before a commit
that can remove it. A write, truncation, `fallocate` or `copy_file_range` through an exposed handle fails only after its mark, at a crash, a stop and a fence alike.

| Problem | Options | Choice |
|---|---|---|
| Which files | Mark each exposed file at the crash: that marks every idle database, lock file and synced file that is still open | Mark at the call that fails. The watchdog stays until no exposed handle is left, and the next node no longer aborts the old connection |
| The close of the node's descriptor fails the requests that it has read | `FUSE_NOTIFY_RESEND` needs Linux 6.9. Recording a request after its read leaves a gap | The watchdog has a duplicate of that descriptor. `readv` puts each request's first 80 bytes into shared memory. A reply to a request's INTERRUPT id tells whether it is pending, so no entry is ever cleared |
| A mark needs a lease and recalls | Join: two members on one host share a fence identity. Write the inode directly: caches of other nodes would miss it | Store a key, which the coordinator and each join turn into the mark |
| A held truncation suspends the writeback for which a thread of the dead node waits, and the file fence waits for that thread | Abort after a timeout | Dirty pages imply the mark of an update, which is then enough to fail it |
| The killed holder of a lock has a write pending | | It marks nothing, as at a fence |
| `O_SYNC` | The first version exempted it, as a program that checks its errors. The independent check published such a file | It marks too |

A held call waits for the store and the coordinator: about 7 s if the dead node was that, or had the file's lock. A killed caller exits at once.

The first version also held a close that the node was serving. `TestKillEverything` then hung, because its store was dead too. That close needs no mark: its commit has finished the file, or the entry remains.
A close that arrives after a presumed last one proves another descriptor, and marks. The first version also left each exposed write of a stop to the watchdog, which blocked it for as long as the stop.

`TestMarkAfterACrash` expected no mark for a write to a synced database that a stop refuses. That was L14, and it now expects that of an update.

## What each fault gives

| Fault | Unfinished descriptor | Finished descriptor | `(a; b) > out`, cut after `a` |
|---|---|---|---|
| The node crashes, stops or is fenced | Marked by its entry | Marked before a write fails | Marked |
| The machine dies | Marked by its entry; saved bytes stay readable | No mark, and no program is left to see an error | Marked, because the close of `a` was not the last |
| `umount -f` | The same | The node marks each that a process has open, before it exits | Marked |
| The node and its watchdog are killed together | The same | The next node of the volume on that machine marks each, before it mounts | Marked |

The last two rows mark without a request, so they include idle databases. Those get the mark of an update, which their recovery passes. So does a file whose last close may have returned, which stays readable.

## Why the search for the last close stays

The watchdog makes [that search](cost-of-the-last-close.md) unnecessary for a crash, but not for the death of the machine, after which only the store speaks. It must then show `(a; b) > out` as unfinished after the
close of `a`, and `a > out` as finished. Both FLUSH requests are equal but for the descriptor table, and no file of `/proc` has a file's reference count.

| Without the search | After the death of the machine |
|---|---|
| Each close finishes, and a missing RELEASE revises that | Within that delay, a consumer accepts the part of `a`, which it refuses today. Each shell redirection also costs two more commits |
| RELEASE finishes | A file whose last close has returned fails reads |
| Only the opener's close finishes | `exec 3> out; printf x >&3` has the opener close a duplicate |
| Search only the lowest descriptors | As the first, for a high duplicate in a large process. It is the least loss, but it is one |

## What remains

After `umount -f`, and after the death of both processes, a call fails in the kernel. `fuse_abort_conn` clears `fc->connected`, and `fuse_get_req` then returns `ENOTCONN` without queuing anything. `fuse_dev_release` calls it at the
last close of `/dev/fuse`, and `fuse_umount_begin` unconditionally. So no reply, notification, open flag, signal or ptrace stop can come first: the server has no event, or no process. A job whose status reaches another mount
before the late mark can still publish there.

Only a record that precedes the fault could prevent that, and other nodes could not tell this fault from the death of the machine: both leave the same store and a silent node. That record would refuse the rename of every file
that was open for writing at a power loss, also after its `fsync`. A database renames such files while it recovers or recycles its log, and would need an administrator. So one of the two must yield.

The common way to kill both is to kill their cgroup: `systemctl kill`, `systemd-oomd` or `memory.oom.group`.

| Option | Result |
|---|---|
| Keep the connection in systemd's descriptor store | Rejected on paper. Every call would block until the next start, also that start's own `mkdir` and `statfs` of the mount point, and the new node would need a second implementation of the takeover. A stop of the unit empties the store |
| A transient scope for the watchdog | Rejected on paper. It needs D-Bus, which an early mount lacks |
| **Move the watchdog to a cgroup beside systemd's** | Chosen, for the shipped unit only. It is one `mkdir` and one write. The unit's resource limits no longer cover the watchdog |

A kill of both by their ids, or with their container, remains.

One more gap was read in `fuse_dev_do_read`, and never seen: if `SIGKILL` arrives during the copy of a request into a page that is not resident, the kernel ends that request with `EIO` itself. The descriptor's next write or truncation then marks the file.

## Results

`fault_matrix.py` ran once under each of its 19 faults, with no violation and no accepted partial file. With the marking disabled, the independent check saw four of the new tests fail.
