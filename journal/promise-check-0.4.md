# Checking the promises of 0.4.0

0.4.0 replaced the request path and the store protocol, and added quotas and snapshots. The question was whether its promises hold
under faults. No run found a wrong answer. dbbdb6c is the last commit that was checked.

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
