Status: superseded by [unfinished-outputs](decisions/unfinished-outputs.md) and [retained-writes](decisions/retained-writes.md).

# Lost writes belong to the file

## Problem

0.3.0 recorded a failed publication only in the writable descriptors that were open at that time. On a full volume, a
program wrote 65,000 bytes, the periodic publication failed, and its `rename` then succeeded: the good target became 0 bytes.
The same happened after a fence or a crash, because the next change of the inode erased the dead writer's lock.

## Where the loss is recorded

| Option | Result |
|---|---|
| A flag in the node's memory | Not built. Other nodes cannot see it, and a crash loses it |
| A "dirty" key for each file | Not built. Two more key writes for each small file |
| A dirty bit that `fsync` clears and the next write sets | Not built. It is exact after a crash, but doubles the commits of a database |
| **A mark in the inode; the lock of a departed writer counts as one** | Chosen. The create already sets the lock, and the close clears it |

Create, write, close and rename took 3 store requests before and after. [A later fix](bugs/new-restore-omits-shared-outputs.md) added a fourth.
The rename has one more condition, for shared appends.

The price is false positives: a file that was synced but still open when its node crashed is marked too. They are removed where
the answer is known. A fenced node that joins again confirms or clears each of its marks, and a clean leave releases its locks.

## What clears the mark

Truncation to 0, because the content then depends on no lost write, and `lost-writes accept`. A later write does not:
`a >> tmp; b >> tmp; mv tmp out` must fail if the output of `a` was lost. So a resumed download or a rotated log needs `accept`.

## Which `fsync` fails

Failing every `fsync` until the mark is cleared was rejected without a trial: a database recovers by writing and syncing the
very files whose writer died, so each crash would need an administrator. A descriptor that has changed the file therefore gets
the outcome of its own changes. One that has not asks about the file, and fails. The exception is a writable one after a loss
that is only possible, which is how a database syncs its journal before it replays that.

That was weaker than Linux in one case. After `a >> f` had lost its writes unnoticed, a second program could append and `fsync` with success.
Linux gives a writeback error that no `fsync` has seen to the next one. The mark now has such a state: the first `fsync` of any writer on any node fails, and
records that. A failed `fsync` or `write` of the program itself counts as that report. The first version omitted `write`, and a synchronous `dd`
after one that had got `ENOSPC` then failed with `EIO`. Failing one `fsync` of every descriptor that other nodes have open
was rejected on paper: they never saw the lost writes, and one fence would fail every job that appends to a shared log.

## Directories

Pipelines publish a task by renaming its output directory. That succeeded with a marked file below it, and also with buffered writes or a dead writer.

| Option | Verdict |
|---|---|
| A key for each marked file, or a count in each ancestor | On paper. It misses the files of a writer that has died, which only a scan of all inodes finds |
| A key for each file with a writer | On paper. Two more key writes for each small file |
| Ask every node for its open files | On paper. Each rename of a directory would wait for any dead node |
| Read the tree up to a limit | On paper. The largest outputs would stay unchecked |
| **Read the whole tree** | Chosen. Entries carry their records, so a flat directory takes one read |

After 50 ms the check moves out from under the kernel's locks, by the `ESTALE` retry. It is no snapshot, but whatever moves during it was checked by its own rename.

| Median rename in ms, three alternating runs | Before | After |
|---|---|---|
| 10 files | 1.8, 2.9, 2.8 | 1.7, 2.3, 1.6 |
| 1,000 files | 1.9, 2.3, 1.4 | 4.4, 4.7, 4.6 |
| 30,000 files in 100 directories | 1.8, 3.2, 1.9 | 47, 74, 75 |

The price is that time, and that one crashed log blocks the move of a whole project until it is accepted or removed. Larger trees were not measured.

## Shared appends

They hold no lock, so the first version missed them. Committing each append before `write` returns would cost a round trip
for each call. A shared lock key would make the recall publish, which can need the exclusive lock. Neither was built. A node
now writes one appender key for each burst, and renews it after each maintenance pass. A rename waits for two renewals, the
key's deletion or the fence, so continuous appends cannot starve it.

Two mounts, each with 500 times open, append of 100 bytes and close, then a rename. Alternating runs on a loaded machine:

| | Appends/s | The rename right after them |
|---|---|---|
| Before | 440, 428, 539 | 3, 6, 5 ms |
| After | 411, 538, 517 | 583, 541, 631 ms |

A recall of the appender key would remove that wait, which only a file that several nodes have just appended to has.

## Detection

The simulation's `publishUnsavedFile` writes a file, ignores errors, and has any node rename or link it, or rename its directory. With the check
switched off, seed 33 found a file that was published with 0 of 22,680 bytes.

## Signals

Go ends a process on SIGHUP, SIGQUIT, SIGABRT, and SIGPIPE from standard error. A clean leave on SIGHUP would save the data, but a
closed terminal or a log rotation would still end every job on the machine, so the node keeps serving. A clean leave now
also writes back dirty mapped pages.
