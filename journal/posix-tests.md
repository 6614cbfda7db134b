Status: current.

# What the black-box suites found

Every case was first run on ext4, so that a failure on leasefs meant a real difference. On the first mount,
four kinds of case failed for a reason in the product or the kernel.

## ESTALE after a remote directory move (fixed)

Random renames on two mounts returned ESTALE. The smallest case is an ordinary pipeline: A moves `work/t` to
`done/t`, and B opens `done/t/f` while anything on B changes `work`. The kernel moves the old dentry with a
trylock of the old parent, and retries only once.

| Option | Outcome |
|---|---|
| Invalidate the old entry before the reply | Rejected: it waits for the old parent's lock while the lookup holds the new one's, which can deadlock with a rename |
| Same node id with a new generation | Rejected: the kernel marks the old inode bad, so processes inside the directory get EIO |
| A new node id under each new parent | Chosen. The case failed at once before, and passes since. The cost is that getcwd does not follow a remote move |

## setuid survived a shared append (fixed)

An append record cannot change the mode, and the appender checked a stale copy of it. Gaining a privilege bit now
ends shared append mode.

## The kernel's own file size (partly fixed)

sendfile, splice and copy_file_range on a descriptor that was opened before another node extended the file stop
at the old size, also on Linux 7.3. They send no request that the daemon could answer. SEEK_END does send a
GETATTR, but the kernel discards the reply if an older concurrent one is applied first; with a stat loop beside
it, that happened by the 8th version. [kernel-attributes.md](kernel-attributes.md) has the fixes.

## Wrong guesses in the tests

The first stale-cache and compacted-watch tests read a file two or three times, which takes no lock, so they
tested no cache. The compacted-watch test showed it, because it asserts that the writer blocks on the recall.

fsx with `-c` drops the whole machine's page cache at each reopen. A 19-minute run with it disturbed every other
measurement on the machine, and its four processes failed when all nodes lost their leases at the same moment,
for a reason that the logs do not show. The option is no longer used.

fsstress with 10,000 operations a process finished without an error, but left 163 GB of sparse files with 1.8 GB of
data. Comparing their checksums on four mounts would have taken over half an hour, so that run was stopped there.

## Directory link counts (not built)

A count of subdirectories needs either a read-modify-write of the parent in each mkdir, or a key for each subdirectory
that stat counts. The second would lag like the directory's times, because the kernel caches both. `find` and `fts`
skip the remaining entries once they have seen `st_nlink - 2` subdirectories, so a count that is too low loses files,
while 1 means "unknown" to them. The four assertions of pjdfstest's `rename/24.t` keep failing for this reason.

## Cost for `bench publish`

The comparison is a build without the mount flags for locks, ACLs and mappings, and without the lookup tracking, size
polling and permission updates. The VM's own noise was larger than the difference, in saturated files/s:

| Method | Without | With | Difference of the means |
|---|---|---|---|
| 5 alternating runs | 1,062-1,632 | 1,198-1,456 | -11% |
| 12 runs each in random order | 1,095-1,540 | 1,097-1,996 | -4.3% |
| 8 pairs, both clusters at once | 620-1,001 | 634-1,032 | -2.0%; the pairs' ratios are 0.88 to 1.08, and 0.984 in the mean |

Both builds send the same kinds and about the same numbers of requests for each file. None of the three series is
precise enough to prove the limit of 5%.

Many short runs are. Each has a new cluster on tmpfs and lasts 4 s, and the order within a pair alternates. The build without the features
now also answers GETXATTR with ENOSYS and keeps no transfer history, and in the second series releases no advisory locks at close.
The interval is two standard errors of the mean logarithm of the pairs' ratios.

| Commit | Pairs | Without: median (range) | With | Ratio, with its interval |
|---|---|---|---|---|
| e691cb3 | 73 | 2,212 (1,301-3,521) | 2,289 (1,363-3,320) | 1.022 (0.995-1.049) |
| 36753ff | 70 | 2,518 (1,911-2,957) | 2,473 (1,776-2,865) | 0.985 (0.963-1.008) |

Both exclude a loss of 5%. Each run had 8 nodes and 3 replicas on the 8-core VM, with
`leasefs bench publish --dir D --warmup 2s --retention 2s --duration 4s --workers 16`.
