# Journal

Each file has a problem, the options that were tried, and the reason for the choice. Its first line gives its status.
*Current* means that the design is in use; its figures and code names are those of its time. The [manual](../README.md#documentation) describes today's product.

## Decisions since 0.6.0

- [Bounded background work](decisions/bounded-background-work.md)
- [One exit for failed changes](decisions/failed-changes.md)
- [Who finishes a file](decisions/who-finishes-a-file.md)
- [Programs that ignore read errors](decisions/programs-that-ignore-read-errors.md)
- [Resuming after a restart of the NBD server](decisions/nbd-restart.md)
- [What the fixes cost](measurements-0.7.md)

## Decisions since 0.5.0

- [Access times](decisions/access-times.md)
- [The unlinks of one directory](decisions/unlinks-of-one-directory.md)
- [The position after an append](decisions/append-position.md)
- [Owners, ACLs and directory renames are broadcast](decisions/broadcasts.md)
- [Calls on the node's own mount in a child process](decisions/calls-in-a-child.md)
- [Fewer and cheaper kernel requests](decisions/kernel-requests.md)
- [Whole paths from unmodified programs](decisions/exec.md)
- [Contention for the last free blocks](decisions/contended-blocks.md)
- [The cost of recognizing a last close](decisions/cost-of-the-last-close.md) (open)
- [The CPU time and the stalls that 0.6.0 had added to a small file](decisions/cpu-time-of-a-file.md)
- [When a node leaves its one processor](decisions/processor-count.md)
- [A directory after another node has moved or removed it](decisions/directory-after-a-remote-move.md)
- [Exclusion that the kernel decides alone](decisions/exclusion-that-the-kernel-decides.md)
- [Format 4, without a rolling upgrade](decisions/format-4.md)
- [Serve only calls that the node can identify](decisions/identified-callers.md)
- [A process that loses an advisory lock is killed](decisions/kill-lock-holders.md)
- [A truncation beside mapped pages stops its caller](decisions/mapped-resize.md)
- [The death of a node kills no caller that it has stopped](decisions/tracer-of-stopped-calls.md)
- [More member slots, and no shared ones](decisions/member-slots.md)
- [No code for clusters with 0.3 or 0.4](decisions/mixed-versions.md)
- [The mount point is reserved before anything can fail, and has its own configuration file](decisions/mount-point-before-the-store.md)
- [Mutual TLS for the NBD server](decisions/nbd-mutual-tls.md)
- [The NBD server does its own I/O](decisions/nbd-server.md)
- [The head of the queue publishes the writes behind it](decisions/combined-writes.md)
- [Large reads beside publishing, and slow disk servers](decisions/slow-stripes.md)
- [A commit on a network](decisions/network-commit.md)
- [The store's side of the peak](decisions/store-side-of-the-peak.md)
- [Kernels before Linux 6.6](decisions/old-kernels.md)
- [A fence for Ceph RBD](decisions/rbd-fence.md)
- [One process for each test](decisions/one-process-for-each-test.md)
- [The hand-written gRPC](decisions/own-grpc.md)
- [The watchdog drops the pages of a paused or dead node](decisions/pages-of-a-paused-or-dead-node.md)
- [A pause that stops the boot clock](decisions/paused-virtual-machines.md)
- [Pages that the kernel uses without a request](decisions/pinned-and-spliced-pages.md)
- [Unlabeled stripes need a proof from the file data](decisions/proof-of-stripes.md)
- [Disk outages, and NBD sessions that outlive their connections](decisions/disk-outages.md)
- [Slow leaders, lagging replicas and flapping nodes](decisions/slow-machines.md)
- [The leader is chosen by its commit latency](decisions/leader-choice.md)
- [The leader keeps its log on disk for a follower that is catching up](decisions/replica-catch-up.md)
- [Stores to the holes of a mapping](decisions/reserved-holes.md)
- [The next incarnation takes back what nobody needed](decisions/reclaim-after-a-fence.md)
- [A reload hands the FUSE connection to a new process](decisions/reload.md)
- [Reused data outlasts its lock, and pages outlast a link](decisions/reads-that-stay-cached.md)
- [Retained writes](decisions/retained-writes.md)
- [What a revoked incarnation keeps](decisions/retention-after-a-fence.md)
- [Replicas that return to an earlier state](decisions/rolled-back-replicas.md)
- [After a restore, an old chunk is unreadable until accepted](decisions/self-checked-pages-after-a-restore.md)
- [A lease ends only when that helps another node](decisions/silent-members.md)
- [A silent member that only caches or follows is skipped](decisions/skipped-members.md)
- [Scattered frees are swept in block order](decisions/scattered-frees.md)
- [What a fault costs in a large cluster](decisions/faults-of-many-nodes.md)
- [One packet for each node and interval](decisions/strict-pacing.md)
- [Many nodes search for areas at different offsets](decisions/spread-claims.md)
- [Writers share one notification after an election](decisions/shared-rounds.md)
- [Admit a split write whole](decisions/split-write-admission.md)
- [The modification time of a store to a mapping](decisions/store-times.md)
- [sync and syncfs](decisions/syncfs.md)
- [A loss that nobody has seen fails one fsync](decisions/unreported-losses.md)
- [The watchdog marks a file before it fails a write](decisions/marks-before-errors.md)
- [Unfinished outputs](decisions/unfinished-outputs.md)
- [The packages of vfs](decisions/vfs-packages.md)
- [The waits and keys of a small file](decisions/waits-of-a-small-file.md)
- [A recovery or format excludes every earlier writer, or refuses](decisions/writers-beside-a-recovery.md)

## Failures and fencing

- [fencing](fencing.md): How each fence stops a paused write and drains those in flight
- [fence-agents](fence-agents.md): Proving that an agent addresses the victim
- [fence-storms](fence-storms.md): Recovery when many leases end at once
- [multipath](multipath.md): Reservations with multipath and cloned hosts
- [dead-node-waits](dead-node-waits.md): Which calls wait for a dead node
- [lost-writes](lost-writes.md): Marks of lost writes, up to 0.5.0 (superseded)
- [restored-stores](restored-stores.md): Detecting a restored store; the format gate
- [invalid-records](invalid-records.md): Records that do not decode
- [fsck](fsck.md): Checking a live volume, repair and migration

## The kernel

- [kernel-caches](kernel-caches.md): What the kernel may cache under a pause
- [kernel-attributes](kernel-attributes.md): What FUSE omits, and the kernel's copy of attributes
- [caller-evidence](caller-evidence.md): What evidence from `/proc` may decide
- [asynchronous-calls](asynchronous-calls.md): io_uring and `io_submit`, up to 0.5.0 (superseded)
- [uncovered-calls](uncovered-calls.md): Why each call was outside 0.4.0's promises (superseded)
- [inode-lock-evidence](inode-lock-evidence.md): The kernel's inode lock as proof that a call has ended
- [mapped-pages](mapped-pages.md): Recalls of mapped pages
- [subscriptions](subscriptions.md): Keeping the kernel's size of an open file current
- [late-subscriptions](late-subscriptions.md): A subscription that arrives after its read lease
- [notification-cost](notification-cost.md): What notifications cost a hot file
- [descriptors](descriptors.md): Many descriptors, and killed callers
- [stock-kernels](stock-kernels.md): The check at mount, and tests on Debian's kernels

## Metadata, locks and space

- [locks-and-commits](locks-and-commits.md): Inode locks, and the outcome of a batch
- [lock-queues](lock-queues.md): Waiters queue inside their node
- [advisory-locks](advisory-locks.md): Advisory locks and SQLite
- [commit-lanes](commit-lanes.md): The number of commits in flight
- [inline-logs](inline-logs.md): Fewer key writes for a small file
- [read-leases](read-leases.md): One store read for a small file
- [lookup-prefetch](lookup-prefetch.md): Reading a name before the kernel locks its directory
- [directory-scans](directory-scans.md): Locking ahead of a scan
- [directory-times](directory-times.md): Exact directory times
- [space](space.md): Extent maps and space accounting
- [read-horizon-stalls](read-horizon-stalls.md): What stalled the reuse of space
- [quotas](quotas.md): Exact usage counters, and limits
- [snapshots](snapshots.md): Snapshots without a pause

## The key store

- [store-why-not-etcd](store-why-not-etcd.md): No setting removes etcd's compaction stall
- [store-state-machine](store-state-machine.md): The state machine and its cache
- [store-request-path](store-request-path.md): The server's gRPC transport and request path
- [store-protocol](store-protocol.md): The frame protocol
- [store-commit-path](store-commit-path.md): The path of a small commit
- [store-execution](store-execution.md): Executing writes during their replication
- [store-cold-keys](store-cold-keys.md): Keys outside the cache
- [store-recovery](store-recovery.md): A replica with an empty or outdated disk
- [hundred-million-files](hundred-million-files.md): A catch-up, a snapshot and `fsck` with 100 million files
- [failover](failover.md): Failover of the leader
- [pacing](pacing.md): Pacing, task directories and 128 nodes
- [follower-reads](follower-reads.md): Linearizable reads on followers (removed)
- [store-parallel-apply](store-parallel-apply.md): Applying writes on several cores (removed)

## Speed

- [baseline](baseline.md): The first version, against which later ones are measured
- [wake-ups](wake-ups.md): Wake-ups set the cost of a file
- [event-loop](event-loop.md): One event loop for a node
- [reply-relay](reply-relay.md): Replying from the caller's CPU
- [publish-path](publish-path.md): The roofline and variants of the main job
- [transaction-cost](transaction-cost.md): What a published file sends to the store
- [tuning](tuning.md): Tuning 0.4.0's request path
- [data-path](data-path.md): Streams, readahead and allocation
- [hot-files](hot-files.md): 48 mounts on one file
- [serial-programs](serial-programs.md): Programs that make one call at a time
- [network-limits](network-limits.md): The limits on 48 and 128 machines
- [where-the-time-goes](where-the-time-goes.md): The main job at full size: phases, tails, waits and the limit
- [measurements-0.6](measurements-0.6.md): Runs during the speed work of 0.6.0, and what limited them
- [measurements-0.4](measurements-0.4.md): Figures of 0.4.0, the cost of 0.5.0's fixes, and estimates (superseded)
- [earlier-measurements](earlier-measurements.md): Figures of the main job and the store before 0.4.0 (superseded)
- [earlier-data-measurements](earlier-data-measurements.md): Figures of data workloads before 0.4.0 (superseded)

## Tests and tools

- [history-checker](history-checker.md): The history checker and the fault suite
- [simulation](simulation.md): Deterministic simulation
- [undecided-histories](undecided-histories.md): Seeds whose search runs out of steps
- [posix-tests](posix-tests.md): What the black-box suites found
- [flaky-tests](flaky-tests.md): Tests that failed by chance
- [soak](soak.md): What grew during the soak
- [separate-machines](separate-machines.md): Faults and long runs on separate machines
- [gate-0.6](gate-0.6.md): The independent review of each lost-data and wrong-answer row of 0.5.0
- [promise-check-0.6](promise-check-0.6.md): The independent check of 0.6.0's promises
- [promise-check-0.4](promise-check-0.4.md): The independent check of 0.4.0's promises (superseded)
- [review](review.md): A review against the sources of etcd, Pebble and Linux (superseded)
- [load-generator](load-generator.md): The design of `bench`
- [local-cluster](local-cluster.md): `up`, `down` and the configuration

## Details of earlier releases

- [Changed fault tests and promises of 0.6.0](details/changed-fault-tests.md)
- [Corner cases of the promises](details/corner-cases.md)
- [Fencing: rare cases and test runs](details/fencing-cases.md)
- [Thresholds and special cases of the mechanisms](details/mechanisms.md)
- [Operations: rare cases and durations](details/operations.md)
- [Each change of 0.6.0](details/release-0.6.0.md)
- [Each change of 0.5.0](details/release-0.5.0.md)
- [Each fix of earlier releases](details/releases.md)
- [Removed tests and their replacements](details/removed-tests.md)
- [Frames and extension fields of the store](details/store-protocol.md)
- [What the fault tests cover](details/test-coverage.md)
- [The workloads of `bench`](details/workloads.md)

[bugs/](bugs) has the cause, the attempts and the test of each bug. A name that starts with `new-` or `open-` says nothing about its status; [Known issues](../docs/known-issues.md) lists the open ones.
