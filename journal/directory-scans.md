Status: current.

# Locking ahead of a directory scan

## Problem

A cold `ls -l` of 130,000 files must take seconds. The test for it was killed after five minutes, creation
included, with 73,570 files listed. The node's metrics for 5,000 files showed why: `ls` makes three path-based
calls per file (statx and two getxattr), which are six FUSE requests and six store reads, one after another.
That stays below the eight reads after which a node locks a file. Those reads were 7.2 s of the 10.1 s.

## First version: a lock for each file

| Option | Result |
|---|---|
| READDIRPLUS | Not built. Files have zero timeouts, so the kernel asks again anyway |
| Lock at the first lookup | Not built. Each file would still wait for one commit, and every published file would pay two key writes |
| Lock in batches ahead of lookups that follow a listing in name order | Chosen |

The batch grows with the run, up to 512 names. Only a directory that was just listed qualifies, so a reader of
single files pays nothing but one table lookup. A change to the directory by the same node ends the run, so
`rm -r` takes no locks.

Three alternating runs, after a restart each, with one replica and a load average of 23 to 37 on 32 cores. Another
process was dropping the machine's page cache meanwhile, so only the ratio is meaningful:

| Seconds | Before | After |
|---|---|---|
| `ls -l` of 5,000 files | 13.2, 9.7, 10.4 | 3.5, 2.9, 2.7 |
| `tar -c` of Go's `src/net` | 1.46, 1.36, 1.67 | 1.14, 1.10, 0.91 |

What remains is the six FUSE requests per file. Removing them needs kernel timeouts on files, which would make
each recall wait for a timeout. The cost of the change is that another node which changes a file within 2 s of
a scan waits for a recall.

## Second version: one lock for the directory's children

With a lock for each file, `du` of a million files took 254 s, and on a tree with 13 files in a directory no
batch ever paid for its commit. A profile showed nothing but round trips: on an 8-core VM a FUSE request takes
0.11 ms, a store read 0.3 ms and a commit 1.2 ms. So the number of each per file is the whole cost.

| Option | Requests and key writes for a `stat` | Verdict |
|---|---|---|
| A lock for each file, in batches | 2 and 2 | Replaced. 15,000 files/s would be 30,000 key writes/s for one `du`, and a later `rm -r` on another node recalls each file |
| A listing lock that also covers absent names | 2 and 0 | Not built. Every create would have to check and recall it |
| **A lock on the existing children, with attribute timeouts** | 1 and 0 | Chosen |
| The same with READDIRPLUS and name timeouts | 0 and 0 | Not built; see below |

The lock has no cache of its own. Any record that was current at a revision since the grant is still current,
so an ordinary lookup, a listing and a read ahead all fill it through the same function. The one trap is a
late reply: it can bring back a version that this node has replaced and then evicted. The table therefore
remembers the highest revision that it has evicted, and a test fails without that.

Milliseconds on 2,081 files in 155 directories, 8 cores. The first two columns are one run each, back to back. The
host's speed drifts by 1.5x within minutes, as `tar`, which neither change affects, shows.

| | Lock for each file | Children lock | With polling too, three later runs |
|---|---|---|---|
| `tar -x` | 13,680 | 9,932 | 10,976 to 13,831 |
| `find` | 762 | 428 | 383 to 503 |
| `du -s` | 1,505 | 663 | 545 to 824 |
| `ls -lR` | 2,434 | 1,713 | 1,435 to 1,958 |
| `git status` | 812 | 394 | 386 to 488 |
| `du` of `bench metadata`, files/s | 3,103 | 6,091 | |

**Attribute timeouts.** The first version's claim, that each recall would have to wait for them, was too strong.
The kernel discards the attributes of every request that precedes an invalidation, provided that it has the
inode, and the invalidation fails if it has not. So a recall repeats it until it succeeds. Linux 6.13 closed
the last gap, an eviction between the invalidation and the reply; on kernels before 6.14, the first with a higher
protocol version, a recall waits up to 0.5 s instead. A stop just before such a reply gives a stale size if the reply deadline
is switched off, and none with it.

**Why names get no timeout.** `rename` would take its source from the kernel's cache. If another node then makes
the same rename, the target's lookup finds the same inode, and the kernel reports success without a request.
The defense in `lastLookups` needs to see both lookups. A recall could wait until no such call can be running,
which is the timeout plus two scheduling allowances, about 2 s for every writer after every `du`. A second node id for
listed files avoids that, but each change of id detaches bind mounts of the file. The estimated gain is 5 to 10x for
`du` in large directories. `ls -l` would keep a GETXATTR for each file.

**What is left.** `chmod -R` and `rm -rf` take 1.8 to 3 ms a file, of which one durable commit is the largest
part. One process has one call in flight, and P3 does not allow an answer before the commit.

## Listers beside writers

With `bench publish --listers 8` the slowest write took 1.5 to 2.2 s. The first guess, the 500 ms for withdrawing attribute
timeouts, was not needed to explain it. A node that listed a busy directory and deleted its own files in order took that for
`rm -r`, and locked the children. Every unlink and rename of the other nodes then passed through that lock's queue one at a time.
They change different inodes and only keep the lock from being granted, so they now all have their turns at once.

`--warmup 4s --retention 2s --duration 10s --workers 16 --directories 8` on 16 mounts and 8 cores. With the default 256
directories that machine does not show the effect. Ranges of three runs; the first two rows alternated, and so did the last three.

| | Slowest write, ms | Slowest delete, ms | Time in lock queues, s |
|---|---|---|---|
| Before | 496-831 | 897-1,360 | 64-68 |
| Concurrent turns | 397-442 | 244-330 | 33-38 |
| The same, second series | 338-385 | 230-253 | 34-38 |
| A later build, which also leaves a busy directory unlocked | 301-414 | 222-264 | 14-15 |
| That build without listers | 305-401 | 219-241 | 14-15 |

The slowest listing takes 1.2 to 1.6 s in every row with listers. It was not profiled; each of its requests needs the kernel's
directory lock, for which 16 writers queue.

On 48 mounts and 32 cores, with the default directories and `--duration 4s`, three alternating runs gave a slowest write of
2,064 to 3,375 ms for f8a01a8 and 258 to 305 ms for a5a1b72, which has both changes. Without listers it was 248 to 311 ms.
