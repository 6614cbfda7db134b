Status: a record of four independent, model-made checks of 0.6.0, up to 821d2db, dde8cfa, d5f3639e and e3519ff6. Finds 9, 11, 13 to 15 and 17 were open when each was written.

# Checking the promises of 0.6.0

0.6.0 added unfinished outputs, the kill of lost lock holders, retained writes and areas, `syncfs` and atime. The question was whether
the promises hold when these meet faults. The checker wrote none of the product's code. Its programs are not in the repository.
All runs used Linux 7.3 and 2 to 4 nodes on four shared cores, at load averages of up to 400, so no latency here is a measurement.

| Promise | Evidence | Result |
|---|---|---|
| P1 to P5, advisory locks, errors only from faults | Fault matrix, histories | No lost or stale saved data |
| No consumer accepts a partial output | Fault matrix, pipelines, Snakemake | Finds 1 to 3; L14 and L16 |
| A finished file stays readable and can be renamed | Idle writers, pipelines | Finds 4 to 6, and 9 |
| Holders of lost locks are killed, and nobody else | Idle writers, fault matrix, histories | No wrong kill; find 8 |
| Databases recover by themselves | Databases | Held |
| Accepted writes outlast disk errors; an open, unlinked file outlasts a fence | Fault matrix, NBD runs | Held |
| `syncfs` publishes; reads update only atime | Runs without faults | Held |
| A `stat` waits for a truncation on its node | Histories | Find 7 |

## Fault matrix

It records probes and 22 shell idioms, and injects each of 18 faults twice: kills, pauses, partitions and restarts of nodes and replicas,
disk stalls and errors, and a full volume. One run has no fault. The changes for 0.6.0 were certificates for NBD, lock holders in child
processes, and `EIO` as a permitted result for a file whose writer failed; three audits of the first pass had that result.

| Commit | Jobs run as | Runs | Events | Partial files accepted |
|---|---|---|---|---|
| b0b4955, as a control | root | Killed node | 11,687 | 8 |
| 42fda90 | root | 19 | 149,566 | 0, but no job met `ENOSPC` |
| 8f32122 | A user | Full volume | 15,559 | **7** (find 1) |
| 821d2db | A user | 19 | 102,758 | 0 |

On 821d2db the first run with a full volume gave no verdict: the overload cost the filler's node its lease, and the filler's `rm` failed. The table has its repetition.
The three reproductions (restarted daemon, pause, disk error) published 0 of 20, 0 of 10 and 0 of 15 partial files there.

## Histories

The independent history checker has 25 workloads. It now restarts killed clients and checks each kill, permits `EIO` from a read only
after a writer of that file has failed, and accepts a failed page fault on a stopping node. Its self-test detected all 20 corruptions for seeds 1 and 5.

| Commit | Seed | Variant | Faults | Calls | Reports and their causes |
|---|---|---|---|---|---|
| 6c0ea69 | 1 | Node faults | 17 | 218,447 | 33 `EIO` from unfinished outputs, before that rule; 1 `FIONREAD` on a stopped node (W2) |
| 6c0ea69 | 2 | Overlapping faults, as in all below | 28 | 449,024 | 3 from the reference tree on ext4, which reuses inode numbers and keeps the ctime for an equal ACL. None since it moved to tmpfs |
| 8f32122 | 3 | Signals | 29 | 309,135 | 15 `EINTR` and 1 short read after 3 s without a quorum; 1 `FIONREAD` on a dead node (W2) |
| fbeaf22 | 4 | etcd | 21 | 193,009 | 2 failed page faults on a stopping node; 1 `EINTR` on a paused node, presumably from the client's `SIGSTOP` |
| e626a85 | 5 | 5 replicas | 17 | 348,773 | **Find 7** |
| 821d2db | 6 | | 20 | 120,131 | 3 successful renames of 33 to 35 s across four faults, under overload. That matches E33, but was not traced further |

## Ordinary programs

- **Pipelines.** Up to 68 ways to write a file stopped halfway for a kill, pause, clean stop, disk error or full volume, and 17 consumers read each result.
  Another 450 jobs met a kill, stop or fence right after their start. Apart from the finds, partial data was accepted only by `rsync` and `tar` (L16), by programs that
  ignore read errors, and from updates and shared logs, as documented. Any `sync -f` on the writer's node extends L16 to a plain `PROGRAM > out`.
- **Snakemake with samtools** failed after each of four faults, and gave no wrong result. If a job had exited with 0, `--rerun-incomplete` fails again on its marked output.
- **Databases.** SQLite (DELETE, TRUNCATE, WAL), LMDB under `flock`, `numpy.memmap` and locked counters ran on three nodes through 16 faults.
  None of 11,164 acknowledged transactions was lost or repeated. During a disk error, SQLite twice reported a malformed image; the final integrity check passed.
- **Idle writers.** 38 programs finished with a file or held a lock, and stayed alive across a kill, pause and stop. Exactly the holders were killed.
- **Without faults,** 513 transfers between nodes by `gcc`, `execve`, `git`, `tar`, `rsync` and others gave no error or mark.

## Finds

| | Find | State |
|---|---|---|
| 1 | On a full volume, a user's `PROGRAM > tmp && mv tmp out` published an unmarked file with a gap. Users meet the reserve, whose refusal a later write forgot. The matrix had run only as root | Fixed in a2a4ffc, and confirmed |
| 2 | The same for a new file with `O_RDWR`, as in `PROGRAM 1<> new` | Fixed after this check. Its reproduction was repeated by the author of the fix |
| 3 | `cp`, `cat` and `shutil.copyfile` copied an incomplete output without an error, from pages that an earlier mapping had cached, if they started before the fence | Fixed in a2a4ffc, and confirmed |
| 4 | A lock file with `O_APPEND` was marked, so `flock FILE COMMAND` failed on all nodes | Fixed in a2a4ffc, and confirmed |
| 5 | Bytes that an unlock had published were unreadable after a crash | Readable since a2a4ffc; the read at the end still fails |
| 6 | `sync FILE` does not finish another descriptor's output on that node | The documentation was corrected |
| 7 | During partitions of the leader, a `stat` returned the old size while a truncation on its node was running, 0.5 s after two other nodes had seen the new size. P2 holds, because that call had not returned. | [Fixed](bugs/stat-during-an-overtaken-extension.md) after this check. 18 attempts with delayed replies or a paused reader had not repeated it |
| 8 | `( flock 1; PROGRAM ) > out` leaves an empty, unmarked file if `PROGRAM` exits before it is killed | Listed in L14 |
| 9 | A log that nodes append to in turn is never shared, so one node's fault fails the read at its end on all nodes until an accept | **Open.** It follows from the documented rule |

## Not tested

Separate machines, 48 mounts, other kernels, SCSI and NVMe reservations, power loss, paused virtual machines, a full store, upgrades, restores, containers and io_uring.
P4 was checked through file contents, without a trace of the disk. Outputs at a quota's limit were not run. Each fault ran only a few times, so rare races can remain.

# Second check: silent members, broadcasts, kept connections and reloads

The checker again wrote none of the product's code. The runs used 848b7ae, 6484325, 380c4c5 and dde8cfa, the default `--fence-grace`, and 2 to 4 nodes.
Up to seven clusters shared four cores, at load averages of 150 to 450. No run lost saved data or returned old file content.

| Promise | Evidence | Result |
|---|---|---|
| P1 to P5 | Fault matrix: 24 runs of 18 faults, 8 of them with a reload. The 21 with a verdict have 134,825 events | Held. The other three are finds 11, 12 and 15 |
| P1 to P5 | Histories with overlapping faults: seed 11, and 12 twice. 39 faults, 512,881 calls | Held, with the reports below |
| P1 to P5 | Simulation at 848b7ae: 1,000 seeds from 7100000, and 2,000 from 7200000 | Passed |
| No consumer accepts a partial output | The matrix; the pipelines after a reload and a kill, with `cat`, `cp`, `rsync`, `tar`, `shutil` and `ln`; Snakemake with samtools across a kill | Held. Only two updates and a shared log were readable, as documented |
| A silent node serves nothing old | 13 kinds of cached state, each across a pause, and across a partition with a leader's death | Held. A call that was pending at a fence got an error. After a directory rename, `os.path.exists` then found neither name, which an `EIO` would explain |
| Databases recover | SQLite, LMDB, `numpy.memmap` and locked counters through 6 reloads and 5 faults | None of 4,700 acknowledged transactions was lost or repeated. SQLite again reported a malformed image during disk errors, and LMDB one `EIO` after another node's crash |
| Renames, owners and append positions reach all nodes | 834 racing directory renames, 879 calls of `chown` and 2,647 appends, beside `getcwd`, `statx` and `sendfile` | No rename succeeded twice, and no position or size was old. Finds 13 and 14 |
| Holders of lost locks are killed | Six holders, and a watchdog that is stopped for 3.5 s during its search | Find 10 |

The histories had 72 reports. Nine are `EIO` on a healthy node right after the fence of another; the seven that were looked up had a marked file. Of the rest, one is the unreadable byte, one a fault in a mapping that was open
across a fence, and one an `EINTR` after a `SIGSTOP` and a lost quorum. The other 60 are slow calls of up to 127 s, mostly renames, in the run of seed 12 that shared its cores
with four clusters. Its repetition without them had none, but ended before the last two faults. Those stalls were not traced.

| | Find | State |
|---|---|---|
| 10 | A watchdog that needed over 3 s aborted the connection, and so killed none of six lock holders. The next mount refused their changes, but one with a shared lock read two files of different versions without an error. On this loaded machine, a node's own searches took 5 and 10 s | Fixed in 4142904, and confirmed |
| 11 | One of four runs that killed a node during another's reload left both without a mount, for the 90 s until the run ended. The successor, the fallback and the restarted node each joined, and then timed out. From the code, `applyMarkRequestsAtJoin` can wait for the retired incarnation, which renews its lease and serves no recall. That was not traced | Reported |
| 12 | After a clean stop, a shared log was unreadable on all nodes | Not seen in two runs after d8b4e30, which fixes that symptom |
| 13 | During a reload of 12 s, whose update of the kernel timed out after 1 s, `getcwd` on that node missed two acknowledged renames | Reported. Four shorter reloads did not repeat it |
| 14 | Without a fault, 3 of 1,966 sequences with `../NAME` got `ESTALE` while nodes moved an ancestor 10 times a second. In an overloaded run, `getcwd` had `.leasefs-moved-ID` on all four nodes | Both are documented, and neither is a known issue. 300 renames from one node gave no wrong path |
| 15 | A node was killed during the first appends of four nodes to a new log, which was then unreadable | Presumably the log was not yet shared, as in find 9 |

One report of the repository's own history checker was its error: it cleared the name of an archive file before it looked for that file's failed write, and so rejected the unreadable byte. dde8cfa fixes that.

## Changed tests

The review read the diffs of the tests for unreadable bytes, lock holders, overlapping nodes, silent members, orphans, broadcasts, NBD and mixed versions. It ran no mutants.
Each replacement is as strict as its predecessor, or the tested behavior is gone. These changes reduce coverage:

- `test/harness` and the directed fault tests set a grace of 5 s, so most mount tests do not run the default. The random faults use it for odd seeds.
- The tests of moved directories and `TestOneOfTwoEqualRenamesSucceeds` skip the broadcast through a hook. The racing renames above ran with it.
- `TestSettingsOfReleasedVersionsAreAccepted` was removed with two settings of released versions. The changelog has that upgrade step.

## Not tested in the second check

The list above still applies. This check also omitted etcd, a lost NBD link, `umount -f`, a node's death during its own reload, and a full volume.

# Third check: the speed changes

A model that wrote none of the product's code made this check and classified its reports. It covers the changes since 48df01a1: the read cache, the content lock,
the NBD server, `O_TRUNC` in one commit, early disk writes, the search at a close, lock hand-over, directory exchanges and the Raft transport.
The final code is d5f3639e, and ea120b46 has the product code of e72fe127. Up to five clusters shared four cores, at load averages of 140 to 310, so no latency here is a measurement.
No run lost saved data or returned old file content.

| Promise | Evidence | Result |
|---|---|---|
| P1, P2 and P4, with cached and mapped readers | Rewriters, histories, fault matrix | Held |
| P3, and the paths after renames and exchanges | Rewriters, histories | Held. `getcwd` was old only on a paused node that had lost its lease (W12) |
| P5 | Histories; the matrix without a quorum | Held |
| Advisory locks exclude, and order their holders' writes | Rewriters, histories, databases | Held |
| No consumer accepts a partial output | Fault matrix, Snakemake and samtools | Held, apart from find 16 |
| A lost NBD connection resumes unless the node was fenced | Rewriters | Held. Resets and a stall of 13 s gave no error |
| Jobs continue across a reload | Rewriters; 13 jobs across reloads of all nodes and restarts of all replicas | No job failed |
| Calls wait only as long as documented | Histories | **Find 17** |

## Rewriters

This new workload has six files of 320 KiB, with a version in each page. A random node rewrites each through `dd`, `cp`, `cp -p`, `tar`, `rsync`, redirections, a mapping or a directory exchange,
and others link it or set its access time. All nodes use `read`, `cat`, `stat`, and new and kept mappings and descriptors. No page may be older than the last acknowledged version.
Beside them run a shared log, directory renames with `getcwd`, and, from the second run of e72fe127, two contended `flock` files with shared, non-blocking and cancelled requests.
As a control, a build whose read cache ignores the content revision gave 1,973 wrong reads in 22 s.

| Commit | Nodes | Faults | Events | Reports |
|---|---|---|---|---|
| d28181b0 | 3 | 6: kill, pause, partition, leader's death, reloads | 8,416 | None |
| d28181b0 | 3, on NBD | 5: resets of the link, its stall, a stall until after a fence, the server's death, failing writes | 5,220 | None |
| e72fe127 | 4, on etcd | 8, with 3 reloads | 9,091 | None. One reload took 26 s while the whole cluster was slow |
| e72fe127 | 5 | 9, with 4 reloads | 20,455 | None |
| ea120b46 | 48, on 32 shared cores | 5: kill, leader's death, pause, reload, partition | 31,833 | 3 old results of `getcwd` (W12) |
| d5f3639e | 3, on NBD | The 5 NBD faults, and a reload | 10,956 | None |
| d5f3639e | 4 | 7, with 2 reloads | 10,680 | 1 short file, see below |
| d5f3639e | 4 | 7, with 1 reload | 15,265 | None |

The history attributes the short file to the workload. A fence failed the `rm tmp` after an `ln -f tmp ref`, and the reader overlapped the next `cat > tmp`, which then truncates the published inode.
The remaining link was inferred, not observed. The last run removes `tmp` first. Every run passed `fsck --checksums`, and no acknowledged append was lost or repeated.

## Histories

All runs have overlapping faults. Those with six nodes run only the workloads for locks, appends, overwrites and sizes, at three times the rate. The self-test ran for seed 21.

| Commit | Seed | Variant | Faults | Calls | Reports |
|---|---|---|---|---|---|
| d28181b0 | 21 | 3 nodes | 22 | 222,206 | 2 `EIO` |
| d28181b0 | 22 | etcd | 20 | 186,195 | 4 `EIO`; 1 `FIONREAD` on a dead node (W2); find 16; 136 slow calls (find 17) |
| e72fe127 | 22 | etcd, with no other cluster of this check for most of the run | 20 | 266,419 | 3 `EIO`; 39 slow calls (find 17) |
| e72fe127 | 23 | 6 nodes | 17 | 103,393 | None |
| d5f3639e | 24 | 3 nodes | 19 | 230,837 | 3 `EIO`; find 16 |
| d5f3639e | 25 | 6 nodes | 16 | 114,571 | 1 `EIO` |

Each `EIO` reached a healthy node right after the fence of another, and its log reports a marked file for that moment.

## Fault matrix and ordinary programs

- **Matrix.** On d5f3639e, a user's jobs met six faults twice each: a pause, a partition, a kill after a reload, a kill of all daemons, a lost quorum and a paused NBD server.
  The 36,634 events have no violation and no accepted partial file. Neither has a run with a killed node on d28181b0.
- **Databases.** SQLite, LMDB, `numpy.memmap` and locked counters lost or repeated none of 2,615 acknowledged transactions on d28181b0, and none of 4,082 on d5f3639e.
  In each run, one LMDB commit got `EIO` after another node's fault, and its file was marked.
- **Snakemake, samtools and SQLite jobs** ran on d28181b0 and d5f3639e. A pause of 30 s with a fence failed only the five jobs of that node, and no result was wrong.

## Finds

| | Find | State |
|---|---|---|
| 16 | `fstat` of a marked log counts its unreadable byte. If another node then appends, a read of that size succeeds and ends one byte into the new record. The `close` still gives `EIO`. Three calls in sequence reproduce it | [Fixed since](decisions/unfinished-outputs.md#an-append-after-the-stat) |
| 17 | On etcd, under overlapping faults and overload, renames waited for up to 170 s, and up to 130 s in the repetition. E33 states 90 s. The longest returned only after the faults had ended, and no result was wrong. In one dump, nine goroutines waited for a mutex in `tryFollowRename` | [Traced and narrowed since](bugs/starved-dentry-move.md). The second check saw 127 s on the bundled store, whose runs had no slow call here |

## Not tested in the third check

Separate machines, other kernels, reservations, power loss, upgrades, restores, containers and a full store remain untested. etcd and 48 mounts did not run on d5f3639e.
This check also omitted eviction from a full read cache, striped NBD, read errors of the NBD server's disk, `umount -f`, traced callers, a killed watchdog, a node's death during a reload,
and 12 of the matrix's 18 faults. P4 was again checked only through contents and checksums. Each fault ran only a few times.

# Fourth check: exec, combined writes, slow stripes and large clusters

A model that wrote none of the product's code made this check and classified its reports. It covers the changes from 37f71306 to e3519ff6.
Up to four clusters shared four cores, at load averages of 100 to 490, so no latency here is a measurement. No run lost saved data, returned old content or accepted a partial file.

| Promise | Evidence | Result |
|---|---|---|
| P1 to P5, also on etcd and on NBD stripes of which one is slow | Histories, fault matrix | Held |
| `exec` returns the mount's results, as fresh and with the same permissions | Matrix, comparison, `TestExecUnderRandomFaults` | Held |
| A combined write is saved, visible and overwrites no other | Matrix with 3 and 16 nodes; simulation | Held |
| A new timestamp is never older than one that the node has seen | Review | **Find 18** |
| An append to a busy log appears once, and reaches the kernel of each reader | Matrix with 3 and 16 nodes | Held |
| An output with a remaining descriptor is marked, and a closed one is not | Duplicates; the matrix's jobs | Held |
| A kernel without the features of Linux 6.5 keeps the promises | Matrix, with the hook that hides them | Held |
| Calls wait only as long as documented | Histories | **Find 17 remains** |

## Fault matrix

It has three new probes on each node. One changes sizes, owners, times, links, attributes, names and directories, and reads them through the C library.
One overwrites and saves a slot of a file that all nodes share. One appends to a log with `fsync`, which a reader follows with `sendfile`.
Each read must return a version between the last acknowledged and the last started one. The 22 shell idioms ran as a user, except with 16 nodes.
As a control, a build that acknowledges offers without applying them gave 30 violations in a run without a fault. The self-test detected every corruption in each run.

| Commit | Variant | Faults | Events |
|---|---|---|---|
| d883ab57 | NBD, `exec` | 4: a lost quorum, a partition, the deaths of a disk server and a node | 19,459 |
| 1d8a21eb | NBD, `exec` | 6: slow, stalled and dead disk servers; a killed node and leader; a pause | 32,816 |
| 1d8a21eb; e3519ff6 | `exec` | 6 each: a node's kill, pause, partition, stop, brief pauses and reload | 47,981; 52,840 |
| 1d8a21eb | | 7: dead, paused, slow and restarted replicas; all nodes cut off; all daemons killed | 27,075 |
| 1d8a21eb | etcd, `exec` | 5: a node's kill, pause and partition; a lost quorum; all daemons killed | 13,265 |
| 1d8a21eb | `exec` | 3: a full volume twice, and a kill | 32,787 |
| 1d8a21eb; e3519ff6 | 16 nodes | 3 each: a killed node and leader, and a pause | 23,640; 14,884 |
| a1f1c2db | Hidden kernel features, `exec` | 5: two kills, a pause, a stop and a reload | 18,478 |

None has a violation. Two more runs gave no verdict through errors of the script: it waited for a marked output, and two clusters drew the same ports.

## Histories

All have three nodes and overlapping faults. On NBD, one of three servers is always stopped for about 60 ms in each 100, and seed 132 also resets their connections.
The checker again had to learn of killed lock holders and marked files; a first run without that is not counted. Its self-test detected all 20 corruptions for seed 33.

| Commit | Seed | Variant | Faults | Calls | Reports |
|---|---|---|---|---|---|
| d883ab57 | 32 | NBD | 11 | 121,395 | 11 `EIO` |
| f2e016d6 | 33 | etcd | 10 | 136,042 | 197 slow calls |
| f2ccfbc1 | 130 | | 13 | 69,375 | 1 `EIO` |
| f2ccfbc1 | 132 | NBD | 8 | 60,967 | 4 slow moves of directories |
| a1f1c2db | 141 | etcd | 14 | 68,663 | 2 `EIO`; 88 slow calls |

Nine of those `EIO` on healthy nodes were traced. In each, a failed node had that file open for writing, so they are documented. The other five are reads in the final audit of the same workload as two of the nine.
The checker now permits such errors. For a file that several nodes use, it requires only that one of those has failed.

## Other runs

- **Duplicates.** A process closes one descriptor of an output while another remains, and its node is paused as soon as all such processes have done so. The 15 ways include high numbers, a second open,
  and children with another session, user or namespace, each with a small and a large table. All 656 outputs were marked exactly if a descriptor remained. A build that ignores other processes failed 23 of 48.
- **Comparison.** `ls`, `find`, `du`, `getfacl`, `stat`, `realpath`, `tar` and `rsync` ran with and without `exec`, as root and as a user, on a mount, a snapshot and a marked file, and beside a paused node.
  Of 26 pairs, one differed, in the interleaving of two streams.
- **`test/faults`,** with new seeds: exec (4100), etcd (4103), mixed calls (4200) and extended calls (4301) passed, with 115 faults and 85,607 operations.
- **Simulation** at 726a354b: 500 ordinary seeds and 499 with overwrites passed, from 810000. One more was too concurrent to decide.

## Finds

| | Find | State |
|---|---|---|
| 17 | Despite the pause of renames, the longest slow call took 135 s on etcd and 116 s on the bundled store, and all that were looked at are renames. No result was wrong | Open as E33, which now says minutes. It needs no fault, and is no regression: in two simultaneous pairs of overloaded runs, the longest move of a directory took 38 and 36 s on 37f71306, and 25 and 30 s on f2ccfbc1 |
| 18 | A combined write got only the clock of the node that applied it. With a clock that was 2 s ahead, an output was 1.6 s older than its input | Fixed in 0c7b405a, with the reproduction as its test |

The review of exec's credentials and walks, the search at a close, the read leases' holders and queue time, shared rounds, delegated appends and the Ceph fence produced no other counterexample.

## Changed tests

The review read the diff of each changed or removed test up to 2b7e2a00, and ran no mutants of them. No fault test has a relaxed limit, timing, workload or seed.
The random faults no longer tolerate E55, and the three tests that `-short` now skips still run under `runtests`. These assert less than before:

- `TestCleanStopMarksCompleteFilesThatAreUnfinished` accepts both outcomes for an idle writer's file that another node has rewritten. Both are safe, and a new case requires the mark once that writer continues.
- `TestMountTableNamesTheDisk` no longer requires exactly one mount. Two test functions fall back to a private mapping after `ENODEV` on any kernel, and `MapFile` skips, which `runtests` rejects.
- `TestUnsupportedKernelIsRefused` and two cases of the INIT test were removed with the refusal that they tested.

## Not tested in the fourth check

Separate machines, real older kernels, Ceph, reservations, power loss, upgrades, containers, disk errors on NBD and the soak test did not run. Neither did a cluster of 64 members or more, or a paced one,
so shared rounds, strict pacing and deferred acknowledgements were only read. P4 was checked through contents and checksums, except in `test/faults`. Each fault ran only a few times.

## All eleven checks at once, on 2741d63e

The seven fault matrices and the check of duplicate descriptors passed, with 180,981 events and 41 faults. The three outside histories had 545,045 calls and 46 faults, and no wrong content, but none passed:

| Store or disk | Violations |
|---|---|
| Bundled | [A rename that hung](bugs/0.7-rename-follower-loops.md), so there was no final audit. Two renames gave `EIO` for a file whose creator was killed about 60 ms after its `open`, which is probably its mark |
| NBD | A synced write gave `EIO` for a file that a killed node had marked |
| etcd | Four renames took 42 to 50 s |

Six further runs of the tree workloads reported seven differences of an inode number or a ctime. Their reference tree was on ext4, which has caused both kinds before.
