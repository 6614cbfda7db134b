Status: current, and extended by [directory-after-a-remote-move](decisions/directory-after-a-remote-move.md) and [pages-of-a-paused-or-dead-node](decisions/pages-of-a-paused-or-dead-node.md).

# What the kernel may cache

## Problem

With zero timeouts everywhere, a path of depth 5 costs 7 more requests for each call, so directories
have to be cached. But a timeout counts from the reply. A node that is stopped between its check of the
lease and its write to /dev/fuse grants a timeout after it has been fenced, and the kernel then
resolves a renamed directory without asking.

## Options for the pause

| Option | Verdict |
|---|---|
| Serve no path for one timeout after a fence | Leaves `stat` of the directory itself, which sends no request |
| A SIGKILL timer around the reply | Safe, but kills the mount. With 256 busy directories the window is open about 1% of the time (estimated), and a paused node is meant to rejoin |
| The same timer in a helper process that writes such replies | Safe, and the mount survives. It needs a process for each mount, an acknowledgement protocol and one more wake-up |
| An io_uring timeout linked to the write | The write runs on a worker thread that can be stopped too |
| Permission checks in the node, so that attributes need no timeout | Needs supplementary groups from /proc, and loses the request that the deferred create waits in |
| **A thread-directed timer whose handler zeroes the timeouts** | Chosen |

The kernel delivers the signal before the thread runs another user instruction, so the write sends
either timeouts that end within the validity, or zeros. Timeouts stay below 1 s so that both fit in one
8-byte word. Go's handlers only wake a goroutine, so this one is five instructions of assembly for each
architecture. It costs four system calls for each granting reply. The arm64 version passes its tests under
`qemu-aarch64` 7.2, and has not run on hardware.

What no user-space method can bound is the time between the write and the woken caller reading the
jiffies. The code assumes 500 ms, and cuts that short as soon as the caller's thread sends its next
request, which in a path walk is at once.

## Options for a recall

| Option | Verdict |
|---|---|
| FUSE_NOTIFY_INVAL_ENTRY | Lost if it overtakes a revalidation. It also blocks uninterruptibly behind the parent's lock, so a node killed at that moment never exits |
| FUSE_NOTIFY_INC_EPOCH | Race-free, but it invalidates every dentry of the mount, which detaches mounts below it (read in `fuse_dentry_revalidate`, not run) |
| **Wait for the name to expire; invalidate the attributes** | Chosen. The attribute version makes that notification race-free |

So renaming a directory that another node is using takes up to 1 s. To keep that off short-lived
directories, the timeout equals the age of the lock, from 20 ms up.

## Regular files

They use direct I/O. `sendfile` and page faults use cached pages without revalidating, so no timeout
protects them from a pause. That is also why rereads cannot use the page cache. Something else would have to drop the pages:

| Option | Verdict |
|---|---|
| A kill timer, an abort of the connection or the kernel's request timeout | None of them drops pages |
| A guard process that holds the FUSE descriptor, and invalidates when the node's validity ends | Failed in an experiment; see below |
| An invalidation that a kernel timer starts | It would run the same kernel function as the guard |

In the experiment a node was stopped with a page at 12 MiB cached, and a program asked for the page at 0. That page stays locked
until the node answers. A second process then wrote FUSE_NOTIFY_INVAL_INODE to the node's descriptor. After 7 s another node had
overwritten and closed the file, the invalidation still waited for the locked page, and `sendfile` returned the old byte.
A guard could skip locked pages with a thread for each. But the takeover cannot wait for a guard on a machine that may be dead,
so freshness would rest on the guard's speed, which invariant 8 excludes.

The kernel's own copy of the attributes is the subject of [kernel-attributes.md](kernel-attributes.md).

## Directories that the kernel takes for removed

A rename over a directory, or an rmdir, marks the kernel's inode as dead. If another node has moved that directory away
since the lookup, the call removes nothing or something else, and processes inside the moved directory get ENOENT for every
create. Round 51 of an hour's fault run found it. Files already had the remedy, ESTALE when the name leads to another inode
than the kernel's; directories take their expected inode from the table of node ids, because their lookup may be cached.

## Second node ids and a node's own changes

The first version assumed that the kernel keeps its cache right for changes made through the same mount. That
stopped being true when moved directories got second node ids: a rename or `chmod` through one id left the name and
attributes cached under the other for up to a second. The long fault run saw it twice in 21 rounds, and a descriptor
on a directory that another node has moved reproduces it every time. Waiting after the commit would still let this node
resolve the old name after others had seen the new one, so the name is kept out of the cache from before the commit.

## Between a node's own commit and its reply

That still left the caller's own dentry, which the kernel moves only when the caller runs after the reply. The fourth hour-long
fault run killed a node in that window, and its kernel resolved the old name 0.2 s after other nodes had seen the new one. A delayed
reply from the store is enough. Writing the test showed five more cases: rmdir, a replaced directory, an exchange, `chmod`, and a
second rename, because a dentry keeps its timeout under its new name.

| Option | Verdict |
|---|---|
| Wait for the name to expire before the commit | Safe, but the call's own lookup gets a timeout, so every rmdir would take 45 ms to 1 s |
| FUSE_NOTIFY_INVAL_ENTRY | Needs the parent's lock, which the caller holds |
| Fail with ESTALE, so that the retry looks the name up again and gets no timeout | Spends the kernel's one retry on the common case. A real race would then reach the caller |
| Give a name a timeout only after many lookups | Keeps `rm -r` fast, but "fill a directory, then rename it" would wait 1 s |
| **Withdraw the parent's attributes, and hold the GETATTR that each walk then sends** | Chosen |

The hard part is to know when the kernel has moved the dentry, because no request follows. The barrier ends at the caller's next request,
its exit, its next blocking system call, or the expiry of the name. I had thought that enough. But a caller outside the node's
PID namespace shows none of these, and its `rm -r` of 20 directories took 16.7 s instead of 0.04. So after 2 ms the node also sends
FUSE_NOTIFY_INVAL_ENTRY, which returns once the caller has dropped the lock. The watchdog covers a kill meanwhile.

`rm -r` of 1,041 empty directories took 1.9 to 2.5 s instead of 1.7 to 1.8, in three alternating runs on a busy machine.

## `..` after another node's move

A review of that fix found that `cat ../name` read the old parent's file after another node had moved the working directory. The
kernel follows its dentry, and sends no request for `..`. It does check the directory's permissions first, and that GETATTR shows
the node that the dentry has the wrong parent.

| Option | Verdict |
|---|---|
| Fail the GETATTR with ESTALE | It would break every relative path, not only `..` |
| A notification that moves a dentry | There is none |
| **The node looks up the new path through its own mount, and answers with the old node id** | Chosen. `d_splice_alias` moves the dentry, which also repairs getcwd |

- If a process has already entered the new path, a second node id has that name. The old one then gets a substitute name.
- `d_splice_alias` only tries its locks. Beside a loop of renames between both parents it failed for a whole second in six
  runs of six. Retries now put walk barriers on both parents, for a growing time.
- My first version read the store from the isolated thread, which has its own descriptor table. Replies went to the wrong
  requests, and the client's check for a revision that goes backwards stopped the node.
- The first long run failed a `stat` of `..` with ESTALE, because an unrelated rename held the mount's rename mutex for 29 s behind
  stopped nodes. An attempt that one change outlasts no longer counts.

## Two more cases of a node's own change

The same runs found two stale answers that 0.2.0 also gives.

- `getxattr` of a directory's ACL refilled the kernel's cache while the change waited for recalls. It now waits for the change.
  Waiting for the directory's name to expire would have cost `setfacl -R` 45 ms or more for each directory.
- During a truncation the kernel replaces the size in every GETATTR reply with its own. Exempting that in the checker was proposed,
  but it is a stale size. The reply now waits until the truncating thread has returned, at the price that `stat` can wait behind a
  dead node. A reply that is already written when the truncation starts is out of the node's reach.
- That wait ends after 500 ms if the thread cannot be watched, and I first counted those from the end of the handler. A pause before the
  truncation's reply used them up, and the two replies then raced. `TestFstatIsFreshAfterPauseBeforeTruncateReply` got the old size that way.
  The time now counts from the write of the reply, also for callers outside the PID namespace.

## Timeouts only for the node's own walks

The assumed 500 ms were wrong. A caller at nice 19 beside ten busy processes ran later than that, started its timeout after the
recall had ended, and other processes then resolved a replaced directory's old name: 6 of 484 reads.

| Option | Verdict |
|---|---|
| Wait for evidence that the caller has run | A starved program would stall the recall until its node is evicted, and a paused node waits for nothing |
| Unhash the dentry at a recall | Needs the parent's lock, which the starved caller can hold, and detaches mounts |
| Names only for the node's own lookups, attributes for everybody | A running node can withdraw attributes. But if it stops while a caller is starved, `fstat` is stale for one timeout after the takeover |
| **No timeout in any reply to a program** | Chosen. It removes the tracking of threads, and the special case for kernels before 6.14 |

A program's request for a cacheable directory queues a walk for a thread of the node.

- **Only the last component gets a timeout.** A recall waits for the end of the walk, and after an earlier component the walk could
  still block on a directory lock that a starved program holds.
- **The thread never enters the Go scheduler.** It reads paths from a pipe inside one long "system call". As a goroutine it would keep
  the only processor of a node until the runtime's monitor took it away, while waiting for a reply that needs that processor.
- **Replies to programs undo a refresh.** A later LOOKUP reply zeroes the name's timeout, and an earlier GETATTR reply makes the kernel
  discard the walker's. After two failures in a row, the walks of programs therefore wait at the directory for 1 to 8 ms.
- **The price** is the attribute timeout of files under a children lock: a `stat` in a tree walk is a LOOKUP and a GETATTR again.

The wait of a `stat` for a truncation had the same 500 ms. It now ends on evidence: the thread's next request or call, a `setxattr` by
the node that gets the inode's lock, or a `stat` by the node that reports the current size. The last is needed because the waiting caller can hold that lock itself.

## Longer timeouts for names

With 256 directories of uneven use, most are needed less often than a timeout of 0.95 s repays, so a file cost 1.7 lookups of directories. And each rename or rmdir
on another node waited for that timeout.

A name's timeout need not end within the node's validity. The kernel checks the parent's permissions before each use of a name, so the timeout of the parent's attributes
bounds it, provided that a directory's GETATTR waits for a valid incarnation. It did not when it read the store; `TestCachedNameIsUnusablePastTheValidity` fails without that wait.

The two objections to FUSE_NOTIFY_INVAL_ENTRY above no longer hold. Only the node's own walks get timeouts, so it knows when a reply has been applied, and the watchdog covers a kill.
The notification still needs the parent's lock, whose holder can be waiting for the recall. The timeout ends such a cycle, so it stays finite.

| Timeout | Requests each second for names, on a node with 200 files/s, counting a walk as 3 (calculated) |
|---|---|
| 0.95 s | 410 |
| **4 s** | 180 |
| 8 s | 110 |

Renaming five directories that another node was polling took 583 to 951 ms each before, and 10 to 19 ms now.

A notification that finds no dentry proves nothing, because an unhashed dentry keeps its timeout and returns with the next lookup. The node then waits for the expiry, or until the kernel forgets the directory.
