# Each fix of earlier releases

The [changelog](../../CHANGELOG.md) summarizes these.

## 0.4.0, up to commit e4d441f

### Fixed: lost or damaged data

- A file that had [lost buffered writes](../../docs/consistency.md#lost-writes) could be renamed over a good one, or linked.
- SIGHUP, SIGQUIT, SIGABRT or a closed log ended a node with its buffered writes.
- Through [dm-multipath](../../docs/fencing.md#multipath), a fence could succeed while the victim's write landed, and a failed or added path broke mounts and writes.
- [Two hosts](../../docs/fencing.md#cloned-hosts) with one NVMe host ID or SCSI initiator name escaped the fence.
- A fence agent that ignores `plug`, such as `fence_ipmilan` without `port_as_ip`, switched off the wrong machine, and the fence was recorded.
- A restored store could be mounted without `recover`, and a second restore of one backup reissued inode numbers. The runbook's restore
  failed after the replacement of a replica.
- Appends by several nodes past the size limit corrupted the file and its directory. They now fail with `EFBIG`, and
  `fsck --repair` restores such a file. No record is committed that does not decode, and a corrupt entry no longer fails a listing.
- Another node's append could land inside a large append of io_uring or a hidden caller that stalled for 500 ms.
- A completed io_uring entry could turn an overwrite into an append, or cause `ESPIPE`.
- `SEEK_DATA`, `SEEK_HOLE` and `st_blocks` ignored stores to a mapping, so `cp` copied zeros, and other nodes missed the
  stores of a program that had closed the file first.

### Fixed: wrong answers

- A directory's mtime and ctime lagged by over a second on other nodes, and could go backwards, so `tar` failed and Python missed
  new modules. They are now [exact](../../docs/architecture.md#directory-times). A failed `rmdir` no longer changes its parent's times.
- After another node's append and `close`, a mapping got `SIGBUS`, and `copy_file_range`, `sendfile` and asynchronous reads returned 0, for
  up to 2 s. The node no longer sets `O_DIRECT` on the source of a splice.
- A caller that got little CPU time could give the kernel an old size by `chmod` or `O_TRUNC`, or make its node resolve the old name of a
  directory that another node had replaced.
- Capabilities in a caller's own user namespace could bypass a sticky directory.
- For callers outside the node's PID namespace, a former owner could change a file, two racing renames of one file both succeeded, and
  `..` could lead to the old parent of a directory that another node had moved.
- The calls of 32-bit programs were taken for other calls.
- A `flock` or open file description lock outlived its `close` by a few milliseconds.
- Large `fallocate` calls promised the same space twice.
- On some kernels an io_uring read across the end of a file failed with `EINTR`.

### Fixed: stalls

- Many waiters for one lock stalled their nodes, contended unlinks and renames took minutes, and signals starved a caller of `flock`.
  Waiters now [queue inside their node](../../docs/architecture.md#queues).
- Threads that kept using a mapping could stall its recall until their healthy node was fenced.
- A node could deadlock if it inspected a caller that had just entered `execve`.
- An `open(O_CREAT)` that lost a race and then blocked, or an open unlinked file that kept changing, stopped the reuse of
  space on all nodes. On a full volume the former could deadlock.
- Concurrent writers got `ENOSPC` only after up to 26 s, and a file that several nodes append to could not shrink on a full volume.
- A killed caller whose commit was in flight did not exit until the store had a quorum again.
- On a SCSI target with TAS=0, a fence stalled other nodes for 30 s.
- Many open directories exceeded the memory limit, closing many descriptors of one file took quadratic time, and open
  unlinked files kept polling the store.

## 0.3.0

- The bundled store applies a backlog of writes on up to 6 cores (`--apply-backlog`). Under many small commits its log directory is smaller.
- On a sparse disk file, first writes no longer stall all nodes: on ext4 they run concurrently, and holes are filled in steps of 1 MiB.
- Readahead grows only for a reader that waits for the disk, so slow streams delay other work less.
- Buffered writes take at most an eighth of `--memory-limit` instead of a quarter, with which a mixed load could exceed the limit.
- Fixed: while a node renamed or removed a directory, or changed its attributes, its other processes could see the old state
  after other nodes saw the new one.
- Fixed: `stat` could return an old size during a truncation of the file on the same node. It now waits for that call.
- Fixed: a node that could read the store but not commit kept the old size of a file that it had just opened.
- Fixed: `..` led to the old parent after another node had moved a working directory or an open one.
- One node at a time fences a dead member, so a volume recovers quickly when many leases end at once. Only the three oldest
  members keep `leasefs_members` and `leasefs_dead_members` current.
- A rename that waits for a dead node no longer blocks changes of its other file. A removal or `link` behind a write that waits
  for one no longer blocks its directory.
- Fixed: a read could fail with EIO because readahead had met another, corrupt chunk.
- `copy_file_range` of up to 1 MiB runs in the node, and leaves the flags of its source unchanged. A prefetch no longer stalls other processes for 0.5 s.
- A lock on a directory, which excludes only processes of the same node, causes a warning in the log.
- Fixed: [callers that the node cannot see](../../docs/consistency.md#callers-that-the-node-cannot-see) got `EINTR` from ordinary reads, appends
  and truncations. In exchange, an append of more than 1020 KiB by such a caller or by io_uring that stalls for 500 ms is no longer a short
  write: it continues after another node's append.
- Fixed for those callers and for registered files of io_uring: a large read across the end of a file returned repeated data, and a
  write that failed with `EFAULT` could truncate another node's append. In exchange, their read of 1 MiB across the end now
  [returns repeated data](../../docs/consistency.md#what-the-promises-do-not-cover) if the same batch reads part of the file twice.
- Fixed: after another node's `chown`, the former owner could still change a file's mode, owner, times and ACL through an open descriptor.
- Fixed for io_uring: transfers of more than 1 MiB at offset -1 overlapped without an error, and appends from many small buffers could be split.
- Fixed: with thousands of threads, `bench` counted a wait for one of its own mutexes as read latency.
- Fixed: a series of `fallocate` calls could hide another node's `chmod` from permission checks.

## 0.2.0

- A node that locks a file several times a second, as SQLite does, keeps those advisory locks in memory. During a
  rolling upgrade, a node of version 0.1 then sees the whole file as locked, for up to 1 s at a time.
- Large reads and writes make one copy fewer, and small synced writes no longer read from the disk.
- Single programs walk, extract and copy trees faster. `rsync` makes five commits for a file instead of seven.
- The bundled store's compactions rewrite less and are spread over time, and its log directory shrinks again after a peak.
  `--watch-history` defaults to 16 MiB instead of 64.
- `bench cold-read` has `--passes` and `--read-rate`.
- Fixed: an io_uring read across the end of a file returned the last bytes repeatedly.
- Fixed: a failed write through io_uring or `io_submit` could truncate data that another node had appended.
- Fixed: asynchronous appends could be split or misplaced. io_uring transfers at offset -1, which the kernel
  would overlap, fail with `ESPIPE`.
- `sendfile`, `splice`, `copy_file_range` and asynchronous reads continue past the size that a file had when it was opened.
  The first three leave `O_DIRECT` set on their source descriptor, which needs no alignment on this file system.
- [Callers that the node cannot see](../../docs/consistency.md#callers-that-the-node-cannot-see) can get `EINTR` without a signal.
- A node that runs as root keeps `SEEK_END` and permission checks current for callers outside its PID namespace.
- Fixed: closing a file without unlocking it could release the flock or OFD lock of the next open, so that two nodes held one
  exclusive lock.
- Fixed: opening a mapped file for writing during a recall could deadlock with a page fault, until the node was evicted.
- Fixed: an open file whose create took over a second could be reclaimed after another node unlinked it.
- A write waits for deleted space for as long as a dead node delays its reuse, instead of failing with ENOSPC after 15 s.
- `link` and changes of attributes by path no longer block their directory while they wait for another node.
- Fixed wrong errors in races between nodes: ENOENT inside a directory that was moved twice during a removal, ESTALE from
  `link`, and EPERM from a removal in a sticky directory.

## 0.1.0

The first release, with volume format 1.

- POSIX mounts through FUSE on one shared disk, coherent across nodes.
- Metadata in the bundled key store, or in etcd 3.6.9 or later, with optional mutual TLS.
- Fencing of a disk file, of a SCSI or NVMe device by persistent reservation, or through a fence agent.
- A local cluster by one command, a benchmark, and commands to inspect, check and maintain a volume.
- Prometheus metrics, a Grafana dashboard and alert rules.
- A Debian package and a tarball, with systemd units and fstab support.
