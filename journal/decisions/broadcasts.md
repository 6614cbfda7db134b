Status: adopted. It closes W12 and W17, except for the cases in the last section.

# Owners, ACLs and directory renames are broadcast

## Problem

The kernel uses two things without a request, and tells no server that it still needs them.

- **The owner and ACLs (W17).** An `O_PATH` open sends only a LOOKUP. After another node's `chown`, the new owner's `chmod` through it got `EPERM`, and `getxattr` returned the old ACL.
  The former owner could also succeed wrongly, which the row did not say: with `touch`, `link`, a `chgrp` to the old group, and a setgid bit for a group of which it is no member.
- **A directory's dentry (W12).** After another node's rename, `getcwd` had the old path, a lookup of the old name detached the mounts below, and watches missed changes.

## Options

Only the last was built for this decision. [Notifying the openers](../uncovered-calls.md#owners-and-acls) was the previous design, and is removed.

| Option | Verdict |
|---|---|
| Make the node the only judge | `fuse_do_setattr` skips its check only without `default_permissions`, which `FUSE_POSIX_ACL` turns on. `set_posix_acl` always checks |
| Invalidate the inode | `setattr_prepare` reads `i_uid` whether or not it is valid |
| Pin the inode if the caller of a LOOKUP has `O_PATH` | It inspects the caller of every lookup, and misses `open_tree`, file handles, `/proc/self/fd`, watches and mounts |
| A key for each inode that a kernel has | A commit for each lookup of the main job |
| **Notify every member** | Chosen, and since [narrowed](#fewer-recipients). Lookups, opens, and renames of files pay nothing, and an open no longer needs a lease or pin for its owner |

The change's commit has a key that the sender deletes after the last acknowledgement. The coordinator adopts the key of a revoked sender.
A recipient whose kernel lacks the inode acknowledges without a read. A node that has lost its lease updates every inode in its kernel when it has joined again.
The first version found those in `/proc`, and missed a descriptor in the queue of a socket. So the node counts the lookups of each node id, as the kernel does, and passes the counts on at a reload.
It drops their ACLs before it serves again, and then updates the owners in the background, first those of the files in `/proc`.
The node also repeats each of the kernel's owner checks on the current record, so a former owner never succeeds.

That missed the opposite error. `setattr_prepare` drops the setgid bit of a caller outside the kernel's old group, and the request looks like a `chmod` without it. After a pause with a `chgrp` of 900 files, an independent check lost the bit on 603.
The node now reads the mode argument of each `chmod`, and refuses the call if the bit was dropped although the current group permits it. For an ACL, the request's `FUSE_SETXATTR_ACL_KILL_SGID` shows the same.
A refusal until the inode's update would miss a call whose check precedes that update and whose request follows it. Restoring the bit would override a security module that has denied `CAP_FSETID`; such a caller now gets `EPERM` too.

To move a dentry, the recipient looks the new name up and answers with the old node id. That needs the kernel's lock of the new parent, which a rename on that node can hold
while it waits for this one. So after 50 ms the renaming node replies, and stops its caller with `ptrace` until the acknowledgements have arrived.

The first version left a lookup that overtakes the broadcast as a race. But beside a shell loop that polled the name, an independent check lost 5 to 23 of 30 mounts and up to 30 of 30 watches.
`fuse_dentry_revalidate` passes `EINTR` on without `d_invalidate`. So a LOOKUP whose reply would invalidate a moved directory's dentry, or give it a second inode, gets that, and `ptrace` restarts its call after the move.
So does each LOOKUP in the old parent whose thread has checked that parent's permissions before the move ended: it can be a revalidation, which would invalidate the dentry under its new name.
The second version restarted only the first lookup of the old name by each thread, within a minute. But in 6.12 a queued request points to the dentry's own name, which `__d_move` overwrites (read in the source, not reproduced).

The node's own lookups obey the same rule. The second version walked the whole new path at once, and so invalidated other moved directories on it: after `mv r t; mkdir r; mv t r/previous` and the swap of a parent
with its child during a fence, it lost a mount or a path in 3 of 3 runs. Now each component is vacated and moved in turn, from the root down.

### Paths above `PATH_MAX`

The third version passed the new path to one `statx`, and gave up after 2,048 ancestors. An independent check moved a directory below 17 names of 250 bytes: `getcwd` kept the old path, and a lookup of the old name detached a mount.
Now `mountPath` opens one component at a time with `O_PATH`, and the walks to the root detect a cycle instead. A test has 2,098 levels.

| Option | Verdict |
|---|---|
| Refuse such a rename | ext4 permits it, and the rename of an ancestor also lengthens paths |
| Open the new parent by file handle | Not built. It needs `CAP_DAC_READ_SEARCH`, and skips the lookups that move stale ancestors |
| One timeout of 50 ms for the whole path, as before | A depth limit too: `unlink("../name")` failed at 2,098 levels in one run |
| **A descriptor and a timeout for each component** | Chosen. Each is closed before the lookup returns, so it makes the mount busy only during the walk |

The refresh of a directory's permissions on a node without file handles had the same limit, and took `ENAMETOOLONG` for success. It uses `mountPath` too; that was read in the code, and has no test of its own.
The walker of the dentry cache still skips a long path, which only leaves it uncached.

### Exchanges and overlapping renames

The lookup of a new name would invalidate another moved directory that still has it. The third version gave that occupant a substitute name, `.leasefs-moved-ID`, and an independent check saw it in 11 of 1,202 `getcwd` results beside exchanges.

- **An exchange** is repeated with `renameat2` on a private clone of the mount. Its two lookups confirm the old node ids after checking the store under `lock_rename`, and its RENAME succeeds without a commit, so `vfs_rename` calls `d_exchange`.
  That RENAME never gets `EINTR` or `ENOENT`, after which `fuse_rename_common` invalidates both dentries. Watches get the exchange's events. A reload waits for the call, because the successor would commit it.
- **A mount point** gives `EBUSY` only in the caller's namespace (`is_local_mountpoint`), so the thread repeats the call in a private one without the volume's mounts.
- **The option `ro`** made the superblock read-only, for which `mnt_want_write` refuses any rename. It is now a mount attribute, which the clone clears. The node answers `EROFS` to a writable bind mount, so it can still spare lock holders.
- **A cross-directory exchange locks both directories**, whose holder can be waiting for the move in a GETATTR. After 50 ms that call gets `ESTALE`, and the kernel repeats it without the lock. This has no test of its own.
- **In a chain** (`mv b c; mv a b`), the occupant first moves to its own stored name. In `mv a b/x; mv b a`, its new parent is opened by its old name, which that lookup confirms, and moves afterwards. A file handle also worked, but needs `CAP_DAC_READ_SEARCH`.
- **A rotation of three names** needs a second rename of one directory, so that now commits only after the first one's broadcast. The earliest missed rename in any cycle then took an occupied name, so it is an exchange, and the cycle has two members.
  The check is one scan of the recall keys, between the read of the record and the commit. After 10 ms the caller gets `EBUSY` and is restarted. One that cannot be gets `ESTALE`, and its retry waits in its first GETATTR. If a further rename has overtaken it, it gets `EBUSY` after 2 s (E54).
  Waiting under the locks in the retry too blocked the broadcast, and took up to 22 s.

| Option for rotations | Verdict |
|---|---|
| Exchange in any order | Not built. `getcwd` would return another directory's path, which is worse than one that does not exist |
| Replay the intermediate names | Not built. The bundled store reads no old revision, and a dentry that has already jumped to its present name can occupy an intermediate one |
| One directory rename at a time in the cluster | Not built. It limits all nodes together to one rename for each broadcast |
| **One at a time for each directory** | Chosen. Medians of 200 renames on 3 nodes of a loaded machine: 2.75, 3.51 and 2.60 ms before, and 3.06, 3.58 and 2.51 ms after. The scan grows with the number of recalls in flight |

With that rule alone, three nodes that exchanged 3 or 4 names still showed the substitute in 2 of 7 runs of 10 s. A node replies to its own rename after the other nodes' acknowledgements, and those can rename the directory again meanwhile.
It then saw a false cycle, or acknowledged the reversal of a rename that its kernel had yet to apply. It now waits for that reply first. Six further runs, with about 2.5 million `getcwd` calls, had no substitute and no stall.
That window is too short for a test: the mutant passes `TestPathsFollowExchangesFromAllNodes` 5 of 5 times. In those runs, 3 of about 5,600 sequences with `../NAME` got `ESTALE` (E54).

Renames of different directories on one path still overlap. Until both have returned, `getcwd` can combine the new name of one with the old name of the other.

### Renames that cannot be stopped

A traced or io_uring caller waits for its broadcast under the kernel's locks, so two of them on different nodes can wait for each other. Such a rename used to return after 2 s, which was wrongly recorded as unavoidable.
The deadlock needs two commits, and the second can be refused. So the broadcast key of such a rename has a value, and it commits only while no other key has that. Each rewrites the topology key, which makes the check atomic.
The loser gets `ESTALE`, and its retry waits without locks. The winner waits for all acknowledgements. If `ptrace` fails for another reason, or a node is stuck, a healthy node gives `EIO` after 20 s, and then moves its own dentry.

Three nodes each moved a directory of their own between two parents under `strace`, while all kernels had all three dentries. One run of 10 s each, on a loaded machine:

| Version | Pauses of up to 20 ms | Pauses of up to 300 ms |
|---|---|---|
| Return after 2 s | 15 renames, 13 with an old path on another node | 47 renames, 5 with an old path |
| Exclusion | 17 renames, 5 with `EBUSY` | 93 renames, 2 with `EBUSY` |
| **Exclusion, and a reservation before the retry** | 254 renames, no error or old path | 163 renames, no error or old path |

The waiting retries woke together, and one that was overtaken had no second retry. So each first writes a hint into the topology key, which others respect for 250 ms.
If no other kernel had the dentry, the three nodes made 1,410 renames, against 1,809 without the exclusion. Callers that can be stopped pay two reads in `/proc`.

## Cost

Medians of 200 calls on 8 nodes with one replica, in three alternating runs on four cores of a loaded machine. The cost grows with the number of members.

| Call, in ms | Before | After |
|---|---|---|
| `chown` | 0.75, 0.88, 0.84 | 3.18, 3.17, 2.97 |
| Rename of a directory | 1.07, 1.20, 1.12 | 3.33, 3.28, 3.25 |

Such a call also waits for any dead member, until its lease of 5 s has expired. A `chown` or ACL that changes nothing is not broadcast.

## Fewer recipients

On 48 machines, `mkdir tmp; write; mv tmp done` reached 387 a second against 4,236 for a file, and fenced any paused node (L304). So the store's leader now records, for each inode created in its term,
which members have read or written one of its entries (package `readers`). The change's commit gets that list in its reply. If it has only the sender, the call returns at once.

| Option | Verdict |
|---|---|
| Drop a dentry a second after its lookup, and subscribe if no FORGET follows | Unsafe for a directory in use: `INVAL_ENTRY` breaks `getcwd` and detaches mounts. With `EXPIRE_ONLY` no FORGET follows, and `PRUNE` needs protocol 7.45 |
| The leader's report of former lease holders | It forgets a lease at its holder's horizon, and never sees a lookup under a children lock |
| A flag in a new directory or file, which its rename or close clears. Another node's lookup first commits a note | Not built. It also works on etcd, but changes the format. A `chgrp` after the close would need the flag to stay, and then each lookup of the main job commits |
| A hash table of holder groups, in generations | Not built. A false positive fences a paused node by chance, and a minute of the main job fills a fifth of 4 million slots |
| **An exact slot for each new inode** | Chosen. A creator's numbers are consecutive, so 256 slots share a page. 64 MiB hold 4 million inodes, or 4.6 minutes at 15,000 a second |

### Why it is exact

| A kernel gets the inode through | Why its node is a recipient |
|---|---|
| Its creation | The creator is in every report |
| A lookup, a prefetch, a read-ahead, any hard link | The node has read an entry. Every read counts by default, also that of a 0.6 node, which names its member too |
| A lookup that a lock or lease answers | The node knows a name only from such a read, or from its own write of the entry. So writes count too: a background task edits inodes by number |
| A listing | It gives no inode, because there is no READDIRPLUS. Only a listing whose records are not remembered is untracked |
| A file handle, `..`, `/proc` | Without `FUSE_EXPORT_SUPPORT`, these reach only inodes that the kernel has. The path to a moved directory is looked up by name |
| A read that overlaps the change | The report follows the apply. A read that records its member after a report that it may precede is executed again |
| A rejoin or reload | If a reader has no lease any more, each later incarnation is a recipient. The members are listed again after each delivery, because a predecessor can leave without an acknowledgement |
| Another leader | A report needs the creation in the same term. A repeated commit, whose comparisons fail, introduces nothing |
| A former leader's read, which has stalled after its confirmation | It can see the next term's inodes, so it is discarded if the term has changed. A 0.6 replica does not do that, so nothing is tracked until all have a later version |

Everything else has no report, and reaches all members as before: etcd, a lost reply, an adopted key, an evicted page, a fourth reader, and a client without a member, such as `fsck`.
The sender's own key is still part of the commit, because the report arrives after it. A silent recipient is [skipped](skipped-members.md), whichever list it is in.

A tester showed that the rule for a rejoin or reload is wide: after a rolling reload, an earlier directory reaches every node that reloaded later. The id of each mount's first incarnation in its member record would narrow that; it is not built.

The first draft repeated a read only if it had itself added its member. That misses a slow read whose member a later one has added. It also counted only reads, and took the term's own leader for the only server of reads.

The history test makes targeted broadcasts (12 of 36 in one run of 25 s), but its checker passes without their delivery, because each of its reads looks the path up.
The simulation's `watchBroadcasts` and `TestKernelsFollowNewDirectoriesOfRandomNodes` check the delivery.

### The rest of the idiom

Store requests of one caller for each directory, with one other node:

| Version | Transactions | Reads |
|---|---|---|
| Before | 6.1 | 4.3 |
| Recipients from the leader | 5.0 | 2.1 |
| A first rename does not scan for an earlier broadcast | 5.0 | 1.1 |
| The key of a broadcast without a recipient is deleted by the next commit | 4.05 | 1.1 to 1.2 |

A move to another parent made three more serial reads under the kernel's rename lock, and conflicted with every other such move in the cluster. Its first attempt now requires the remembered ancestors instead, and needs none.
The remaining read is the tree's check for unfinished outputs. Another node can open a file in the tree without any change of the directory, so no lease replaces it. The two reads in `/proc` are 3% of the node's CPU time, and stay.

A full broadcast had a limit of its own: each acknowledgement held one of the 16 slots for notifications until its commit returned. At the 22 ms of that run, this allows about 700 a second in the whole cluster.
The commit now follows the release of the slot. In simulated time, 512 concurrent broadcasts to a node 10 ms away take 48 ms instead of 489.

### Rates

On 48 machines, beside 5,000 files a second, one run made 3,583 directories a second, and the main job's writer p99 was 151 ms. It had been 387 and 4,719 ms.

With 48 mounts on 32 quiet cores and 96 processes, in three alternating runs of 4 s each. Steal time was 17, 1.3 and 0.5 s for 0.5.0, and 6.5, 0.6 and 0.4 s for this version.

| Publications a second | 0.5.0, which notifies nobody | This version |
|---|---|---|
| Rename a file | 5,830; 8,105; 8,813 | 7,288; 7,852; 8,016 |
| Rename a directory | 4,907; 5,888; 6,473 | 5,128; 5,506; 5,753 |
| Write, then `chgrp` | 7,327; 9,589; 10,528 | 7,530; 8,344; 8,700 |
| Move a directory to another parent | 3,562; 4,376; 4,710 | 4,707; 5,445; 5,440 |
| Another node reads the result | 3,550; 4,828; 5,160 | 3,729; 4,318; 3,957 |
| Another node has looked the first name up | 4,770; 5,417; 6,052 | 1,687; 1,972; 1,932 |
| Five have, so all 48 are notified | 2,917; 3,553; 3,830 | 581; 652; 666 |

So the medians are 6% and 13% below 0.5.0's, and 3% for a file. Beyond that version's work, each change still has the sender's own key: a put, a watch event and a deletion.
A key outside the watched prefix would save the event, but a node of 0.6 would neither adopt it nor order its renames by it.

Not built: one cumulative acknowledgement for each node, which a single stalled move would block, and a longer life for the slots of directories.

## What no server can close

The functions are those of Linux 6.12.124. `fuse_dentry_revalidate` was also read in a later tree, and the list of notifications up to protocol 7.45. Linux 7.3 was only tested.

| Mechanism | Why it does not reach `getcwd` or an owner check |
|---|---|
| A reply, or an open flag | `getcwd` reads dentries under RCU. `chmod_common`, `chown_common` and `set_posix_acl` refuse by `inode_owner_or_capable` before any request. `do_dentry_open` calls no file system for `O_PATH` |
| `INVAL_INODE` | It drops the ACLs, but leaves the owner. The watchdog of a paused node uses it, so a read of an ACL then waits |
| `INVAL_ENTRY`, `DELETE`, `INC_EPOCH`, `PRUNE` | They expire or drop a dentry, which breaks `getcwd` and detaches mounts. None moves one |
| `STORE`, `RETRIEVE`, `POLL`, `RESEND` | They affect neither |
| A lookup or `stat` through `/proc` | It needs the new name or owner, which a paused or cut-off node cannot know |
| Signals, `ptrace` | No event announces these calls. A server would have to stop every process of the machine, and cannot while it is paused |

| Case | Effect | Proof |
|---|---|---|
| A node has lost its lease, until shortly after it has joined again | `getcwd` has the old path. A new owner, or a member of the new group who sets or keeps the setgid bit, gets `EPERM`, without an effect (E49) | The change must not wait for that node forever, and the table above |
| A traced or io_uring caller's lookup on another node overlaps the rename, or precedes that update | W12 | The next section |

A node moves no dentry once its mount point no longer leads to its mount, which the manual requires.

### Where a substitute name remains

In Linux 6.12.124, a dentry changes its name only in `__d_move`. A FUSE mount reaches that through `d_splice_alias`, which needs a name without a hashed dentry, and through `vfs_rename`; `fs/fuse` calls neither `d_move` nor `d_exchange`.
No notification, open flag, file in `/proc`, signal or `ptrace` request moves one, and freeing a name by `d_invalidate` fails `getcwd` and detaches mounts. So a cycle ends by an exchange, or through a further name.

| Case | Proof | Duration |
|---|---|---|
| The node has lost its lease, and missed a rotation, or a directory's move into the successor of its name | Renames must not wait for it, so the history is unbounded and not kept. `d_exchange` swaps only two dentries, and any other first step gives one a path that it may never have had | Until the occupant's own update |
| The kernel refuses the node's `renameat2` | `mnt_want_write` after an administrator's `remount,ro`; `security_path_rename` or `security_inode_rename`; `may_delete` for an owner that the node's user namespace lacks; `EBUSY` for a mount point if the node is in a chroot whose root is no mount. All precede the request | Until the occupant's own broadcast |
| The directory, or the parent in an exchange, has a second node id | A name has one hashed dentry, and either inode can be a working directory. The other one needs another name, or `..` would stay wrong. A second id arises if a dentry could not move, as when the mount point no longer leads to the mount | For the directory, as long as both exist |

`EEXIST` used to lead to the substitute also when a later rename had merely changed the name. It now does only if a second node id has that name.

### Lookups that cannot be restarted

A thread has one tracer, and an io_uring worker never returns to user mode, so `EINTR` would reach the program. The old name was tested with traced callers only.

**The new name** is closed. Its LOOKUP gets `ESTALE`, which invalidates nothing, since the dentry is not yet there. `filename_lookup`, `filename_parentat`, `do_filp_open`, `do_rmdir` and `do_renameat2`
then release their locks and repeat the walk once, and its first GETATTR waits until the dentry has moved. The last lookup of `filename_create` is not repeated, so `mkdir` gets `ESTALE` in place of `EEXIST` (E54).
While a lookup of the node has offered the dentry, the LOOKUP waits for the outcome, because it can then be a revalidation.

| Earlier version | Result |
|---|---|
| The right reply at once | A traced `until [ -d parent/new ]` got a second inode in 3 of 3 runs |
| While the LOOKUP waits, move the dentry to a substitute name in the new parent, where the reply renames it without a lock (28dbfbd2) | `getcwd` returned that name, and a caller that held the parent's lock got a second inode. That was wrongly recorded as unavoidable. An attempt that had timed out could also revalidate the substitute name, get `ENOENT`, and detach the mounts: once on Linux 6.12, and in 2 of 150 rounds with random delays of up to 90 ms |

With the same delays, `ESTALE` lost no mount or path in 600 rounds.

**The old name** ends in `d_invalidate`, which unhashes the dentry and detaches the mounts below. The node hashes it again after the thread's next request, and delays its acknowledgement for that.
The kernel sends nothing between the two steps that would hold `getcwd` back, and a detached mount is gone.

| Mechanism | Why it fails |
|---|---|
| Another reply | In `fuse_dentry_revalidate`, every other node id and every error but `EINTR` and `ENOMEM` returns 0, for which `lookup_fast`, `lookup_dcache`, `__lookup_slow` and `lookup_open` call `d_invalidate`. Those two errors reach the program |
| Confirm the old name | Another node may have seen the new one before this call began, so it breaks P3. No request follows for `O_PATH`, `AT_STATX_DONT_SYNC` or the `EEXIST` of `mkdir`, so a later `ESTALE` cannot undo it |
| Move the dentry before the reply | The caller has a reference to it, and invalidates it under any name |
| Unhash it first, so that `d_invalidate` returns early | `fuse_reverse_inval_entry` itself calls `d_invalidate`. Otherwise only its removal or replacement unhashes a directory, and marks it dead |
| Move it in every kernel before the commit | `getcwd` would report the path of a rename that can still fail |
| Commit, but confirm the old name until every kernel has moved it | Two kernels cannot move at one instant. `getcwd` on the first reveals the rename without a request, and the second still has the dentry under the old name. A fenced node takes no part at all |
| Signals, `ptrace`, `/proc` | `fuse_dev_do_write` rejects the restart codes, `ptrace_attach` refuses a second tracer, and no file in `/proc` writes registers |
