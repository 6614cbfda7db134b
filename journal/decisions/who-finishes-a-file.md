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
| The same beside the open descriptor of a hung first attempt | Output | That has not written since the truncation |
| A second node appends while the first has the log open, synced or not | Shared log | The first node's answer, which a dead one never gives |
| A thread rewrites a file beside its own unused descriptor | Readable | The order of its opens |
| A quota refuses the last write, and the writer closes | Output | Nothing tells a handled error from an ignored one |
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

## Fault runs

`fault_matrix.py` ran once for each row at dfc7b1d6, with 3 nodes and one fault. No run had a violation or an accepted partial file.
A copy of the script tolerated the killed lock holders, gave up on an unreadable output after 15 s, and could run its jobs as a user.

| Fault | Marked files, jobs as root | As a user |
|---|---|---|
| A killed node | 21 | 23 |
| A stopped node | 22 | 22 |
| A full volume | 0 | 89 |
| A node cut off for 10 s | 0, without a fence | Not run |
| A node paused for 10 s | Not run | 0, without a fence |
| Disk errors for 14 s | Not run | 0 |

## What remains

Each false mark has a twin that sends the same requests and must be marked, unless its row says otherwise.

| Case | Twin, or other reason |
|---|---|
| An idle forked child has inherited a closed file that its node has not renamed (E103) | A worker that will continue the file. Until its first write, it sends nothing either |
| A synced SAM file has only a header (E106) | samtools before its first record |
| A program appends to its own log: ninja, Snakemake, RocksDB's `LOG` (E304, E100), or a log that is not yet shared (E48) | `PROGRAM >> out`. The runbook and the node's log now lead an owner to the file and its accept: `TestOwnerFindsAndAcceptsTheMarkedFilesOfADirectory` |
| An idle (E105) or [read-only](../bugs/0.7-read-only-mapping-reopens-an-output.md) (E302) mapping through `O_RDWR`, or one that has just been unmapped (E55) | A mapping that is stored to. Neither a store, an `mprotect` nor the `munmap` of clean pages sends a request |
| `sendfile` has just loaded pages of a file that is open with `O_RDWR` (E21) | The same calls, an `mmap` and a store to those pages |
| A refused write is repeated (E26) | A program that ignores the error, and whose next buffer has the same bytes |
| `umount` of an unclonable mount discards a RELEASE (E41) | `umount -f` beside dirty pages. Both only end the connection |
| A dead node's late mark fails the rename of a rewritten file (E101) | No twin. A request names no version of the file, and the inode has none. Not attempted, because it changes the format |
| A restore marks a file that had only an exclusive lock (E39, E40) | No twin. The lock cannot be released before the reply to a truncation, which suspends writeback, nor on a full store. Sparing locks without an entry was not attempted: a test requires that mark, and older volumes have no entries |
| A crash leaves mapped holes charged (E331) | No twin. No key lists the files of an incarnation, so it needs a new class of keys. The file is always marked, and its accept ends the charge |

These partial files pass:

| Case | Twin |
|---|---|
| One process syncs a header of another format and continues. Only its rename fails | A database's log |
| A writer that is cut off before another node empties its file, and is then fenced, leaves no mark | A dead first attempt |
| A quota refuses a database's last write, or all of an append (W100) | LevelDB, Redis, and a saved table |
| L14 | [No process is left](marks-before-errors.md#what-remains) |
