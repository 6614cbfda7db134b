Status: current.

# The history checker and the fault suite

## Problem

A wrong answer is silent, so the promises need a check that sees only calls and replies. It was
written from the promises, before the file system could mount, by a model that had not written the
file system.

## Decisions

**Unknown outcomes.** A failed call may take effect at any later time. Given to Porcupine as an
unbounded interval, each one can double the search. The checker tries windows of 0 s, 15 s and
unbounded, in that order, with a model in which the call may also never happen. An order found under
a narrow window is valid under the wide one, so this loses nothing. The unbounded search did time
out (60 s) on the one illegal history of 8 mounts; the report then says so.

**Path resolution is not atomic,** even on a local file system. One operation per path would reject
legal histories. The `tree` workload gives each directory a permanent name, so a path decomposes into
one step per component. `link` goes through a descriptor for the same reason.

**File versions are not a plain register.** A node sees its own unpublished writes, which others do
not and which may be lost. One writer per file makes the sequence of states known exactly, and that
is the check that found the truncate bug below. Porcupine covers the multi-writer ranges, without
reads of a node's own unpublished data.

**Registers need no search.** With 16 mounts, dozens of calls on one range wait behind one stall, and Porcupine
timed out on 306 operations. Fewer nodes for each file would have hidden that, at the price of less contention. Every
write has its own stamp, though, so the write and its reads are consecutive in any legal order, and comparing such
spans in pairs decides linearizability exactly. A test compares both checks on 5,000 random histories.

**The exemptions, reviewed** by a model that had written neither the checker nor the file system:

| Exemption | Finding | Now |
|---|---|---|
| EINTR | Accepted after 1 s, and at once for every call of the `locks` workload, against the documented 3 s and 30 s | As documented. An interrupted rename of `publish` must have no effect either |
| ESTALE | Confined to open files on a faulted node. That the file was removed is not checked; in these workloads it nearly always is | Unchanged |
| Overlapping lseek | Not checked at all, so it could have returned any number | It must be a real size, as fresh as the overlapping call |
| A resumed etcd leader | A bug, not a necessity | Fixed, and the exemption is gone |
| Not on the list | A full volume excused EIO on every node, and clock jumps, watch faults and corrupted blocks did on their target | None of them does |

**Rounds.** Porcupine's memory is quadratic in the history, so a long run is rounds of one minute on
one volume, each in a new directory.

**Partitions without root.** Network namespaces or a packet filter need privileges. Loopback proxies
do not; the peer proxy finds the dialing replica from the socket's owner in `/proc`.

**P4 at the disk.** The nodes' own traces cannot tell a write that landed late from a node that was
stopped between its `pwrite` and its trace line. The probe therefore searches the disk file for the
stopped node's data. With the fence switched off it finds the four blocks.

**Loss of unsynced writes.** kill -9 loses nothing that the kernel has. Stopping an ext4 image with
`EXT4_IOC_SHUTDOWN` does, for the disk file and the replicas alike.

## What it found

| Finding | First seen | Outcome |
|---|---|---|
| ESTALE, for good, from a rename of a directory that another node had moved | 23 times in 12 s without faults | Moved directories get a new FUSE node id |
| ftruncate after a failed publication published a file of zeros; rename would have published an empty one | Full volume, 8 mounts, seed 11 | These calls now fail |
| Two equal renames on two nodes both succeeded; an exchange succeeded without effect. The kernel saw one inode under both names and sent no request | Same run; then at try 143 of a directed race | The second lookup gets another node id |
| open(O_CREAT\|O_EXCL) returned EINTR after it had created the file, so the caller's retry got EEXIST | Suspected from the code; 3 of 3 directed runs | The GETATTR that completes a create ignores interrupts |
| link through a descriptor returned ENOENT for an inode that had a name. Inferred cause: a local unlink raced with a remote exchange, and the kernel dropped the link count of the inode that it had looked up | 16 mounts, seed 1, round 3 | Not fixed. The call has no effect, and the checker still rejects it |
| lseek(SEEK_END) returned an old size beside a concurrent call on the same node | Seed 21 | The kernel's own size, outside P2. Exempt only when it overlaps such a call |
| All nodes lost their leases when a stopped etcd leader resumed | Stop of 8.8 s, seed 1 | Not fixed. Safe, and not seen on the bundled store |

## The second review of coverage

Another model that had written no product code listed the promises again, and ran the workloads on a build with coverage
counters to see which new code they missed.

| Gap | Now |
|---|---|
| No workload set a time, a mode, an extended attribute or a symlink | `quiet` and `archives` |
| Every client blocked at its first uncached call on a stopped node, so none could read a kernel cache that had outlived the lease | One `quiet` client repeats a single call |
| Files were too busy to stay cached, and no name was polled before it existed | The same two workloads |
| No call went through the page cache | `sendfile` and new mappings, one word at a time |
| A client paused 250 ms between two locks, and EAGAIN was always accepted | Bursts of ten. EAGAIN needs a possible holder; after a close without an unlock, or a failed call, one always remains, so this check is weak |
| On separate machines, a fault's errors were accepted at any time | The faults are recorded, and the check is the same as on one machine |

Still not recorded under faults: `copy_file_range`, io_uring, stores to mappings, `fallocate`, and appends that the kernel splits.

**The bursts found two holders of one exclusive lock,** in the first six minutes and without any fault. Delegations had landed
minutes earlier and were the first suspect, wrongly. Both cases had a close without an unlock, followed within 0.1 ms by an
open and a lock on the same thread. The kernel names the owner of a flock or OFD lock by the address of the open file, reuses
that address, and sends RELEASE late, so the old file's release removed the new file's lock. A directed test showed it on
version 0.1.0 at try 215. Hours of earlier runs had missed it only because of the pause between steps. Fixed in b777faa.

**One false alarm.** A `durable` client made no call for 20 s after its node was killed, and then got ENOTCONN from its
descriptor of the dead mount, 5 s after the 15 s that the checker allows. Widening that limit would have weakened every
workload. The client now reopens the directory before each write.

**100,000 simulation seeds** on 0ab7995 had two failures that the short runs for each change had not shown. In one, a rename of a
name onto itself took two different hints for that name and wrote its key twice. In the other, an open for writing waited to
drop a page whose read was queued behind another node's request, which waited for that same node; the deadlock ended with the
eviction of a healthy node.

Both are fixed in 9a3ae9d. The next 15,000 seeds found an open file that was reclaimed: its create was still committing when the
node tried to pin it, found no inode and released its horizon. Fixed in a035b1d.

**A stale name after a node's own rename** appeared once in about six hours of faults. A node renamed a directory and was killed between
the commit and the reply. Other nodes saw the new name, and 0.2 s later the first node's kernel still resolved the old one from its cache.
The node waits for cached names to expire before another node's change, but left its own change to the kernel, which applies it only at
the reply. A delayed reply to the commit reproduces it every time without a kill, on version 0.1.0 too.

| Commit | Seed | Faults for | Result |
|---|---|---|---|
| f8a01a8 | 1 | 60 minutes | Passed: 1,835 faults, 2,509,552 operations |
| f8a01a8 with `quiet` and `archives` | 2 | 60 minutes | Passed: 1,803 faults, 3,326,108 operations |
| 8d0df75 with the same | 3 | 9 minutes | The false alarm |
| Up to 0ab7995, with lock bursts | 4, 75, 76 | 6, 12 and 6 minutes | The lock owner |
| The same, continuing after violations | 174 | 9 minutes | The lock owner, and nothing else |
| a8fcf00, before its rebase; ed3faee | 175; 274, 276 | 27; 21 and 18 minutes | Passed: 1,838 faults, 3,445,206 operations |
| b37f07a | 4 | 18 minutes | The stale name |

## Wrong guesses

- The directed tests first ran in parallel in one process and took 70 s each, against 13 s now. A
  fork closes its copy of every descriptor, each close is a FLUSH, and a FLUSH to a stopped node
  blocks the fork. The same thing deadlocked a replica's restart behind a file that waited for the
  quorum. Each test now has its own process, and faults open files only in child processes.
- The read-horizon scenario passed with the horizon switched off. Its file was four blocks long, and
  filling the volume did not reach that fragment. With 192 KiB it fails as it should.
- At first any store fault excused any EIO for 15 s, which covered nearly the whole run. Requiring no
  error at all for a minority fault found the etcd behavior above.
- The first list of errors that a fault may cause had no ESTALE. A fenced node loses its pins, so a
  file that it has open can be reclaimed, and the consistency document allows ESTALE for that. The
  checker now accepts it for removable open files on a faulted node, and nowhere else.
- The peer proxy first read `/proc/net/tcp` for each connection. With thousands of sockets, on two busy
  cores and under the race detector, that outlasted the replicas' handshake timeout, and their retries
  kept the store down. It now asks `sock_diag` for the one socket.
- At first any node could use any namespace group. With 16 mounts and stalls of 30 s, about 25 calls
  piled up on one group and the search timed out. Each group now has about four nodes.
- Free ports from a shared range collided between clusters. Each cluster now has its own loopback address.

## A node's own changes

The stale name during a directory rename showed once in four hours of faults. Three things must coincide: the changing node
has the old state cached, another node sees the commit, and a second local thread reads before the reply. No workload had
that second thread on purpose, and the window is one store reply long. The `owned` workload and the fault
`slow_commit_replies` arrange all three. Each row is one run on 19fdb53, which has the bug:

| Step | Run | Objects with a violation |
|---|---|---|
| `owned`, and slow replies on one node at a time | 4 mounts, 1 minute, seeds 1 and 2 | 0, 0 |
| | 16 mounts, 2 minutes | 2: the mode and the mtime of a directory, which nobody had reported. No name |
| The observer waits by listing | 4 mounts, 1 minute, seeds 1 and 2; with only that fault | 0, 0; 1 name |
| | 16 mounts, 6 minutes, seed 4 | 1 |
| Slow replies on a quarter of the nodes | The same | 12: chmod 4, utimes 3, rename 2, rmdir, ACL, and one in `tree` |

An observer that calls `stat` locks the directory. The rename then waits for that recall, and the renaming node's own
timeout runs out meanwhile, which hides the bug. The new fault draws from its own lane, so each seed keeps its other faults.

A minute on four mounts is too short to rely on, so CI has a directed test over the same 18 changes. It fails for six on
19fdb53, all of directories: rename, exchange, rmdir, chmod, utimes and ACL.

**The review of the fix** (a5a1816) ran the same test through descriptors. `fstat` of a directory kept its link count during
the node's own rmdir. Two more stale answers needed no race at all: `..` after another node had moved the directory, and
`fgetxattr` of a file's ACL after another node had changed it.

**Slow replies made `tree` undecidable.** Porcupine timed out after 60 s on a legal history of 4,025 steps, because it tries
every subset of the lookups that overlap a slow rename. A lookup changes nothing, so it may take the first state that admits
it. As two events without duration and a set of pending queries, the same history takes 0.4 s. The reduction is exact, and a
test compares it with the plain search on 5,000 random histories.

**Two directed pause tests** cover replies that are sent from the cache, and chunks that an fsync leaves there. Both first
passed with their mechanism removed from the product:

| Mutation | Why it went unseen | After the repair |
|---|---|---|
| The cache's memory is released before the reply | The later reads used buffers of another size | Fails 3 of 3 |
| The cache is not emptied with the lock | Not investigated; the rejoined node does not serve those chunks | The test targets the time before the rejoin instead |
| No check of the lease's validity | | Fails 3 of 3, with the store's replies held back for 100 ms after the resume |

## The hour runs on 1ee25e7

A model that had written none of the code ran four of them, once each, and all passed. [Earlier measurements](earlier-measurements.md#fault-runs) has the figures.
Seeds 1 and 4 had found bugs in earlier commits, and seed 8317 was new. The logs show two limits of such a run:

- **No check bounds a wait.** Of 138 takeovers of a stopped node's lock, 60 took over 10 s. Each of those 60 probes overlapped a fault of the
  store's leader, the quorum or a fencer. Only directed tests check the 10 s.
- **`full_volume` counted in 86 of 191 attempts.** Its writer often has not filled the volume when it is killed after 40 s. One attempt lasted
  216 s. The likely cause is the wait for space, which lasts as long as any node's read horizon is stalled; that was not traced.

The same model read the test changes since 19fdb53, and listed the promises again:

| Finding | Outcome |
|---|---|
| `slow_commit_replies` counted toward `-faults.min-count`, and alone reaches about 590 in an hour | Not counted since 99dce97. Each run has over 1,500 other faults |
| A former owner could still `fchmod` an open file after `unshare(CLONE_NEWUSER)`, because `capget` reports the capabilities in the thread's own namespace. Reproduced on two mounts | Fixed in f2244e9, after these runs |
| No test rolled the store back under a running node. In a manual trial on etcd, every read failed with EIO as documented | Tested since a053b63 |
| The io_uring helper now submits and waits in two calls, so no test does both in one | Fixed: only the test that acts between them uses two |
| The `tree` check takes any unknown inode number of `..` for the root | Open |
| The checker accepts EINTR after 3 s even with a quorum, where the documented limit is 20 s | Open |

No test checks these documented statements: publication after 256 MiB, the lag of at most 1.2 s of a directory's times, the rejoin within
about a second, SIGBUS for an unreadable mapped page, and clock rates that differ by 5%.
