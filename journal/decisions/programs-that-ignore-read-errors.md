Status: in use since 0.7.0 for fences, crashes and stops. Open for marked inputs (W20, W21) and first reads (W22).

# Programs that ignore read errors

## Problem

A model that tested 0.6.0 found that R and `bcftools view | bcftools sort` exit with 0 on 70% of their input if a fence fails one `read` (pipelines 1).
The same programs accept the saved header of a marked output (pipelines 4), and `parallel --resume` takes an unreadable log for a missing one (pipelines 5). Promise 4 requires the error for a pending call.

## A read that a fence, crash or stop fails

| Option | Verdict |
|---|---|
| Repeat the read after the rejoin | Against promise 4, and impossible after a crash |
| Mark the process's later outputs | On paper. It misses output to a pipe, a terminal or another file system, and marks the whole files of a program that has handled the error |
| `SIGKILL` | On paper. A server that handles errors could not stay alive |
| **`SIGBUS` with the error** | Chosen. A mapping fails the same way, and a program can ignore it like `SIGPIPE` |

The signal goes to a `read` or `readv` above offset 0 of a read-only descriptor, unless the node knows that offset as the end of a finished file. After a crash or stop the watchdog sends it,
and therefore now stays until each read-only descriptor that has been read is closed too. At first it stayed for all descriptors, which failed `TestFinishedDescriptorOfAKilledNodeMarksItsFile`.

| Job, with the fault at 50 MiB | 0.6.0 | Now, after a fence and after a crash |
|---|---|---|
| R's `read.table` | Status 0, 70% of the rows | Ended by `SIGBUS` |
| `bcftools view \| bcftools sort`, with `pipefail` | Status 0, 70% | Status 255 |

**Cost:** a program that handled this error and went on now ends, unless it ignores the signal. It may dump core.

**What it does not reach (W22):** a pipeline without `pipefail` has the status of its last program, as after any crash of its first. Signalling the readers of the process's pipes would need a scan of all descriptors, and could end a terminal or a scheduler's step.
A first read is in the class of a failed `open` or `stat`: nearly every pending call of a small-file job is one, so a signal there would end every busy process of a fenced node. Fewer fences are the remedy for those.

`TestReadThatFailsWithinAFileEndsItsProgram` has each fault, with and without `pipefail`.

## A read that reaches the limit of a marked output

One run of each reader on the tester's output, which has a saved header and 0 of 12 records, with `pipefail`:

| Choice | Keeps promises 1 and 2 | Exit with 0, of 12 readers |
|---|---|---|
| `EIO` after the saved bytes | Yes | 9: `bcftools view` and `stats`, bgzip, R, Perl, bash's `read`, xargs, parallel, `sqlite3 .import` |
| `EIO` from `open` | No: a `close` has saved the header | Not run |
| `EIO` with `SIGBUS` (commit 13118fe8) | Yes | 0 |

The signal has the fewest silent results, and it is **not enabled yet**. It also ended the three readers that report the error: `cat`, awk and Python. By reading it would end `tar` and `rsync` at the first marked log, so a backup would omit the rest.
With it, 4 of the 31 reproductions of this part lost their verdict, because their own process died. Three of those were reading *whole* files with a false mark. So the false marks must be fixed first.
No property of a read separates the two kinds of program: I considered its length, and an earlier `fstat`, which stdio makes too.

The signal would not help `parallel --resume` or LevelDB, whose `open` fails (W21). If that `open` succeeded, Perl would take the failed first read for an empty log.
