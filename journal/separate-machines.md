# Separate machines and long runs

The fault suite runs on one host, with the file fence, one clock and proxies. The question was what changes with real
partitions, a networked disk and the agent fence, and where throughput stops. Current figures are in
[Scaling](../docs/scaling.md).

## The promises, listed again

Taken from the design and from `docs/consistency.md`:

| Promise | Evidence on separate machines |
|---|---|
| P1: closed data survives | The audit after a power loss of the disk server, all replicas and all nodes under load |
| P2, P3: fresh reads, linearizable names | The history check, with a reference clock |
| P4: no late write | Nodes cut off from the store kept their NBD connection; no wrong data or checksum error. No disk trace |
| P5: nothing without a quorum | Completions stop for 7.9 s in a 10 s power loss of the store, and for 8.4 s in a 10 s split |
| A minority's failure causes no error | A paused leader, then a power loss of all replicas and a split: no EIO in that whole round, and no node rejoined |
| A fenced node rejoins on the same mount | Each paused or cut-off node joined exactly once more |
| An empty replica catches up first | It installed a snapshot 0.5 s after its start; the history shows no stale answer |
| Wall clocks may jump | ±1 hour on nodes and replicas: no node lost its lease |
| Work that needs no lock of a dead node does not wait | Not at first: reads on other nodes took up to 4 s, see below |

## Rounds on 48 nodes

| Commit | Faults | Operations | Result |
|---|---|---|---|
| 6b50fcf | None | 14,826 | Passed |
| 6b50fcf | Nodes, their links, a slow disk | 179,779 | 2 ESTALE on descriptors of replaced files after a fence. That is the documented case, which the checker accepts since 1f9418d |
| 6b50fcf | Replicas, two replaced machines | 165,594 | Passed |
| 6387741 | Both kinds, then a power loss of everything | 136,836 | Passed |
| 6387741 | Packet loss, a stopped mount, nodes cut off from the disk, two replaced machines | 121,166 | Passed |
| a2a2520 | Nodes, links, replicas, slow disks, then a power loss of everything | 185,415 | Passed |
| 0c20102 | The same, and clock jumps | 186,963 | Passed |
| 0c20102 | Packet loss, two replaced machines | 166,917 | Passed |
| 819dd2e | Nodes, links, the leader, slow disks, then a power loss of everything; from here on checked against recorded faults | 307,565 | Passed |
| 167408a | Every kind but replaced machines | 654,587 | Passed |
| b37f07a | Two replaced machines | 548,189 | Not decidable: a third VM was lost with its record, and the checker reports 235 violations without that node's calls |
| b37f07a | The same again | 389,100 | Passed |
| b37f07a | Nodes, links, slow disks, power losses | 276,093 | Passed. The first check reported a read 3.1 s into an outage, because its list had the planned times of the faults; the logged times were 2.4 s later |
| 628a49d | Every kind but replaced machines; with the `owned` workload and `..` | 858,251 | Passed |
| 628a49d | Two replaced machines | 458,165 | Passed |

The fifth round did not start at first: `history prepare` got EIO two minutes after the power loss. All 48 nodes had
restarted together. Each fenced its predecessor and joined, and those that joined first also began to fence the
predecessors of the others. The disk server's log has `on` for one node, then `off` 80 and 128 ms later. That node stayed
a live member until its first write failed. No data was lost, since the close failed. Fixed in bd76f73: in two later
restarts of everything, the first write succeeded on 48 of 48 and 47 of 47 nodes.

## The first attempts at the long run

| Commit, seed | Stopped | Cause |
|---|---|---|
| 6b50fcf, 1 | Round 3 | A real violation of P3, below. Fixed in 87dd8f5 |
| d6d789f, 1 | Round 2 | The check of 837 operations timed out. After long stalls about 25 calls overlap on six names. 936fb00 puts fewer nodes on each group of names |
| b8e1e1e, 2 | Round 1 | A 2.9 MB write on a full volume returned a short count, as POSIX allows. The recorder now writes the remainder to get the errno |
| e1eaf29, 1 | Round 11, after 519 faults | A rename returned success and had no effect, below |
| e1eaf29, 2 | Round 1 | The same, with RENAME_EXCHANGE. Both fixed in c816baf |
| e1eaf29, 3 | Round 4 | The check of 306 `registers` operations timed out. Open |
| cc5c8c0, 2 | Round 5 | A stale directory name, below. Fixed in 36c40a5; see [kernel-caches.md](kernel-caches.md) |
| c816baf, 1 to 6, three rounds each | Seeds 4 and 5, in round 1 | The stale directory name, and the `registers` timeout. Seeds 1, 3 and 6 passed; seed 2 was stopped after two clean rounds |

The last two rows ran those changes before they were rebased.

In the first run the checker printed a `link` that returned EEXIST, which was correct. It was only where the longest partial order
ended. The wrong answer was 1 s earlier: a `link` by descriptor returned ENOENT for a file that had a name throughout.
An `unlink` on the same node had looked that file up, another node exchanged the name, and the daemon removed the
other file. The kernel then cleared the link count of the inode that it had looked up, and failed the waiting `link`
without a request. The sign was that both calls returned in the same millisecond, after 17 s.

The renames without effect were the known case of a source and a target that resolve to one inode, for which the daemon
remembers each thread's last lookup. Both files had two links, so the first guess was the path for hard links; it was
wrong. When the target's dentry is stale, the kernel looks it up twice. The first reply, ENOENT or another inode, erased
the memory of the source, and the other node's rename fell before the second. A directed test reproduces that on the old
code, and the source is now kept across lookups of one name.

Both stale directory names have one pattern. A node's rename of `P/x` waits about 1 s for recalls. Meanwhile another node
moves `P` or its ancestor, so `P` gets a new node id, and a second thread caches `x` under that id. The rename then commits,
and the kernel moves only the dentry under the old id. This cause is inferred from the histories and has no directed test yet.
The likely fix is to invalidate the entry under the parent's other ids before the rename's reply.

## The second attempt

The register check no longer searches, and the exemptions are narrower; see [history-checker.md](history-checker.md).

| Commit, seed | Result |
|---|---|
| efca76c, 3 | The hour passed |
| efca76c, 2 | Round 14: ENOSPC 36 s after the file that filled the volume was removed. Faults on five nodes and 8 s without a quorum held the horizon back throughout, and the wait for frees is a fixed 15 s. Open |
| efca76c, 1 | Round 51: ENOENT from a create in a directory that had a name. A rename had looked it up as its target, another node moved it, and the kernel marked it dead after the rename. 87dd8f5 covers this race only for files, which the review of that commit missed. A directed race reproduces it on 0c20102 at try 34. Fixed in 37d80c3 |
| 2a813e7, 12; 2289da3, 4; 37271ef, 13 | Within six rounds each: EIO from a rename 15 s after its node's fault, with nothing in the log. 7fc709a saved a stalled rename's error for the kernel's retry, which never came, and gave it to the thread's next rename. Fixed in a7d2fb6, on which seeds 4 and 12 passed 18 minutes each |

The time between rounds is mostly the end of the last faults, up to 45 s, and not the checks. Longer rounds cut it
without changing a fault or a check.

## The third attempt

The workloads now read during a node's own changes and resolve `..`; see [history-checker.md](history-checker.md). Six shorter runs of the
same code or nearly, with 2.2 million operations, had passed. Then two of the long runs failed within 21 minutes:

| Commit, seed | Result |
|---|---|
| 5ea7302, 4 | Round 1: ESTALE from `..` on a healthy node, after 15.5 s. Another rename of that node waited 29 s for stopped nodes with the mount's rename mutex held, so all 20 attempts to move the dentry failed. Fixed in 070a5ed |
| 5ea7302, 1 | Round 3: a directory's old ACL, 22 ms after another node had read the new one. A local read had refilled the kernel's cache while the change waited for a recall. Fixed in 628a49d |
| 5ea7302, 1 | The same round: `fstat` returned the size from before the node's own `ftruncate`, 0.1 s after another node had seen the new one. The node's code gave no reason, and a log line showed that its reply had the new size: Linux 7.3 reports its own copy during a truncation. 19fdb53 has this too. Fixed in 628a49d |
| 5ea7302, 2 and 3 | Stopped for those fixes, after three clean rounds and one |

Each has a directed test that fails on 5ea7302. An exemption in the checker was written for the third, and dropped for the fix.

## Finding the throughput limit

The first guess was the NBD server's bandwidth, since the plateau was at 120 MB/s each way. Files of 2 KiB gave
3,837 files/s at 48 nodes and 4,231 at 128, against 3,678 and 4,222 with 30 KiB, so it was not bytes. No process was
near its VM's cores either. The leader's segment rate barely moved with the load (65,000/s in at 1,000 files/s,
72,000 at 2,000, 71,000 at 3,700), and a plain echo server reached 54,000 requests/s on the same kind of VM. The leader is
near the tunnel's packet limit from 1,000 files/s on; beyond that, only larger batches add throughput, and latency pays for them.

| Commit, leader | 3 nodes | 12 | 48 | 128 |
|---|---|---|---|---|
| d6d789f, VM A | 540 | 1,898 | 3,678; 4,025 with 48 members only | 4,222; 4,130 |
| b8e1e1e, VM B | 417; 446 | 1,160 | 2,082 | 2,427 |
| b8e1e1e, VM A | 535 | 1,835 | 3,309 | 3,541 |
| 024b560, another set of VMs | 515; 270 | 1,973; 1,296 | 3,282; 2,420 | 3,221; 3,679 |

The second row looked like a regression of 43%. Moving the leader back to VM A recovered most of it. The remaining
10 to 16% at the plateau is unexplained: these are single runs, not alternated. All but one run had 128 nodes mounted,
whose idle traffic is about 1,250 requests/s. The open-loop and failure runs used d6d789f.

Read leases cut the requests for each file from 6 to 4.5 and the median read from 23 to 14 ms on 3 nodes, but did not
move the plateau. The builds were not alternated on the same VMs, and two runs of one build differ by up to a factor of
1.9, so a change of 25% either way would not show. In the failure run, latency fell to about a quarter once a third VM led.

Without `--keep`, the first peer did not return from a 48-node run within the minute that the next run waits,
probably because it removes the remaining files alone.

## The limit, attacked again

"The leader's packet rate" was half of the answer. If it were all, more workers would fill the batches and raise the rate. They
only raised the p99, from 0.4 s to 2 to 9 s, while the median stayed near 0.2 s: the workers were queued on one directory. It gets 16% of
the files, and the kernel holds its lock for a lookup and two commits, about 57 ms at that load. That allows about 100 files/s on a mount.

Single runs on 48 nodes, commit 8d0df75, 16 workers unless stated. A setup was restarted between rows, so its leader changed. The
time that the host took from the leader's VM explains more of the spread than most changes do:

| Change | Files/s (stolen cores) | With `--skew 0` and 128 or 256 workers |
|---|---|---|
| None: one disk server on tmpfs | 3,143 (0.4); 64 workers: 4,434 (0.2) | |
| Files of 2 KiB, 64 workers | 3,391 (0.3) | |
| 8 disk servers, which cut a disk write from 23 to 4 ms | 2,181 (1.3), 1,668 (2.4); 64 workers: 2,431 (1.0); 256: 4,034 (1.9) | 8,585 (2.2); with `--task-share 1` instead: 11,699 (1.1) |
| Those, and 3 replicas | 64 workers: 2,556 (2.0) | 9,710 (1.7) |
| Those disks, and idle-priority busy loops that keep the replicas' CPUs awake | 2,923 (0.8) | 11,130 (0.8) |
| Those disks, and 4 relays that merge connections and send every 0.3 ms | 4,771 (0.0); 64 workers: 3,143 (1.0) | 15,574 (0.1) |
| The relays, 3 replicas, and their logs on tmpfs | 3,935 (1.1) | 14,205 (1.4) |

The MTU and the size of a VM were already at their maximum. Reads served by followers were not tried. With 128 nodes and 8 relays on
167408a, the default skew reached 5,637 files/s.

One more run of that series counted 160 million wrong answers: it overran its time, and the script unmounted the volume under it.
Two runs of the final series started 6 to 10 s late and were killed by the script's timeout.

## Hundreds of mounts on 8 cores

With 500 mounts some reads took 30 s, the whole run, which looked like a livelock in the node. The generator's threads that made no progress
were waiting in `mmap` and `mprotect` instead. Each node has a scheduler autogroup, so the generator has the weight of one node in 500.
Without autogroups the slowest read fell to 8 to 10 s, and the rate from 420 to 100 files/s.

The first such run on 167408a never ended. Starved nodes lost their leases, the janitor was too slow to record their fences, and so
every other node repeated them: 32,623 fences for 1,704 rejoins in 8 minutes, with 88,000 failed connections and 30 Raft terms. It looked
like a regression. Alternating runs on that VM lost leases in one of three clusters on both ed3faee and 167408a, and on a faster VM in none of
three on both 9a3ae9d and 167408a. Not tried: a standby delay that grows with a node's rank, so that only a few nodes repeat a fence.

## Waiting behind a dead node

With deletes 5 s after the close, the stall began about 4 s after the kill and ended 7 to 8 s after it. That fits
unlinks of files on which the dead node held a shared lock. Creates and opens on other nodes stalled as well, for up
to 4.6 s, although they need no such lock. The likely cause is the kernel's directory lock, which the blocked unlink
holds. A directed test confirmed it, and for the mount's rename mutex too. Since 7fc709a a removal waits outside those
locks, and the slowest write after a node's death fell from 4.6 s to 0.7 s.

## Wrong answers in the soak

`bench` reported wrong answers, but only in rounds that killed a node. `up` unmounts the dead mount before
it mounts again, and for that moment paths resolve in the empty mount point. To test that, a regular file with the
benchmark directory's name was put beneath each mount point, which turns exactly those answers into ENOTDIR. Four kills
gave 183 wrong answers without the file and 0 with it. The soak and the 256 mounts ran on 6b50fcf.
