Status: superseded by [Known issues](../docs/known-issues.md) and [bugs/](bugs); kept as a record of that review.

# Review against the sources, and robustness faults

The code was read against etcd 3.7.4, etcd-io/raft 3.7.0, Pebble 2.1.7 and parts of Linux (`fs/fuse/dir.c`,
`drivers/nvme`). go-fuse was not read again. The NVMe fence and the late "off" are in [fencing.md](fencing.md).

## Assumptions checked

| Assumption | Source | Result |
|---|---|---|
| All comparisons of a transaction, nested ones too, precede its first write | etcd `txn.compareToPath` | Holds |
| A comparison on an empty range uses revision 0, and on other ranges must hold for every key | etcd `applyCompare` | Holds |
| The limit of 128 counts the outer width plus the widest nested one | etcd `checkTxnRequest` | Holds |
| Two puts of a key, or a put after a delete, reject the whole batch | etcd `checkIntervals` | Holds; `batch.admits` is stricter |
| A transaction of only reads is linearizable, and its header has the revision that it read | etcd `EtcdServer.Txn` | Holds |
| The transaction that exceeds the quota is applied although it reports an error | etcd `quotaApplierV3.Txn` | Holds; `lane.settle` reads the outcome |
| A lease ends only if its holder stops renewing it | etcd `ensureLeadership`, `lessor` | **Wrong**; see below |
| A failed lease grant is worth retrying | etcd `applierV3Capped.LeaseGrant` | **Wrong** under the quota alarm: a mount retried every 10 ms. It now fails |
| `Propose` copies its data | raft `appendEntry` | Holds in 3.7.0. The clone has a TODO to remove it, so check it at each upgrade |
| `Flush` returns an error if the flush fails | Pebble `DB.flush`, `DB.Flush` | **Wrong**; see below |
| Without a WAL, `Flush` and `Checkpoint` give a durable and complete state | Pebble `AsyncFlush`, `Checkpoint` | Holds, because the state is flushed first |
| `SetBounds` copies its arguments; a failed `Value` shows in `Error` | Pebble `iterator.go` | Holds |
| A corrupt block is never returned | Pebble `DataCorruption` | Holds: the default listener exits |
| Each component is looked up again on the retry after ESTALE, without its parent's lock | Linux `fuse_dentry_revalidate` | Holds |
| Every registrant may acquire an all-registrants reservation | Linux `nvmet_pr_acquire` | **Wrong** on that target |
| SIGKILL ends a node | Experiment | **Wrong** during an invalidation; see below |

## A replica that cannot flush

Pebble logs a failed flush and schedules it again, and `Flush` waits for it. With its directory removed, a checkpoint
never returned. A leader in that state keeps sending heartbeats and stops applying at 320 MiB of unsaved entries. The first
fix selected on the flush and on the background error. It passed its test and was dropped: with a large batch
`AsyncFlush` itself waits for room, under a mutex that `Close` needs. The replica now exits on any background error.

## Leases that end although their nodes are healthy

A resumed etcd leader skips its leadership check if it has ticked recently, and it ticks as soon as it resumes. It then
proposes to revoke every lease that it knows, and its successor commits that.

| Option | Outcome |
|---|---|
| Separate the leased key from the alive key, and let a node restore a lost lease until a peer condemns it | Not built: it adds a grace period to every takeover, and changes what a revocation means everywhere |
| Replace the lease every 2 s | Not built: two more writes for each node in that time |
| Replace the lease after each change of the Raft term | Chosen |

`TestRandomFaults -faults.stores etcd -faults.kinds '^stop_leader'` with 4 mounts: 60 EIO within the first 6 stops
before, none in 35 stops after. A fencer cannot know the current lease, so it deletes the alive key. The first lease
must still be revoked before the departure is recorded, or a late duplicate of the join could revive the member.

The bundled store had a related fault: a leader that resumed in the same term, as when all replicas were stopped,
expired every lease. It now restarts all deadlines after a gap of 1 s in its own checks.

## Removals that wait under the kernel's directory lock

An unlink of a file that a dead node had locked held the parent's `i_rwsem` for the whole fence. Only ESTALE makes the
kernel drop that lock and try again. The retry's first request is outside the lock if the parent's attributes are not
cached, so the wait moved there.

The first design only waited for the holder and then let go. It would have used up the kernel's one retry, which also
protects against a rebound name, at the moment when all queued calls are released together. So the wait keeps its turns
for the retry, for up to 250 ms. The children lock arrived later and had to be added to those turns.

The first version saved a failure of that wait for the retry. If the retry ended in a failed lookup, the thread's next
rename to the same name got the saved EIO. The 16-mount fault run found it. No error is saved now.

`link`, and `chmod`, `chown`, `utimes`, `truncate` and the xattr calls by path, now wait in the same way. Their requests
do not say whether the call had a path, and `fchmod` would pass ESTALE to the program, so the node reads the caller's system call
once the 50 ms have run out. Any first ESTALE counts as the use of the retry. A `link` whose source was replaced
before both attempts used to return the second ESTALE; it returns ENOENT now, as a local file system does in that race.

The retry could not protect a directory that was moved away a second time, and the kernel marked it as removed.

| Option | Outcome |
|---|---|
| Reserve the turns before every retry | Rejected: a reservation has to expire, so a delayed thread is unprotected again |
| Give the victim a private node id in every retry | Rejected: the kernel drops the old dentry, so `getcwd` fails inside a directory whose stalled `rmdir` ends with ENOTEMPTY |
| A private node id only if a dry run at that lookup passes | Chosen. If the dry run fails and the name is rebound afterwards, the call returns the dry run's errno, which was true during the call |

The first tests of this deadlocked: they held up a request of the remover for an exchange that needed the remover's inode
mutex or turn.

`bench publish --rate 800 --duration 16s --retention 4s`, 8 mounts on one 8-core VM, one node failing after 5 s. Each
figure is the worst of the 7 other mounts, in ms, for three alternating runs. The new binary also has read leases and a
faster commit, which explain the lower values without a fault but not the seconds.

| Case | Writer p99 | Reader p99 | Slowest write |
|---|---|---|---|
| Before, killed | 2,621, 2,376, 4,522 | 2,163, 358, 3,637 | 4,751, 4,850, 5,014 |
| After, killed | 10.6, 10.9, 12.0 | 3.9, 4.8, 4.7 | 32, 34, 56 |
| After, stopped for 11 s | 9.9, 11.5, 23.6 | 3.9, 4.4, 8.4 | 28, 61, 67 |
| After, no fault | 10.4, 10.8, 20.5 | 4.8, 4.6, 7.5 | 22, 22, 43 |

`link` was left out, because it needs its one retry for a source that was replaced. `fchmod` has no retry at all.

## A dead mount

`mount` and `up` detached a dead mount before the new node joined, which can take 7 s. A loop of `stat` saw ENOENT.

| Option | Outcome |
|---|---|
| Mount on top | Not built: a covered mount cannot be removed, so each crash would leave one |
| Make the underlying directory unusable | Not built: `fusermount3` requires that the user can write to it |
| `MOVE_MOUNT_BENEATH`, then detach the dead mount | Chosen for root. Other users detach just before `fusermount3` |

## A node that SIGKILL does not end

An invalidation of pages waits in `folio_wait_bit_common` for a read that only the node answers. After SIGKILL that
thread kept the descriptor table open. The mount hung, and the file fence failed 17 times in 3 minutes, because a zombie
leader has no `/proc/PID/fd`. The test harness hid this: its `Kill` forced an unmount.

| Option | Outcome |
|---|---|
| Invalidate on a thread with its own descriptor table and a cloned FUSE device | Not built: it frees the disk, but requests that are still queued keep their pages locked |
| The kernel's request timeout | Not built: it would also end waits for advisory locks |
| A shell that writes to the connection's `abort` file on its parent's death signal | Chosen. It starts before the first invalidation |

## A leak after a failed trim

The lease change shifted the simulation's random draws, and 2 of 1,800 seeds then found an old leak: if the store
rejected the commit that frees a truncated file's pages, nothing retried it. It is now queued as an orphan.

## Second review: the changes for 0.2.0

It covered the last fixes of 0.1.0 (link beside an unlink, a retry at etcd's quota, ENOTEMPTY of a rename) and all product code
up to a035b1d. The reviewer wrote the code for splices and asynchronous calls, which the third review covers. Of the tests
it covered those of `vfs`, `fusefs` and `test/faults`, and the edits to existing checkers and scenarios. The new history workloads
and the delegation, cache, scale and soak tests were not read. The sources were Linux 6.12.124 (`fs/fuse`, `io_uring`, splice) and parts of
a later `fs/fuse`. Those of etcd, Raft and Pebble were not read again, and of go-fuse only the opcode table.

| Finding | Outcome |
|---|---|
| An asynchronous transfer was assumed to send only the READ or WRITE that its caller asked for | **Wrong**, with repeated data and data loss; see [asynchronous-calls.md](asynchronous-calls.md) |
| ENOTSUP for an absent SELinux label made `ls -Z` omit the labels of all later files | Reproduced beside ext4. The change was reverted |
| `TestPowerLoss` failed while another test had a mount namespace | Reproduced. It now attaches a new loop device for each mount |

| Checked without a finding | Why it holds |
|---|---|
| A checkpoint that skips old subtrees misses no change | A write copies its whole path, and a root that collapses to an old child has no changed record |
| The leader applies a request from a pooled buffer | Records, events and lease keys are copies, and the buffer returns only after the apply |
| A delegation's copy of other nodes' locks is complete | Any conflicting grant must first recall it, and a conflict in memory is checked again in the store |
| A wait for space without a time limit does not wait for its own node's horizon | No hold spans a publication, and a pin needs no space |
| An answer on the reader's goroutine may wait for a nested request | A timer passes the device on after 2 ms |

Reading missed four faults that the fault runs and the simulation found on the same day: the reuse of a lock owner, a page fill that
deadlocked with a recall, a rename of a name to itself, and a lost hold during a slow create. None was in a changed line.

`deadcode` reports only two assembly declarations and one function of the simulation's instrumentation. The highest-ranked repeated
runs of six lines are imports, flag definitions, the decoders' loops and test fixtures, and were left.

## Third review: splices and asynchronous calls

It covered de1f96d, 0473fd4, b777faa, 9a3ae9d and a035b1d, none of which the reviewer wrote. The same programs ran on ext4, on
0.1.0 and on the new code: as root, as another user, and outside the nodes' PID namespace. The nodes always ran as root, because
only root could open `/dev/fuse`. No kernel source was read. The last three commits had no finding.

| Finding | 0.1.0 | Under review | Outcome |
|---|---|---|---|
| An io_uring read of 4 MiB from a file of 5,000 bytes | 645,000 bytes | 645,000 bytes | **Wrong answer**, fixed in b37f07a, which has had no independent review. The test had used only buffers that fit in one request |
| A hidden caller reads 8 KiB, then 4 KiB, of a 4 KiB file | Succeeds | `EINTR` | Documented |
| A hidden caller truncates after a failed write | Succeeds | `EINTR` | Documented |
| A hidden caller appends 1 MiB, and again after another node's append | Succeeds | `EINTR`, and `fclose` discards its buffer | Documented |
| A load from a page that another process has prefetched before it computes | 3-5 ms | 503-504 ms | Documented. The page fill waits for its caller to block |
| Open, `copy_file_range` of 5,000 bytes, close | 0.36-0.37 ms | 2.4-2.6 ms | Left. Each descriptor starts an isolated thread |

The times are from three alternating runs on 12 shared cores. The node cannot tell the three `EINTR` cases from requests of
io_uring, so without them a hidden caller would get repeated, truncated or interleaved data and no error.

The fix had two wrong versions. The first assumed that a worker's short read is not continued; with `IOSQE_ASYNC` it is. The
second recorded a request after the read, but the early reply to a full read lets the next request arrive first, and the new test
failed once under load. Refusing any read in the range of the thread's last series would also cover registered files. It was not
built, because it would fail a reread in the same batch.

| Checked without a finding | Method |
|---|---|
| Copies | `cat`, `cp`, `dd`, Python's `shutil.copyfile` and `socket.sendfile`, Go's `io.Copy`, Java's `transferTo` |
| A descriptor on which the node has set `O_DIRECT` | Unaligned reads and writes, and a shared mapping. Its fcntl, OFD and flock locks still conflict on both nodes |
| Signals | Reads, writes, appends and truncates under a timer signal every 200 µs |
| Leaks | The nodes had 11-12 threads and 24-25 descriptors before 1,500 copies, and 10 and 25-28 after, without their bounded `/proc` cache |
| Timing in new tests | Those of asynchronous calls, splices, stalled changes, lock owners, the device reader and the read rate passed 2 to 10 times each, together on two cores with four busy loops |

Two assertions were too weak: any error counted as a lock conflict, and `EOPNOTSUPP` skipped any asynchronous test.

## Fourth review: the changes for 0.3.0

It covered the product code and tests from 19fdb53 to 5ea7302. The reviewer wrote only the owner check. The sources were
parts of Linux 6.12.124 (`fs/fuse`, `io_uring/rw.c`) and go-fuse's opcode table; the tests ran on Linux 7.3. Those of etcd, Raft
and Pebble were not read again. Each probe ran on ext4 or 0.2.0, mostly both, and on the new code.

| Finding | 0.2.0 | Under review | Outcome |
|---|---|---|---|
| With FUSE_ASYNC_DIO, an `io_submit` overwrite whose thread then appends the same buffer, even to another file | 0 of 200 misplaced | 17 to 190 of 200 appended | **Data corruption.** The capability was removed. The test had used different data for the two calls |
| A hidden caller's `rm -r` of 20 directories | 0.04 s | 16.7 s | Fixed in b711214 |
| A `stat` after a directory rename by a thread that then computes | 0.00 s | 0.98 s | Fixed in b711214 |
| The slowest `mkdir` and `rmdir` of 8 hidden callers in one directory, after that fix | 0.06 s | 0.58 s | Documented |
| One batch of 1 MiB reads at 0, 1, 2 and 0 MiB, on a registered file that ends 5,000 bytes after 2 MiB | Right | 10,000 bytes, and `EINTR` | **Wrong answer**, kept and documented; see below |
| The former owner calls `fchmod`, `fchown` or `futimens`, or sets an ACL, after another node's `chown` | Succeeds | Succeeds | **Wrong answer.** The node now checks the owner too |
| The same calls by the new owner; `FIONREAD` or a new mapping after an extension; `F_SETLEASE`; a rename below a moved ancestor; `flock` of a renamed directory | Old state | Old state | Documented. The kernel decides these without a request |

be196c3 repairs single reads of more than 1 MiB across the end of a registered file, and the batch sends the same requests. An
attempt to refuse both possible continuations was dropped: the unused one later matched a piece of another read, which then
returned wrong data. The single read was judged the more common case.

| Checked without a finding | Method |
|---|---|
| Parallel apply | 1.25 million parallel transactions that keep the key count constant, beside failed comparisons, readers and checkpoints, at three cache sizes. The tree's height stayed at 4 or below |
| A notification that waits for a directory's lock does not keep a node alive | 6 SIGTERM and 3 SIGKILL beside 8 renaming processes |
| Fence takeovers, released turns, hole filling, readahead, reuse of request memory | Reading |
| Timing in new tests | 20 tests on mounts passed 4 or 8 times each with `-race`, together on 4 cores. New unit tests passed 20 to 1,127 times |

Ten faults were put into a copy of the product, and each failed a new test. `TestLateCommitReplyLeavesNoStaleCache` missed the
absent walk barrier, because its one reader was blocked in a call from before the commit. It now has a second reader.

The later fixes 070a5ed and 628a49d had no deadlock or failed call, with 12 processes that mixed truncations, allocations, copies,
mode changes and stats on two mounts for 10 s. They have two costs. A `stat` after an `ftruncate` or `fallocate` by a thread that then
computes takes 0.50 s instead of 1 ms. A hidden caller's `ftruncate` and `fstat` take 5.1 to 6.5 ms instead of 1.1 to 2.9, in three alternating runs.

## Fifth review: the changes for 0.4.0

Reading the event loop, frames, leases, inline logs, lock queues, lost writes, snapshots and quotas found no wrong answer. It left open whether
a test would notice one.

**The simulation did not pause in five packages.** It instrumented `vfs/*.go`, so the split of `vfs` had removed the pause points of `writeback`, `reclaim`,
`chunkcache` and `pageset`, and `quota` never had any. It now includes them, and 1,500 seeds found no violation.

**Nine of 16 guards had no test that failed without them.** Each was removed in a copy, which then ran the tests of its package and of `vfs`, and 400 seeds.
The leadership transfer was found by reading, and only its new test was run without it.

| Guard | Noticed by |
|---|---|
| A read lease, a prefetched name's and a closing commit's count from the request (3) | Existing tests |
| An own write ends a lease; the conditions of a ticket, a usage merge and an unlock (4) | Existing tests |
| A time lease counts from its request; so does its renewal, which a recall prevents (3) | New tests |
| An abandoned commit waits for later read leases | A new test |
| A leave spills the inline log of a late commit | A new test |
| A rename waits for two renewals of an appender | A new test |
| A stopping leader waits out its read leases | A new test, which failed 8 of 8 times without it |
| The deletion of a logged orphan requires that it has no pin; an unlink holds the horizon until its orphan is queued | Nothing |

The last two are narrow. The first matters only to a node that pins again after its fence, which may get `ESTALE` anyway. The second prevents a leak
after a pause of a second and then a crash.

Of 204 pairs of repeated lines that a scan reported, nearly all were import lists and blocks of constants, and none was repeated logic.

The changes from e4d441f to 4e6664d were read in the same way, except for parts of `fsck`, and no wrong answer was found. The history check had begun to excuse
an `EIO` of `fsync` after any earlier failed write, and was tightened. Two intermediate commits passed 2,500 further seeds. On two others, a program made 60,000
random calls, one at a time, on three mounts and on a local directory, and got equal results. They covered names, `fallocate`, mappings and `flock`.
