Status: current.

# Many descriptors, and killed callers

Single runs through a real mount, on a machine whose 32 cores other work kept saturated. 19,900 descriptors unless stated.

| Load | Cause | Change | Before | After |
|---|---|---|---|---|
| 6,000 listings of 1,000 names | Each kept decoded inodes and a map of names | Packed strings, interned with `unique` | 2,270 MiB, 225 s of CPU | 86 MiB, 8.4 s |
| Closing descriptors of one file | FLUSH and RELEASE scanned all handles | An index in the handle, and a map by lock owner | 14.6 s of CPU | 0.7 s |
| Opening them with `flock` | The same scan | The same | 35.8 s of CPU | 3.2 s |
| Idle `O_TMPFILE`s | Each pass read every pinned orphan | One page of 1,024 pins in each pass | 0.35 cores, and 0.29 in the store | 0.03 and 0.05 |
| Idle distinct files, also with locks | The maintenance pass visits each | None | 0.03 cores | |

A cache with eviction for listings was rejected: `seekdir` needs the name before each offset that was returned, and
only the descriptor knows it. So listings of different directories still cost their names.

The scan of the pins notices a single close among 20,000 open orphans within 5 s. A signal from the local close would be
faster, but the pin can belong to another node, so the scan would be needed as well.

## A killed caller without a quorum

An interrupt cancels a wait, but a handler whose commit is in flight must learn its outcome. Of 12 killed callers, 3 were
still there after 45 s. Now all had exited after 3.0 s, in a run that killed them 1 s after the store stopped.

| Option | Outcome |
|---|---|
| Commit on another goroutine, and wait for it or the interrupt | Rejected: a hand-off for every change, and each caller of a commit needs a path that passes on its locks |
| Answer any interrupted request with EIO | Rejected: a program that handles a signal would see an unknown outcome |
| Answer with EIO only if `/proc` shows a fatal signal, and let the handler go on | Chosen. A request pays one compare-and-swap and one flag test |

The early reply makes the kernel unlock the directory and close the files. A lock of the dead process could then be released
before its rename commits, so later requests wait for the handler. The handler's own reply may hold a file handle or a lookup
count, which is released. The FLUSH of an exiting thread no longer has SIGKILL pending, so `PF_SIGNALED` counts too;
`PF_EXITING` would also match a normal exit, whose parent relies on the data.

A first version started a goroutine and a timer for every interrupt. With both builds in one cluster under `bench publish`, its
CPU time for each file differed by -3 to +21% (nine runs, median +3%). Now a healthy node looks only at requests
that outlast the 3 s delay: -4 to +2% (six runs, median 0%).
