Status: built. An output is incomplete until its writer commits otherwise. Parts of L14 remain, and so does E21.

# Unfinished outputs

## Problem

In 0.5.0 a mark depended on the exclusive lock, or on a write by the failing node. After a daemon's crash, `PROGRAM > tmp && mv tmp out`
published an unmarked partial file in 20 of 20 jobs. After a pause, `PROGRAM > out && touch done` created its marker over an empty file that
read without an error. Each trigger had its own patch, in 29 files.

## Rule

The inode lists each incarnation with an unfinished handle. Only an `fsync`, a synchronous write or the last close removes the entry, so the entry
of a revoked incarnation is the mark. Package `completeness` has the state machine. With it, neither job above hands on a partial file: 0 of 20, and 0 of 10.

| Commits, measured on the prototype | 0.5.0 | With entries |
|---|---|---|
| Create, write, close | 3.15 | 2.15 |
| The same with a rename | 4.14 | 3.13 |
| `PROGRAM > new` | 5.26 | 2.21 |

A test of the final code counts 3 store requests for create, write, close and rename, where 0.5.0 had 4.

## What fails

| Option | Result |
|---|---|
| Only `rename` and `link`, as in 0.5.0 | A marker file still hands on the output |
| The prototype: every read of a new output, and the last read of a continued one | `rsync` copied a continued output, also its unsaved bytes |
| **A saved size** | Chosen. Reads fail beyond it and at the end of the file, and so does the reader's `close`, which `cp` and `tar` check |
| `O_RDWR\|O_EXCL` as an output, as in the prototype | Rejected on paper: PostgreSQL creates tables so, and its recovery reads them. The kind "new file" fails only read-only descriptors |
| Every append as an output | The prototype's random fault run failed a shared log on all nodes. A log becomes shared when an appender sees another node's entry. A mark is never lowered for that: the other entry may be a dead node's |

PostgreSQL 15 restarted on another node without an accept, with all committed rows, once after a `SIGKILL` and once after a 12 s pause of its node. So did LMDB.
An environment with `MDB_NOSYNC` that had never been synced opened for writing, but gave `EIO` to a read-only open.

## Which close is the last

FLUSH does not say, and RELEASE follows the return of `close`.

| Option | Result |
|---|---|
| Finish at RELEASE | A crash after `close` has returned would fail reads of a saved file, and it costs a third commit |
| The prototype: the links in the opener's `/proc/TID/fd` | It misses a child whose parent has closed first. Those links can also block during an `execve`, whose FLUSH waits for the node |
| **`fdinfo` of the closer and the known holders, and of its descendants and parent if any thread was created since the open** | Chosen. `BenchmarkLastClose`, one run on a busy machine: 39 µs for a file, and 679 µs with 200 more descriptors |
| Also count a child's descriptors with `O_CLOEXEC` | Rejected on paper. Every concurrent fork and exec has them, so a closed file would stay unfinished after its `close` |

A write-only or mapped handle that has no RELEASE two maintenance passes after its presumed last close becomes unfinished again.

## Bugs on the way

- Those passes first counted from the start of the close. A close that waited 1 s, as at a full store, then kept its entry.
- A close compared its handle with the remembered record, which lacks an entry until the reply to its commit. The entry stayed, and
  `TestRandomFaults` found an acknowledged file that was unreadable.
- A close after a refused write succeeded and marked the file. It now fails, so that no successful close leaves unreadable bytes.
- An `fsync` through another descriptor finished an output, so one `sync FILE` removed its protection. It now only saves.
- Users always meet root's reserve before a full volume. Only a refused *last* write marked the file, so a job that ignored `ENOSPC` published a gap
  once a later write fitted. Every refusal now marks an output. A repetition looks the same, which widens E26.
  A new file with `O_RDWR`, as from `mkstemp`, had the same gap, and is now marked too unless a lock or an `fsync` has shown it to be a database.
- A copy spliced pages that were cached before the writer's revocation, so no request could fail. The open now drops them.
- A lock file with `O_APPEND` was marked, and an unlock did not save the bytes that it had published.

## The same on ext4

The control was run before this work, on ext4 images under Linux 7.3.

| Former row | Calls | ext4 |
|---|---|---|
| L20 | A user writes through `O_RDWR` until the reserve refuses, closes and renames | `ENOSPC`; the close and the rename succeed |
| W10 | A writeback fails; `fsync` through the writer's descriptor, then through a new one | `ENOSPC`; success |

A later control showed that ext4 fails the first `fsync` through a new descriptor if the writer has not seen the error. leasefs now [does so too](unreported-losses.md).

## Fault runs

A matrix of 22 job idioms on 3 nodes ran twice under each of 18 faults of nodes, the store, the disk and space. No consumer accepted a partial file.
Its jobs run as root, so it could not see the gap at the reserve.

## Readers that stop at the size

`rsync` reads exactly the size and ignores its `close`, and `tar` does not open an empty file (L16). Both copied an output that had only saved bytes.

| Option | Result |
|---|---|
| Fail the `stat` | Rejected on paper: `ls` and `rm` need it, and a workflow manager takes the file for missing |
| Fail a read that ends exactly at the size | Rejected on paper: that is also how a reader of the saved bytes looks, and stdio's last read asks for more |
| One more byte in the kernel's size | Rejected on paper: that size positions appends and `SEEK_END` for writers too, and a mark arises without a change that would notify subscribers |
| **One more byte in the reply to a `stat`, which the kernel passes on and does not apply** | Chosen. An invalidation before the reply makes `fuse_change_attributes` ignore it |

- The calls that use the kernel's size send a request, which fails: `SEEK_END`, and the last read of `copy_file_range`, of an asynchronous direct read or of an appender. So do `SEEK_DATA` and `SEEK_HOLE`.
  `FIONREAD` is the number of readable bytes.
- An `fstat` through a descriptor whose reads cannot fail gets the true size, so writers and database recoveries see no change.
- Before the fence, a `stat` must probe the writer. It skips that if the size includes an unsaved byte, because the reader's `open` then probes in time.
  It waits only until the writer has lost its lease: the first version waited for the fence, and so blocked `ls -l` in `TestOnlyLockConflictsWaitForDeadNode`.
  At the store's quota no probe commits, so the byte is counted, which keeps `rm` working.
- A snapshot has no writers, so its kernel gets the larger size. Its first version passed `tar --sparse`: tar 1.34 drops a read error in its search for holes, so the `close` fails there too.
- The cost: a download that resumes at the size of a marked file omits one byte. The file stays marked.

### An append after the `stat`

A later append gave the counted byte a value. A reader of exactly `st_size` bytes then got the first byte of that record, and an error only from its `close`.

| Option | Result |
|---|---|
| Keep later appends unreadable, or refuse them | Rejected on paper: a daemon's log would hide its new lines after a crash, or the daemon would not start |
| Fail a read that ends at a reported size | Rejected on paper: stdio and Python read a whole block, and return a part of it |
| Report a size that no append reaches | Rejected on paper: `tar` pads the file to that size |
| Limit each later descriptor on the node | Rejected on paper: after yesterday's `ls -l`, `cat` would omit today's lines |
| **Limit the open descriptors, and the next one of the calling process** | Chosen. `completeness.ReportedEnd` has the lowest counted offset |

- The limit ends once a `read` has returned the error, so a program that follows the log continues. The kernel drops the error of a request that continues a call, and so does `sendfile`; those keep the limit.
- A process that has since written and closed the file gets no limit at its next open, so it can read its own bytes back.
- Pages are shared, so a fill obeys the lowest limit of all descriptors.
- A wrong guess: that the early reply to a large cached read bypasses the limit. Package `filereader` sends none for such a file.

A size that another process has got, as in `head -c $(stat -c %s log) log`, cannot be covered. That reader's requests equal those of one that reads any prefix of the saved bytes, which must succeed. Its `close` still fails.

## What remains

- **L14.** A finished handle has no entry, so [the watchdog marks its file](marks-before-errors.md).
- **E21.** The node cannot tell a page that `sendfile` has loaded from a writable one.

`File.EndIncarnation` is the only place that fails unfinished handles at a fence, so a later incarnation could take them back there.
