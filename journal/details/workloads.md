# The workloads of `bench`

This completes [Benchmarks](../../docs/performance.md#workloads), as of commit e4d441f.

## publish

| Option | Default | Meaning |
|---|---|---|
| `--rate` | closed loop | Poisson arrivals per second over all mounts. A list gives a latency-against-load sweep |
| `--search-p99` | | Doubles or halves from `--rate` (1,000), then bisects to 5%. A rate passes if both p99 are within the limit, with no failure and no missed arrival |
| `--workers` | 32 open, 4 closed | Threads per mount |
| `--median-size`, `--mean-size`, `--max-size` | 3 KiB, 30 KiB, 16 MiB | Log-normal file size |
| `--directories`, `--skew` | 256, 1 | Shared directories and their Zipf exponent. The first gets 16% of the files |
| `--result-share` | 0 | Fraction of a task's files that are renamed or linked, half each, into a shared directory. Task directories are then hashed over the shared ones. A workflow engine resembles `--task-share 1 --task-files 8 --result-share 0.25` |
| `--task-share`, `--task-files` | 0, 100 | Fraction of files in a directory that one worker creates and fills, and its size |
| `--rename-share` | 0.1 | Fraction written under a temporary name and renamed |
| `--retention` | 10s | Age at deletion; 0 disables it |
| `--read-delay` | 0 | Age at which a file is read. The retention time follows it |
| `--remote-delete` | Off | Deletes each file on a mount that has neither written nor read it |
| `--small-writes` | Off | Opens with `O_TRUNC` instead of `O_EXCL`, and writes in calls of 4 to 64 KiB |
| `--cold-directory`, `--cold-files` | | The directory and file count of a `bench populate` |
| `--cold-read-share`, `--cold-delete-share` | 0 | Reads and deletes among those files, for each published file. Half of them can be deleted, in a fixed scattered order |
| `--cold-delete-offset` | 0 | Position in that order, past the deletes of earlier runs |
| `--listers`, `--list-interval` | 0, 100ms | Threads that list shared directories. They check that no name appears twice |
| `--warmup`, `--duration` | 10s, 30s | Keep the warm-up at least as long as the retention, so that deletes run throughout |

**Faults.** Each worker verifies on one fixed other mount. A stalled node therefore blocks its own
workers and only a proportional share of the others, and their arrivals pass to the remaining
workers. Writes are attributed to the writer's mount and reads to the reader's.

## Hot files

All mounts use one file. The column `min count per mount` shows starvation.

| Workload | Load | Verification |
|---|---|---|
| `append` | O_APPEND records (100 bytes, 4 writers per mount), closed loop or `--rate`. `--sync` is `fsync`, `close` or `none` (buffered) | `read-log` reads the result: each record once, whole and in its writer's order |
| `append --tailers N` | Readers poll an open descriptor | Each poll returns every record that was synced before it started |
| `append --rotate rename` or `truncate` | The log is rotated while it is written; no tailers | No record is lost across segments; a truncation removes the earlier records and no later one |
| `overwrite` | Each mount overwrites and fsyncs its own 4 KiB slot | Another mount reads the slot through an open descriptor; all slots are read at the end |
| `rewrite` | The first mount replaces the file by `--method` `truncate`, `overwrite` or `rename`; the others open and read it | The content is not older than the last close. Only a read that overlaps a write in place may mix versions |
| `flock` | Each mount locks, reads, writes and unlocks; latency includes the wait | One holder at a time, who reads the previous holder's data |
| `lock-waiters` | 3,000 threads wait for one flock. Unrelated creates are timed before and during the wait, and each grant from the first release | One holder at a time |
| `lock-signals` | 12 threads contend for one flock, and the first gets 100 signals a second with `SA_RESTART` | The same, and no `EINTR` |
| `recreate` | 600 threads create, append to and unlink one name | No error but `ENOENT` from `unlink` |
| `renames` | 200 threads move 4 files and 4 directories between 3 parents | No error but `ENOENT`. In the end each entry is in exactly one parent |

## Data

| Workload | Load |
|---|---|
| `cold-read` | Every mount writes its share of `--size` and fsyncs; each file is then read once on each of the next `--passes` mounts. `--read-rate 2GB` limits the total, for a run beside another workload |
| `stream` | The same with one file and one thread. `--call-size 64KiB` measures small calls |
| `reread` | One thread per mount rereads one file: random 4 KiB calls, sequential 1 MiB calls, then mmap of the whole file. Run it on a local directory for the page-cache reference |
| `random` | 16 threads on the first mount: random 4 KiB reads, overwrites with fsync, and reads again. The next mount verifies the whole file |
| `disk` | The raw-disk reference: O_DIRECT on a temporary file in the given local directory. `create` allocates; `write`, `read` and the phases of `random` use allocated blocks. `--workers 1` is the reference for one stream and for one synced write |

"Cold" means that the reading node has not seen the data. The tool does not drop a server's cache.
Rates include the time of verification.

## Trees

| Workload | Load |
|---|---|
| `untar` | One thread makes tar's calls: mkdir, create, write, futimens, fchmod, close. The next mount verifies the tree |
| `metadata` | Creates `--files` files in directories of `--files-per-directory`. One thread then makes the calls of `find`, `ls -l`, `du`, `chmod -R`, `mv` and `rm -rf`, each on the next mount, checking listings, sizes, modes and times |

A tree operation has one sample per file; the column `seconds` is the time of the whole command.

## Reports

JSON has one entry in `results` for each run. Each entry of its `operations` holds:

| Field | Content |
|---|---|
| `count`, `per_second`, `bytes_per_second`, `errors`, `wrong_answers`, `seconds` | Totals |
| `latency` | `p50_ms`, `p99_ms`, `p999_ms`, `max_ms`, and `histogram` in the HdrHistogram V2 encoding |
| `series` | The same for each second, by completion time |
| `mounts` | The same for each mount, with a `series` of `count`, `failures` and `max_ms` |

`leasefs bench merge` adds reports of one distributed run, or prints a single report as a table.

## Cost of the generator

The report gives the generator's CPU time, which includes the kernel's work in its system calls.
Workers make raw system calls, allocate nothing per file and sleep in the kernel, so a file costs one
timer wakeup and no hand-off between threads. SIGURG is ignored, so preemption cannot interrupt a
FUSE request.

Content is a window into a seeded 9 MiB random pool, chosen per file and per 1 MiB block from 2^23
offsets. Writing generates nothing and verifying is one comparison; a block of the wrong file passes
with probability 2^-23. Windows overlap, so do not use this tool to measure content-defined
deduplication.

## All workloads

| Workload | Load |
|---|---|
| `append` | All mounts append records to one log, optionally with tailers or rotation |
| `overwrite`, `flock` | Each mount overwrites and fsyncs its own slot of one file, or updates the file under a lock |
| `rewrite` | One mount replaces a file that the others read |
| `lock-waiters`, `lock-signals` | 3,000 threads wait for one flock, or 12 contend while one gets signals |
| `recreate`, `renames` | Hundreds of threads create and unlink one name, or move a few |
| `cold-read`, `stream` | Large files are written, then read on a node that has not seen them, by all mounts or one thread |
| `reread`, `random` | Repeated reads of one file, or random 4 KiB reads and overwrites |
| `untar`, `metadata` | One thread makes the calls of `tar`, or of `find`, `ls -l`, `du`, `chmod -R`, `mv` and `rm -rf` |
| `disk` | The raw-disk reference: O_DIRECT in a local directory |
