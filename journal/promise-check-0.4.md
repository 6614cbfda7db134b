Status: superseded by [Known issues](../docs/known-issues.md); kept as a record of that check.

# Checking the promises of 0.4.0

0.4.0 replaced the request path and the store protocol, and added quotas and snapshots. The question was whether its promises hold
under faults. The first check, up to dbbdb6c, found no wrong answer. The [second](#second-check) found one.

| Promise | Evidence |
|---|---|
| P1 to P5, advisory locks, errors only from faults | Random faults; separate machines, where P4 has no disk trace |
| msync, fsync and close publish mapped stores, and stores of several nodes to one page are all kept | Further clients |
| A `chmod` applies on all nodes when it returns | Further clients |
| Usage is exact after crashes, overshoot is bounded, and `close` never gets EDQUOT | Further clients |
| A snapshot shows one instant, has all closed writes, never changes, and restores whole | Further clients |
| An old or empty replica disk loses nothing | Separate machines |

## Random faults

On the bundled store, on a 32-core machine that other tests overloaded. Fault counts omit `slow_commit_replies`.

| Commit | Seed | Mounts | Minutes of faults | Faults | Operations | Result |
|---|---|---|---|---|---|---|
| e9c5e55 | 731947 | 16 | 15 of a planned 25 | About 364 | 889,699 | **Failed** in the fifth round, without a violation in any history |
| cb2ad3b | 731947 | 16 | 3 | 72 | 221,354 | Passed. It ends before the round that had failed |
| dbbdb6c | 480211 | 8 | 10 | 177 | 379,246 | Passed |

The failure was the test's. `kill_callers` started a recorder on a node that a concurrent `fail_fencer_before-fence` had cut off.
The node lost its lease, the recorder's check of its directory argument got the permitted EIO, and it exited before it created its
record. Since cb2ad3b that check rejects only a missing or inaccessible directory.

## Separate machines

48 one-core nodes, 3 replicas and one NBD disk server, started by `test/rig/rig`. Each node ran the recorder at `--rate 1.5`, beside
`bench publish --rate 300` for the first 155 or 180 s. All rounds used one volume, and each ended with an audit, a check against the
recorded faults, and a clean `fsck --checksums`. The benchmark had no wrong answer, and listed only EIO, on mounts that were paused or cut off.

| Commit | Seconds | Faults | Operations | Files verified by the benchmark |
|---|---|---|---|---|
| 2c22a62 | 272 | 17 | 605,670 | 45,677 |
| 2c22a62, with `--follower-reads` | 190 | 9 | 458,520 | 53,090 |
| dbbdb6c | 262 | 16 | 582,959 | 45,718 |

Each round had pauses of 30 s of a node and of two replicas, one-way partitions between replicas, a split without a majority, and a replica
with an empty disk. The second cut off three nodes together with a replica. The others added one-way partitions of nodes, a node cut off
from the disk, clock jumps of hours, a replica with an old disk, and power losses of nodes, of all replicas, and of everything.

## Further clients

A throwaway program ran six users other than root on 5 mounts. It killed or stopped nodes, replicas, the quorum or everything, and filled
the 768 MiB volume repeatedly. It checked counters in one mapped page and renamed files as registers, and each snapshot as one read of all of
them. It hashed snapshots again before their deletion, restored one, and compared `quota list` with a walk of the tree.

| Commit | Seconds | Faults | Operations | Snapshots | Highest sampled usage, for limits of 24 MiB and 150 inodes |
|---|---|---|---|---|---|
| e9c5e55 | 150 | 19 | 26,444 | 10 | 25.9 MiB, 198 |
| e9c5e55, with `LEASEFS_FOLLOWER_READS` | 480 | 58 | 93,991 | 48 | 26.2 MiB, 224 |
| dbbdb6c | 300 | 43 | 70,527 | 47 | 25.7 MiB, 242 |

It reported nine EIO on nodes without a fault. Each was a `rename` or `link` of a file whose earlier write had failed in a crash, a fence or
a full volume, which is the documented [lost-write mark](../docs/consistency.md#lost-writes). It did not check that each ENOSPC or EDQUOT was due.

A snapshot mount logs `trySplice` at level info for reads of about 1 MiB. Their data was right. That noise is not fixed.

## Other runs

| Commit | Passed |
|---|---|
| dbbdb6c | Simulation seeds 7,000,001 to 7,003,000, with 2,867,457 operations |
| e9c5e55, dbbdb6c | The 13 programs that reproduce bugs of 0.3.0 |
| 2c22a62 | pjdfstest with its documented exceptions, 4 fsx seeds of 20,000 operations, and fsstress with 500 operations for each process |

Not run: an hour of faults, which earlier versions needed for their rarest races; etcd; stock kernels; SCSI, NVMe and multipath fences;
and quotas, snapshots, a full volume or users other than root on separate machines.

## Second check

It follows the changes of the hot paths since e4d441f. All runs shared a 32-core machine, at a load average of up to 200.

| Run | Commit | Seed | Faults | Operations | Result |
|---|---|---|---|---|---|
| Random faults for 6 minutes on 5 mounts: bundled store; etcd; hidden callers | 01fbe5a | 611953 | 299 | 274,408 | Passed |
| Random faults for 8 minutes on 16 mounts | 39656ed | 852077 | 210 | 574,995 | Passed |
| Simulation, 4,000 seeds | 01fbe5a | From 9100001 | | 4,180,852 | Passed; 2 undecided |
| Simulation, 3,000 seeds | 39656ed | From 9200001 | | 3,078,208 | Passed; 1 undecided |
| Probes for 150 s | 01fbe5a | | 15 | 396,090 | Passed |
| Probes for 480 s | 4e6664d | | 46 | 2,141,232 | Passed |
| Probes for 300 s on etcd | 4e6664d | | 26 | 711,644 | **Failed**: 4 reads under a lost lock |
| The same | 39656ed | | 26 | 887,600 | Passed |
| `.ci/run` | 01fbe5a; a075017; 39656ed | | | | **One test failed**; passed in 648 s; **two failed** |

### Probes

A throwaway program checked these promises on 4 mounts, while it killed or paused nodes, replicas, the quorum or everything.

| Mechanism | Promise |
|---|---|
| Cached directory names | No walk sees a directory after its exchange, rename or removal has returned |
| Time leases | A directory's mtime follows each change. Its creator denies no name that another node has added |
| The lease of a close | Size, mode, times and content follow alternating changes of several nodes |
| Read leases and subscriptions | `FIONREAD` follows each append, unless its node has lost its lease |
| Refusals without a recall | A `flock` excludes others, is free after `close`, and fails its descriptor if it is lost |
| Provisional holds | A snapshot whose command is paused repeatedly shows one instant of 40 files that are being replaced |

Nine `snapshot create` commands failed because their connection to the store ended during the copy, which they do not retry.

At 01fbe5a, a preallocation stayed writable on a full volume after kills, a pause and a snapshot. In two of four kills of everything,
`df` still lacked 396 MiB of new files right after the fill. That lag was not timed.

At 01fbe5a and 4e6664d, `up` opened directories of 1ebabb8, and of e4d441f with a snapshot, whole: after `down`, after kill -9 under load,
and with replicas replaced one at a time under load. No call failed during that replacement, and the slowest took 0.9 s.

### Failures

| Failure | Cause | Fix |
|---|---|---|
| A `pread` that was pending during a fence succeeded, although its `flock` had passed on | Only a read from the disk checked the node's validity, so the end of a file, a hole and `SEEK_DATA` did not | 39656ed |
| `TestDirectoryThatIsMovedTwiceDuringARemovalStaysUsable` | A read lease answered the lookup that the test intercepts | 1a95e19 |
| Simulation seed 3583 at 39656ed | Shared appends were lost with `EFBIG`, and the simulation did not know that cause of a lost-write mark | 481f35e |
| `TestKilledCallersExitWithoutAQuorum`, once in three CI runs: a caller stayed for the whole outage of 30 s | **Unknown.** 96 repetitions passed. A wrong guess was the close of a process that is killed outside a call: that exits in time | None |

### Edits of existing tests

The history checker now accepts one `fsync` error for each lost write, and the wait for a dead node's read lease may take 5 s instead of 2.3.
Both follow documented behavior. Frames with unknown flags are no longer refused. `TestOwnChangeOfAQuietDirectory` had stopped
waiting for the quiet period, because `mkdir` grants a lease; it now covers both kinds.
