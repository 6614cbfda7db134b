Status: current. A small file takes three commits with its unlink. The targets of two reads and 10 key writes are missed.

# The waits and keys of a small file

## Problem

On 48 machines a commit takes 8.6 ms, a store read 3.3 and a disk write 3.5, so each wait in a row counts. The leader applies every key write and compare on one thread.

## Counts

A temporary build logged each operation and read on four mounts, one run each. The table has the calls' own requests for each regular file. Heartbeats and merges
add about 0.1 commits and 0.3 reads at these rates. *Keys* are those of the operations, with the directory's time; each batch adds one write and two compares.

| Load | Commits | Reads | Key writes | Compares | Afterwards |
|---|---|---|---|---|---|
| `bench publish`, with its unlink and without its renames | 3 | 3 | 8, and 1 to reclaim | 13, and 1 to reclaim | 11 compares |
| `echo x > f`, a new name in the node's own directory | 2 | 0 | 5 | 9 | 7 compares |
| `echo x > f`, an existing file | 3 | 1, and a lookup unless that is cached | 7 | 10 | 2 commits, only the lookup, 5 writes |
| `tar -x`, `cp -a` | 3 | 0 | 7 | 10 | 8 compares |
| `rm -rf` | 1 | 0.1 | 3, and 1 to reclaim | 9, and 1 to reclaim | |

The "Afterwards" of `tar -x` and of a new name follow from the removed conditions, and were not logged again. [Unfinished outputs](unfinished-outputs.md) had already removed the open-writer key's commit.

| `TestKeyWritesAndComparesOfASmallFile` | Key writes | Compares before | After | Budgets: earlier; raised; now |
|---|---|---|---|---|
| One thread | 12.9 | 20.4 | 18.4 | 13 and 20; 16.1 and 24; 13 and 19 |
| 16 threads | 11.1 | 17.8 | 15.7 | 12 and 18; 14 and 20; 11.5 and 16.5 |

## Built

One program alternated between the builds after every 10 files, on four cores of a busy machine. Each figure is the median of 300 files, in ms, in three runs.
Whole runs in rotation differed by a factor of three and showed nothing.

| Change | Calls | Without | With |
|---|---|---|---|
| One commit locks and empties an idle file of up to 4 MiB, and a condition replaces the read of its appenders | `open(O_TRUNC)`, `write`, `close` | 4.84; 5.11; 7.18 | 4.08; 4.18; 6.26 |
| A set mtime starts the buffer's first disk write | Those of `tar`: `futimens`, `fchown` and `fchmod` before the `close` | 3.73; 5.56; 4.89 | 3.39; 5.14; 4.60 |
| The same | Without the `fchown`, as for `cp -a` | 4.44; 5.69; 3.16 | 4.39; 5.05; 3.12 |
| The commits of a new output test neither for subscribers nor their epoch until a probe arrives | | | Not timed |

The last rests on the probe that each reader of an unfinished output already sends. `TestCloseOfANewOutputReachesTheKernelOfEachSubscriber` fails without each of its four parts: the note of a probe,
its test after the commit, the note of a version without an entry, and a new probe by a descriptor that starts to append. The gain should be under 4% of the leader's apply, going by the shares in [inline-logs](../inline-logs.md).

## Not built

### A create without a read

The LOOKUP would guess `ENOENT`, and the CREATE's commit would decide. `/proc/TID/stack` could prove that the name is the last component and has no dentry. But `lookup_open` in `fs/namei.c` decides before the LOOKUP whether the caller may create.
If not, it clears `O_CREAT`, so no CREATE follows, and it turns `ENOENT` into that error. On a read-only bind mount, an `O_EXCL` open gave `EEXIST` for an existing name and `EROFS` for an absent one. A wrong guess would give `EROFS` for both,
and `EACCES` under a security module. The LOOKUP is the same request in each case, and no later one can correct it.

| Variant | Verdict |
|---|---|
| Guess only where the process has created before | Rarer, but the same wrong error |
| Read the stack of the GETATTR in `may_o_create` | It misses `security_inode_create`, and costs a stack for each permission check |
| Commit during the LOOKUP | It creates a file that the kernel may refuse |
| Reserve the name during the LOOKUP | That is a further round trip, or the [prefetch](../lookup-prefetch.md) that exists |
| A children lock | It does not exclude creates. The time lease of a node's own directory does, and already saves the read |

A guessed victim of an unlink has the same fault, because `may_delete` precedes the UNLINK.

### The fchmod of tar in the closing commit

The `fchmod` publishes the data, and the `close` then removes the writer's entry. Neither can go:

- Other nodes read a locked file's mode from the store. A buffered mode is coherent only if their `stat` recalls the lock, and so waits for a dead writer. A crash would also undo a call that has returned.
- An `fchmod` that removed the entry would let a crash leave a partial file unmarked, if more writes were to follow.
- A mode that is committed beside the disk write would show a state that the file never had.

### Fewer key writes

A file has four of its inode, three of its entry, two of its directory's time and one for each batch. Each further saving changes the stored format; [transaction-cost](../transaction-cost.md) has the options.

| Compare | Why it stays |
|---|---|
| The parent's revision in an unlink | Without it, the directory's ctime need not increase after a `chmod` by a node whose clock is ahead |
| The inode's revision in a close | The lock implies it, but it is the only defense against a fault in the locks |
| One range for the children lock and the time lease | Their numbers would have to be adjacent, and the renewal of time leases reads all their recalls as one range |

## An unlink that commits outside the directory's lock

On noisy machines an UNLINK held its directory's lock for 25 ms, which allows 40 a second for each mount. A prototype answered it at once if calls were queued and commits took over 4 ms.
The watchdog [stopped the caller](tracer-of-stopped-calls.md) until the commit, and restarted its call if the name had been rebound.

Three mounts on tmpfs and four cores, with 9 ms added to each commit and 4 to each read, and files of 3 KiB. Saturated writes and deletes per second, in alternating runs. Other work kept the machine's load average above 100.

| Load | Series | Without | With |
|---|---|---|---|
| One directory, 32 workers | 1 | 90, 182; 96, 189; 92, 178 | 172, 200; 165, 211; 163, 238 |
| The same | 2 | 93, 192; 97, 199; 95, 194 | 134, 218; 119, 229; 130, 218 |
| 256 directories, 48 workers | 1 | 569, 574; 458, 422; 675, 749 | 312, 346; 418, 396; 460, 491 |
| The same | 2 | 954, 1,080; 892, 1,035; 821, 985 | 589, 731; 714, 849; 636, 791 |

I had expected several times the rate in one directory. The attach takes several exchanges with the watchdog under the lock, which probably cost most of a commit on busy cores. It was not profiled, nor run on idle ones.

It was rejected because it is not exact. A killed caller can exit before its commit, which `PTRACE_O_TRACEEXIT` might prevent. The kernel sends `IN_DELETE` before the commit, also for an unlink that then fails.
Answering `ESTALE` during the commit is worse: the kernel walks the path again, and a changed symbolic link would make it remove a second file.
