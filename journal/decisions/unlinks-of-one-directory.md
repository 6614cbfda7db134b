Status: adopted in part. Unlinks queue before the kernel's lock. Their commits stay serial, because no concurrent design is exact.

# The unlinks of one directory

## Problem

The kernel holds a directory's lock during the commit of an unlink or rename, and `bench publish` puts 16% of its files in one directory.

The figures are from two or three mounts on tmpfs with 48 workers each, files of 3 KiB, and four cores of a loaded machine. A TCP proxy made a commit take 10.6 ms and a read 5.
A temporary build logged every request, and could force a send interval of 6 ms. The shares of that directory's lock, in one run each with three mounts:

| | Saturated, 383 files/s for each node | Paced, 370 | Paced, 313 offered |
|---|---|---|---|
| The commits of UNLINK | 72% | 62% | 59% |
| The commits of RENAME | 6% | 8% | 6% |
| Scheduling between requests, and between holders | 14% | 13% | 11% |
| Lookups that miss their prefetch | 3% | 4% | 4% |
| Handlers | 1% | 1% | 1% |
| Idle | 4% | 12% | 18% |

I had expected waits that could simply be moved. But an UNLINK took under 0.4 ms more than its commit, and no request waited for a pending create.
So a node publishes at most 1 / (0.163 × (1.1 × commit + 2 ms)) files/s: 470 with commits of 10 ms, and 208 with 25.
On 48 machines [that was not the limit](../where-the-time-goes.md), but 9.4 of a node's 48 threads waited for the lock.

## Concurrent commits

Only one UNLINK for each kernel inode can be in flight. So a commit outside the lock either follows the reply, or precedes the last request, or uses another inode.
The first [was rejected earlier](waits-of-a-small-file.md#an-unlink-that-commits-outside-the-directorys-lock). The commit "Prototype two ways to commit the unlinks of one directory together" has the others.
Two paced mounts, saturated, one run each:

| | Files/s | Writer p99, ms | CPU ticks of a node |
|---|---|---|---|
| The existing path | 650 | 326 | 925 |
| UNLINK gets `ESTALE`, and the retry's permission check of the parent commits | 994 | 95 | 1,279 |
| Each unlink's lookup of its parent gets a private node id | 906 | 116 | 1,737 |
| The existing path with `--skew 0`, as a bound | 1,058 | 89 | 1,087 |

### The retry

After that permission check, `do_unlinkat` in `fs/namei.c` can still fail, or go elsewhere:

| Change during the commit | Result | Can the node prevent it? |
|---|---|---|
| A read-only remount | `EROFS` from `mnt_want_write`, without a request | Only by committing while the caller's kernel stack shows it waiting for the lock, and so during another unlink's commit |
| A security module's policy | `EACCES`, without a further request | No |
| The parent's mode or ACL | `EACCES` from `may_delete` | It would have to delay other nodes' recalls, and refuse the design while the directory is open: `fchmod` takes the same lock, and has no retry |
| A local `rmdir` of the parent | `ENOENT` | Only with the retry of that call, which may be spent |
| A local create of the same name | inotify reports the create before the removal | The same |
| A symbolic link outside the mount, or a mount | The check was not that of the last component. The node can refuse a second removal in its own mount, but not make the call succeed | No |
| A signal or kill | None, because the kernel waits for a request that the node has read | |

Eight threads removed 320 files, while another toggled a read-only bind mount or the parent's mode. With the prototype, 8 of 19 calls that got `EROFS` had removed their file, and so had 8 of 221 that got `EACCES`.
The existing path removed none in 184 failed calls. Setting the result with `ptrace` would cover every row, but lose the `IN_DELETE` of such a call, and trace every contended unlink.

Committing the unlinks of the lock's waiters with the holder's has the same faults, except the first. Without a first pass, the kernel has not checked them at all.

### A private parent

Each unlink passes all the kernel's checks and commits before its reply, so the data is exact. But the new node id makes the kernel invalidate the directory's dentry. That detaches the mounts below it, fails `getcwd` in it
until the next lookup, and sends the events to an inode without the watches. The node cannot know that a directory has no such user: a mount on a descriptor makes no request for it. Relative paths would gain nothing.

## Built: unlinks wait before the lock

The lock is granted in order of arrival, so a create or a lookup, which needs it for 0.5 ms, waited for the commits of all earlier unlinks. While one commits, the later ones now wait in the permission check
that [prefetches their names](../lookup-prefetch.md), and go on one at a time. That only delays a request. Renames are not delayed, because they publish files.
An unlink can fail without a request, so all are released after four commit latencies without progress.

Two mounts, three alternating runs:

| Load | | Files/s | Writer p99, ms | Reader p99 | Unlink p99 |
|---|---|---|---|---|---|
| Paced, 660 offered | Before | | 154; 166; 153 | 91; 96; 80 | 136; 156; 130 |
| | After | | 106; 94; 100 | 38; 32; 41 | 112; 102; 99 |
| Paced, saturated | Before | 672; 690; 710 | 297; 281; 295 | 224; 200; 188 | 276; 257; 260 |
| | After | 703; 677; 661 | 107; 168; 130 | 40; 73; 43 | 410; 397; 416 |
| No delay, one directory, 16 workers | Before | 860; 908; 778 | 34; 35; 33 | 21; 24; 23 | 23; 26; 25 |
| | After | 886; 797; 971 | 26; 24; 23 | 14; 14; 13 | 39; 37; 39 |

The rate is unchanged. At saturation the unlinks bear the whole queue.
