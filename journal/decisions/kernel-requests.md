Status: adopted in part. Walks of a quiet tree on an idle machine are not faster than in 0.5.0; the last section has what is left.

# Fewer and cheaper kernel requests

## Problem

A published file takes 29 requests: 15 GETATTR and 4 LOOKUP among them. Nine GETATTR are the permission checks of three paths with three directories each.
Unsafe timeouts for directories gained 20% in a prototype. The figures below are from 4 cores of a 32-core VM with a load average of 50 to 500, with the cluster on tmpfs,
so only counts and large ratios are reliable. The tree has 5,000 files of 3,000 bytes in 60 directories, and is read on another mount than its writer's.

| Requests for each file or call | GETATTR | LOOKUP | Others |
|---|---|---|---|
| `du`, `find -mtime` | 2.1 | 1.0 | |
| `ls -lR` | 13.3 | 4.1 | 2 GETXATTR |
| `tar -c` | 6.1 | 2.0 | OPEN, 1.25 READ, FLUSH, RELEASE |
| `stat` at depth 9 | 10 | 1.5 | |

0.5.0 has the same counts. A request takes 8 to 12 µs with [polling and the relay](../reply-relay.md), of which the handler has about 2, and 30 to 70 µs without.

## No safe timeout for attributes

These verdicts are reasoned. The kernel's behavior was not read again or tested for them.

| Option | Verdict |
|---|---|
| A timeout that ends within the validity | It is relative, and starts when the requesting thread next runs. After a pause of the machine, `fstat`, `access` and `chdir` would use it without a request |
| The watchdog withdraws it | Freshness would depend on its speed, which extends W2 to every path |
| Grant it, and enable it once its start is known | The reply that sets the timeout also makes the attributes valid |
| Invalidate only the access time, so that `stat` asks and a permission check does not | It takes a READDIR after the grant, and a `stat` in between gets old times. A walk would still pass through a moved directory |
| Broadcast each `chmod` too | A broadcast does not reach a node that has lost its lease. Its GETATTR is what blocks the use of a cached name |
| No `default_permissions` | `FUSE_POSIX_ACL` implies it, and each component would need a LOOKUP instead |
| `FOPEN_NOFLUSH` for readers | FLUSH releases the process's `fcntl` locks, and reports a marked file |
| READDIRPLUS | Names and attributes without timeouts are requested again |

## Gains

**Lookup counts.** The list of inodes that the kernel may have grew with each lookup, and each compaction wrote a notification for every older one. The node now applies FORGET to
a count, for 20 to 40 bytes an inode instead of 8 to 16. The list was also lost at a reload. Milliseconds, as the median and range of five alternating runs:

| | 0.5.0 | Before | After |
|---|---|---|---|
| `tar -c` | 977 (886-1,038) | 1,818 (997-2,005) | 1,157 (1,030-1,667) |
| `ls -lR` | 1,388 (1,183-1,801) | 1,899 (1,781-2,109) | 1,531 (1,319-2,132) |

A run of `bench publish` with 2,400 files for each node is too short for a compaction, and showed no gain.

**Ancestors in a `stat`.** `/proc/TID/syscall` does not show which component a GETATTR is for, so each changing directory in the path cost a store read. `fuse_permission` in
the kernel stack of the blocked caller does. A `stat` at depth 9 below three changing directories, in three alternating runs:

| | 0.5.0 | Before | After |
|---|---|---|---|
| Store reads for 5,000 calls | 15,106 | 15,114 | 128 |
| ms for each call, if a store read takes 2.5 ms | 8.6, 8.9, 8.9 | 9.2, 8.5, 9.2 | 0.8, 0.9, 1.1 |
| ms for 5,000 calls, with the store on the same machine and the stack always read | 1,777-3,084 | 1,834-2,416 | 2,223-3,498 |

The stack and the two reads of `status` around it take about 100 µs, more than the read of an idle local store. So the stack is read only if a store read takes over 200 µs.
That read had also restored the times under the node's own lease, which eight permission checks without a change now do in the background.

**Idle CPUs.** Polling ended whenever the machine had more runnable threads than the node has CPUs, also if those threads ran on other CPUs. The node then checks the idle time of its own.
This gains nothing on an idle machine, or where all CPUs are busy. With the node and the program on 4 otherwise idle cores of the loaded machine, in ms for three alternating runs:

| | 0.5.0 | With all three changes |
|---|---|---|
| `du` | 1,532; 1,161; 1,395 | 430; 580; 252 |
| `ls -lR` | 7,829; 7,318; 7,364 | 1,989; 2,031; 1,464 |
| `tar -c` | 5,359; 5,657; 4,891 | 1,200; 1,093; 1,175 |
| 5,000 `stat` calls at depth 9 | 5,045; 4,683; 3,837 | 904; 907; 741 |
| 20,000 random reads of 4 KiB | 2,039; 1,685; 1,716 | 749; 393; 407 |

For the times in the other tables, except those with a delayed store, the nodes saw an idle `/proc/loadavg`, so that every version polled.
Then five alternating runs gave these medians for 0.5.0 and the final version: `du` 437 and 439, `ls -lR` 1,179 and 1,306, `tar -c` 912 and 984, `stat` 710 and 806, random reads 483 and 323. All ranges overlap.

## Without a gain

| Option | Result |
|---|---|
| With one processor, the worker that has replied reads the device for up to 60 µs, without the event loop | 5,000 `stat` calls took 1,688 ms against 937, because the relay noticed the caller's moves late. Limited to 20 µs after a reply: 997 against 835 |
| That, and the relay yields only after 4,096 loads | 975 |
| Omit the `/proc` reads of GETATTR, OPEN and CREATE | Not built. All reads of `/proc/TID/syscall` are 2.9% of a node's profile in `bench publish` |
| A LOOKUP with waiters reads without the client's queue | Not kept. The runs on the loaded machine were inconclusive, and the model below bounds its gain |

The caller changes its CPU 700 to 1,100 times a second under the relay, and the slow requests cost about 10% of a walk.

## The directory's lock on a slow network

On 48 machines a node created 213 files/s, an UNLINK took 25 ms and a RENAME 22.5. With 16% of the files in one directory, those commits and the lookups that miss their prefetch fill the kernel's lock of that directory.
The 2.1 slow GETATTR requests for each file match the create's commit and the prefetch, which are outside that lock by design.
In virtual time, with reads of 8 ms and removals of 20, lookups under the lock added 2.0, 0.5 and 0.2 ms for each file with 6, 16 and 48 threads. So the commit is what counts.

| Option | Verdict |
|---|---|
| Reply to UNLINK first, and stop the caller with `ptrace` until the commit (the commit "Prototype an unlink that commits outside the directory lock") | The stop through the watchdog took 8 to 23 ms on the loaded machine: 574 files/s against 948 in one run. It is also unsafe: inotify reports a removal that can still fail, and a killed caller's unlink can take effect after its exit |
| Commit in the permission check, before the lock | The kernel's own checks, such as those of security modules and mount points, come later |
| Fail the UNLINK with `ESTALE`, and commit in the retry's permission check of the parent | 1.5 times the rate in a prototype, but [a failed call can have an effect](unlinks-of-one-directory.md) |

## What is left

- A caller that does not own a directory with group permissions should cost a GETXATTR for each check too, because each GETATTR drops the cached ACL. That was not measured.
- A walk has 3 to 20 requests for each file, so only a [client library that passes whole paths](exec.md) can make it several times faster.
