Status: built. It replaces the refusals of [B8](../bugs/b8-changes-after-lost-lock.md).

# A process that loses an advisory lock is killed

## Problem

A lock can protect any file or name. 0.5.0 refused every change by a former holder and its descendants, which needed a guess about each caller's
ancestry. Six known issues remained: a store to a page that another process had loaded (L4), an orphan (L5), a lock kept by a mapping (L6), overlapping
nodes (L7), and two kinds of damage by the refusals themselves (E24, E25). No request precedes the store of L4, so no refusal can close it.

A killed holder leaves the state of a holder's death on ext4, which programs already handle. The price is that an idle SQLite connection in WAL mode, or a
workflow manager with a lock file, dies where it got `EIO`.

## Who holds a lock

The kernel records no lock that a FUSE server grants, and `/proc` does not show a descriptor's FUSE handle.

| Option | Verdict |
|---|---|
| Every process that has the file open, as in 0.5.0 | It kills readers and waiters, with their descendants |
| The requester and opener, and their `kcmp` equals | `flock 9` exits at once. A launcher that passes the lock to a child and opens the file again would be killed in its place |
| Tag the description at the grant, by `F_SETSIG` or an epoll entry | The close of the duplicate sends a FLUSH and consumes a writeback error, for each locked open |
| Kill at the next start, by device and inode from a record | The kernel reuses the device number of a dead mount, and other volumes have the same inode numbers |
| **Duplicate each candidate with `pidfd_getfd`, and send `F_OFD_GETLK` through it** | Chosen. The request carries the handle. It costs nothing until a lock is lost |

That proof needs a live connection. So at a crash or stop, the watchdog answers on a clone of the connection and kills at once. The locks are in a shared
mapping, which replaces a create and an unlink on tmpfs for each critical section.

The search reads `fdinfo` first, because following a link in `/proc/PID/fd` waits for an `execve`, whose close can be waiting for another paused mount.
`/proc/PID/maps` waits for the mmap lock, whose holder can be a page fault that waits for the rejoin. So mappings are searched last, only where they
can matter, and beside the rejoin if that takes over 1 s. Changes fail until the search ends.

`SIGSTOP` before the kill would close the race with `fork`, but a shell takes a stopped job for a finished one. Parents are killed first instead, and the
search is repeated until it finds nobody.

A killed thread's request can still arrive, so its thread ids are refused until it has exited. A write that is pending at the fence waits up to 5 s for
that verdict, because a fenced write marks its file, and a killed one need not have started (E24).

`vfs.listLostLocks` is the one place that decides which locks a fence has lost.

## A holder without a proof

An orphan that keeps a lock only through an inherited mapping cannot be told from a reader that maps the same inode. So it is first of all refused.
The kernel sends RELEASE when the last holder has exited, so a description that stays open after the search has a holder left. Until that RELEASE, a change or writable open by
a process that maps the inode waits up to 6 s and then fails. The wait spares a bystander while killed holders exit. The check reads `/proc/PID/maps`, so it precedes the
admission, and is repeated if a search has finished in between.

No request precedes a store, and a writeback names no process, so the refusal left such a holder its shared mappings (L6).

| Option | Verdict |
|---|---|
| Identify the mapping's description | `kcmp` compares no mappings, and `/proc/PID/map_files` opens a new description. A fault would carry the handle, but sends no request for an empty file |
| Kill each process that maps the inode | It kills readers that can change nothing |
| **Kill those, and their descendants, that can store** | Chosen: the opener of a description with `O_RDWR`, or a process with such a descriptor or shared mapping. The refusal keeps the others from getting one |

The kill first waits 0.5 s for the RELEASE, which acquits everybody in the usual case of a proven holder. Fills of writable files wait for the search. An open with `O_RDWR`
repeats its check after it is registered, so either the check or the search sees it.

A `flock` or OFD lock stays in the state file until its RELEASE, which the watchdog also handles. The earlier version removed it once any holder was found, and so missed an heir beside a proven holder.
After a crash no page of the old mount is saved, and the next node refuses the possible holders every writable open.

## Overlapping nodes

After `umount -l`, the holder of a lock on the old mount reaches the new one by the same paths. A paused node cannot kill it, and it could store to mappings there (L7).

| Option | Verdict |
|---|---|
| Hold a possible holder's changes while the old validity has lapsed | Built first. It misses stores, and a change that was admitted just before. Without a limit it blocked bystanders under the kernel's lock of the directory |
| The old watchdog kills once the new node reports the revocation | Rejected on paper: the lock passes on with that revocation, so the kill comes too late. A lapse of validity is no proof of a loss |
| Refuse the writeback | A page mixes the stores of all processes |
| Refuse writable opens while the old lock is valid | It breaks a correct holder, and misses a lock that follows the `mmap` |
| **One mount point has one node that grants locks** | Chosen. The new mount waits 6 s for the old locks and lock requests to end, and otherwise fails. The old node then answers `ENOLCK` |

One word in the state file orders the two, so it works while the old node is paused. The first option remains for the holders that a dead node has left.

## Control runs on ext4

- L5: `exec 9>lock; flock 9; (exec 9>&-; setsid sh -c 'sleep 1; mkdir new' &)`, then `SIGKILL` of the shell. The next holder got the lock, and the orphan then created
  its directory. `TestOrphanedSessionLeaderOutlivesAKilledHolder` runs the same on a local directory and on a mount.
- W14: on an image whose data writes failed, `flock`, a write of 8 MiB to another file, its failed writeback, and `LOCK_UN`. The unlock returned 0, even in the writer's own process.

## Histories

The workloads take their locks in worker processes, so that the recorder survives. The first version dated a worker's death by the call that found it. A worker
that had closed its files just before its signal was found 36 s later, and the checker rejected a correct kill. That call now starts at the time of the death.

## What remains

- A child that has closed the descriptor, and was forked within the moment before its parent's signal, is such an orphan.
- If the node dies with its watchdog, nothing can be proven. The next node refuses each process that has a locked file open or mapped, as 0.5.0 did.
- Through a mount at another path, a holder acts until it is killed.

## A holder that exits before its threads are listed

The first version listed a victim's threads only after the signal. On a node without a valid lease, the victim's pending write is abandoned at once, so it could exit and be reaped before that list.
The write then counted as that of a live caller, and failed a descriptor that the victim's parent shared: `TestParentWritesToAnOutputThatItSharesWithAFormerHolder` failed in 6 of 240 runs under load.
The threads are now listed before the signal too.
No run of 400 failed afterwards.
