Status: built. Only the writer finishes its file. The last table has what remains.

# Who finishes a file

Two rules pull against each other: a partial file never passes for whole, and a whole file stays readable (P1). Each row is a crash of the writer's machine.

| Case | Result | What tells it apart |
|---|---|---|
| Write, `fsync`, descriptor stays open | Readable | P1 |
| The same process then writes again (Redis, RocksDB) | Update: readable | It has synced, so it recovers |
| Another process then writes through the write-only descriptor | Output: `EIO` at the end | The process id |
| SAM or CRAM header and `fdatasync`, no record yet | Output | The content |
| BAM from a writer with threads, synced in the middle | Output | No end marker |
| SAM records, or BAM or CRAM with its end marker, and `fsync` | Readable | The content |
| SAM records and `fsync`, after which samtools exits and the shell keeps the descriptor | Output | That close is not the last |
| Stores to a mapping, then a recall, reload or stop | Update | Their writeback |
| The same after `msync`, the last close, an unlock or a rename on that node | No mark | The writer's call |
| `SIGBUS` of an unfinished writer, whose exit closes the file | Marked | The failed fill |
| Another node has emptied the file of a live writer | No mark, unless a later write fails | The writer is told, and is finished until its next write |
| A reload whose successor is fenced | Output | Only the successor's first incarnation inherits entries |
| The parent closes, and a forked child keeps the descriptor | Output, now also with `O_RDWR` | Nothing |
| The same after a rename on that node, if only the parent has written | Readable | The rename |
| An unused descriptor from `mkstemp` stays open, and another one has written and closed the file | Readable after a rename on that node | That close and the rename |
| A job's retry opens with `O_TRUNC` and `O_APPEND` beside the entry of its dead first attempt | Output | The truncation ends a shared log |
| The kernel's periodic writeback, before Linux 6.18 | No byte is saved | No thread is in `sync` or `syncfs` |

## samtools

`strace` of samtools 1.16.1 on 300,000 reads:

| Output | Calls |
|---|---|
| SAM | 1 write, `fdatasync`, 16,526 writes, `fdatasync` |
| CRAM | 13 writes, `fdatasync`, 61 writes, `fdatasync` |
| BAM | 235 writes, `fdatasync` |
| BAM with `-@2` | 135 writes, `fdatasync`, 100 writes, 2 `fdatasync` |

The last row was not in the tester's report.

| Option | Result |
|---|---|
| A write after any sync makes an output again | Rejected on paper: Redis and RocksDB read their logs to the end through `O_RDONLY` |
| The same only after a single sync | Rejected on paper. A log is in that state after its first record. It also misses a crash before the first record, and a BAM file with several syncs |
| Another process's write | Built. It covers `{ A; B; } > out` for any program that syncs, but neither `samtools -o` nor a crash before the first record |
| **The content** | Built for SAM, BGZF and CRAM |

Nothing but the content can cover the header. `open(O_TRUNC)`, `write`, `fdatasync` and a crash are the requests of samtools before its first record, and also those of the program for which P1 is stated.

One run on two nodes, in which the first was killed after 12 s:

| Program | 0.6.0 | Now |
|---|---|---|
| samtools: SAM header, CRAM header, threaded BAM, header in a shell's output | `cat` exits with 0 for all four | `EIO` for all four |
| A closed BAM file | Readable | Readable |
| Redis with `always`, with `everysec`, and with one sync and a later write | Restarts on the other node | The same |
| RocksDB, `db_bench --sync=1` | Does not open: it renames its info log `LOG`, which it never syncs | The same (E100) |

## Remote truncation

A truncation to 0 removes other nodes' entries, because a job's retry must not be marked by the fence of its dead first attempt.

| Option | Result |
|---|---|
| Mark at the first write that a fence fails | Rejected: that marks the retry's complete file, which `TestFenceMarksNoFileThatLacksNoBufferedWrite` forbids |
| Probe the writers before the truncation | Rejected on paper: the retry would wait for the fence, and would fence a paused node |
| Ask them afterwards to restore their entries | Built first. A model tester showed that the later crash of a hung first attempt then failed the saved result of the retry |
| **Tell them afterwards, without a wait. An idle writer counts as finished, so a fence spares it and a failed write marks** | Chosen. It costs one commit, only if an entry was removed |

## Wrong guesses

The first version kept a mapped update unfinished after the writeback for its own rename. An existing test forbids that mark, so a rename on the writer's node finishes those stores.
It also marked the `-shm` file of an open SQLite transaction at a clean stop. SQLite rebuilds that index, so it is exempt.

A model tester found three more. The close of any other handle finished a creating one, also that of a coordinator whose first worker had ended.
A link, and a rename beside a worker that had written, confirmed a close. And a BAM file with its end marker became an output again at the exit of samtools.

## What remains

| Case | Why |
|---|---|
| A closed file that an idle forked child has inherited is marked, unless its node has renamed it (E103) | Until its first write, a worker that will continue the file sends what an idle one sends: nothing |
| A synced SAM file that has only a header is marked until its close | See above |
| One process syncs a header of another format and continues | It is an update, so only its rename fails. It equals a database's log |
| A writer that is cut off before another node empties its file, and is then fenced, leaves no mark | It equals a dead first attempt |
| RocksDB's info log, and a Redis log without a write since its open, are marked (E100) | They equal a job's output that has not been synced |
| A dead node's late mark fails the rename of a rewritten file (E101) | A request names no version of the file, and the inode has none. Not attempted, because it changes the format |
| A fence fails the read-only descriptors of an unlinked file (E102) | Not attempted |
| An idle second mapping can keep a closed file marked (E105) | The kernel chooses the handle of a writeback, and a store names none |
| L14 | [No process is left](marks-before-errors.md#what-remains) |
