# PostgreSQL survives a fence, and damages a table

- **Found by:** a tester (a model) that ran databases across faults; L308.
- **How it showed:** PostgreSQL 15 with `shared_buffers=1MB` and no background writer updated 40,000 rows and committed. Its node was then paused and fenced. The next connection counted 41,360 rows,
  of which 7,912 were updated, and after a restart the table had 40,226. With the background writer, the server sometimes panics first, and recovers.
- **Cause:** the fence discarded the table's unsynced pages, and failed its open descriptors. But a new backend opens the file again. It read the old pages beside newer ones in shared memory, and logged the mixture.
- **Fix:** at a loss, the node records the *fork root* of each process that has changed the file through `O_RDWR`: its oldest ancestor without an `execve` in between. While the file is marked,
  an `O_RDWR` open by another process of that root gives `EIO`. The same run then gave errors until a restart, and all 40,000 updated rows afterwards.
- **Cost:** such a server needs a restart or an accept after a fence. A subshell cannot open with `<>` what another subshell of its script has lost. Nothing is read from `/proc` before a loss.
- **Test:** `TestWorkerOfAForkingServerDoesNotReadWhatALostWriteHadReplaced`. Its exiting worker failed the first version: that FLUSH gets its error before the buffer is dropped, so the process was gone.

| Option | Verdict, on paper |
|---|---|
| Kill the writer | It ends every program that updates in place, also those that handle `EIO` |
| Fail all reads on that node until an `fsync` has reported the loss | A rerun of a script would need an accept, and backends read on between that `fsync` and their end |
| Identify the program by its stack address alone | Without address randomization, a restarted server has the same |

A second tester (a model) found these in the first version:

| Find | Outcome |
|---|---|
| `lseek(SEEK_END)` on the failed descriptor gave the old size, so the writing backend counted 1,067 of 20,000 rows | It gives the descriptor's error. `TestFailedDescriptorGetsNoSizeWithoutItsLostWrites` |
| One `ENOSPC` without a loss refused all later workers | A close counts only if its incarnation has ended with a buffer |
| So did a killed holder of a `flock` or OFD lock | Each killed holder is exempt |
| The opening thread or process had exited | The latest writing process stands for the program |
| A crash and a new mount, which PostgreSQL survives if only a tablespace is on the volume | Fixed; see below |
| Lost stores to a mapping | Open, and not attempted |

L308 also stays open for read-only descriptors, and for separately started programs that share state without a lock.

## After a crash

Each record is also the name of an empty file in `/dev/shm`, which the machine's next nodes read. The watchdog adds the openers of unfinished updates, or the next node does if the watchdog has died too.
A clean stop adds none, and neither do the holders of locks. `TestWorkerOfAForkingServerDoesNotReadOldPagesOnTheNextMount` has the four cases.

PostgreSQL 15 with a local data directory updated 40,000 rows in a tablespace, and the node was killed and restarted. One run each:

| | Before | Now |
|---|---|---|
| The next connection | 40,504 rows, 2,166 of them updated | `EIO` |
| After a restart of the server | 40,000 updated rows | The same |

A first version read a dead watchdog's state only for its own volume. The start of any other mount on the machine could remove that state first.

A tester (a model) found two regressions in it:

| Find | Fix |
|---|---|
| The takeover saved 20,000 records before it dropped the pages, so a mapping showed old data | It reads `/proc` once for each opener, waits 100 ms at most, and saves beside its other tasks |
| A lock holder's record was removed only after its kill, so a prompt remount refused SQLite's next workers | It is never saved. `TestCrashRefusesNoWorkerOfAForkingServerThatLocks` |

The same tester killed a node during a stop without a store. The start of a stop had counted as its publication, so nothing was saved. The node now records the publication itself.

A later bound on the scan of large states had taken the start of a stop for its publication too. It now skips and removes only settled states: `TestLargeOrphanIsScannedUntilItIsSettled`.
