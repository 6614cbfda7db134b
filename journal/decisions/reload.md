Status: built. The independent check's finds 11 and 13 in [the promise check](../promise-check-0.6.md) concern it. A takeover after a crash was prototyped, and is not in the product.

# A reload hands the FUSE connection to a new process

## Problem

An upgrade or a changed setting needed a restart of the node. That invalidates every descriptor, kills the holders of advisory locks, and marks the unfinished outputs, so all jobs of the machine had to end first.

## Design

The kernel's state belongs to the FUSE connection, and not to the process that serves it. The old process starts the installed program with duplicates of the connection's descriptors, and the two exchange five messages (`internal/handover`).

| Stage | What precedes it | Calls | Timeout |
|---|---|---|---|
| Prepared | The new process reads its settings, opens the store and a local disk, and checks what a join needs. The volume must be the same | Continue | 30 s |
| Offered | The old one releases its cache locks, drops the mapped pages, publishes its buffers, defers requests, and retires. It exports the handles, node ids and listings | Continue, then wait | 30 s |
| Joined | The new one joins as another incarnation, and imports that state | Wait | 15 s, or 2 s if stopped |
| Committed | The old one dismisses its watchdog | Wait | |
| Serving | The new one adopts the advisory locks and the entries of unfinished outputs, and updates the kernel's sizes and paths. It renews the old one's lease meanwhile. Then both record that one's leave | Resume | 2 min of renewals without progress, then the new one exits |

| Decision | Reason |
|---|---|
| The retired incarnation stays a member until the adoption | Its advisory locks and entries never lack a live owner, so no waiter gets a lock and no output is marked |
| No cache or buffer is transferred | They are valid only under the old incarnation's locks |
| An attempt to become idle ends after 1.2 s, and is repeated after 0.5 s | A deferred request keeps the kernel's locks, for which a running request can be waiting |
| After a failure between Offered and Committed, the old process becomes its own successor | Retirement is final, and this path uses the same import |
| With NBD, the old process disconnects before the offer | Both processes have one name at the server, so the new one cannot connect earlier |
| The command only reads two `trusted.` attributes of the root | The kernel checks for `CAP_SYS_ADMIN`, and the mount can be read-only |

A reload is refused for PID 1, a superseded mount, an unhealthy node, and while the holder of a lost lock still runs. After Committed there is no way back: the successor's death is a crash of the node.

## Options

Only the chosen ones were built; the others were rejected by reasoning.

| Option | Outcome |
|---|---|
| `exec` in place | It keeps the process id, but a program that fails to start leaves nothing to serve |
| Keep the incarnation | Every in-memory structure of a session, the allocator included, would become a format between releases |
| Treat the predecessor as revoked | Other rules take that to mean that it writes nothing more and that its space is free, which is false while it can resume |
| Two incarnations that overlap | Chosen. The successor uses the ordinary join |
| Transfer the inode locks with the kernel's pages | The pages are dropped instead, which costs a reread |

## Two faults of the first version

**Every join hung.** A node was reloaded while another was killed, in 1 of 4 runs. The first guess was a lock or subscription of the retired incarnation. The likely cause is its queue position: it was the coordinator, and so waited to mark a file of the dead node. An ended incarnation commits no dequeue, and this one stays a member. Each join marks the same file, and queued behind it. A test that writes such a key gives the same errors as the logs; the original run was not traced. The retired incarnation now deletes its lock keys, and a successor's join leaves the marks to the coordinator.

**A timeout counted as success.** The leave completes every call that waits for the retired incarnation. It came after at most 1 s of the kernel's update, because that update can wait for a local call, and that for a node that waits for the retired incarnation. Under load, `getcwd` was then two acknowledged renames old.

| Option | Result |
|---|---|
| End the new incarnation at the timeout, as a fence does | Not built. A slow reload would kill lock holders, and paths stay old until after the rejoin |
| The successor answers the notifications, broadcasts and probes of the retired incarnation | Chosen. That wait then ends as for any member, so the update needs no short timeout |

The update also missed a broadcast that had listed the members before the join, and sent its keys after the scan. It now scans the senders' own keys. The limit of 2 minutes remains for an unknown cycle, and ends the mount as a crash does; no test reaches it.

## Tests

| Test | Shows |
|---|---|
| `TestReloadKeepsWhatProgramsHaveOpen` | Outputs, logs, an unlinked file, a mapping, a running program, an SQLite transaction, local and remote lock waiters, a half-read listing and a container's mounts survive two reloads |
| `TestFailedReloadLeavesTheOldProcessServing` | So they do with a missing program, one that exits, and a successor that is killed before or after its join |
| `TestJobsRunThroughRepeatedReloads` | Seven jobs on each of two nodes, among them samtools and SQLite, get exact results through eight reloads. In one run, the longest `stat` took 96 ms |
| `TestCrashAfterAReloadMarksAndKillsAsBefore`, `TestSyncSavesOpenFilesAfterAReload` | The successor's watchdog and `sync` cover inherited descriptors |
| `TestSlowSuccessorGetsTheChangesOfOtherNodes` | A remote append and rename during a stall of 4 s reach the kernel |
| `TestRenameWaitsForTheKernelOfASlowSuccessor`, `TestSuccessorAnswersForItsPredecessorDuringTheRefresh`, `TestQueuePositionOfARetiredIncarnationBlocksNoJoin` | The two faults above. Each fails without its fix |
| `TestReloadOfAnNBDNodeFencesNobody`, `TestNBDNodeConnectsAgainAfterAFailedReload` | Both outcomes with NBD |

With `-previous-release`, each of the tests with a mount starts from an older program; they pass from 37f71306. `test/guest/package-test` reloads through `dpkg` and systemd, and has found that
[a later stop killed the node](../bugs/stop-kills-a-reloaded-node.md). [Further tests](../bugs/0.7-reload-hangs-or-fences-its-node.md) signal each process at each stage. None covers SCSI or NVMe reservations, or the RPM's scriptlet.

## Upgrades under jobs

`fault_matrix.py` ran on 4 nodes and 3 replicas with 41 further jobs: private and shared SQLite databases, samtools, Snakemake, shells with open outputs, mappings, lock holders with remote checks,
programs under `exec`, and saved overwrites of one file. All shared four cores of a machine with a load average of 70 to 330. Each row is one run. In none did a job fail, a file get a mark, or the history have a violation.

| Upgrade | Operations | Slowest call, s |
|---|---|---|
| From 37f71306 to a3ad9624, nodes first | 14,211 | 2.0, and 4.4 for a contended `flock` |
| The same, replicas first | 13,557 | 1.0, and 1.5 |
| From 37f71306 to 27b3d04d, which has the pacing, nodes first | 4,691 | 6.8, and 9.9; before the first reload 1.9 and 4.2 |
| From 27b3d04d to itself | 9,702 | 3.7, and 5.1; before it 1.5 and 1.7 |
| The replicas from 0.5.0, under nodes of 0.5.0 | 10,038 | 0.4, and 0.9 |
| One version: all nodes at once, nine times, six of them beside a replica's restart | 5,636 | 11.2, and 17.6; before the first reload 3.1 and 4.4 |

Another run of the last kind, from 37f71306 at a load average of 450, did not reach its checks: four jobs had not ended 90 s later. In the repetition the last four were SQLite writers with a backlog of input.
Its history had no error, but two of its 36 reloads timed out in the release of cache locks, and left the old process serving. That wait was not traced. So reload one node at a time.

The changes since 37f71306 need no gate. An older node applies no offered write, which then reaches the head of the queue itself. It cannot decode the end of a shared round with stalled members, and leads its own.
An older replica reports groups in place of members, and refuses the frames for leases, which then use gRPC. The shared rounds were only read, because they need 64 members.

A volume, store directory, snapshot and backup of 0.5.0, and of 37f71306, each opened with the same names, attributes and content.

## After a crash

The [watchdog](marks-before-errors.md) already has the connection. In a prototype, it treated a crash like a pause: it killed the lock holders, dropped the pages, held the requests, and
passed them to the next node once the kernel's cached names had expired. Only unfinished writers, dirty mappings, locked files and half-read listings failed, and readers
ran through three crashes. The fault matrix found no partial file with it, but in 3 of 5 runs that killed all nodes, a shared log became unreadable, probably because a failed append had the mark of an output.
A clean stop could do the same, which is fixed. The prototype was not tested again after that, so it is left out.
