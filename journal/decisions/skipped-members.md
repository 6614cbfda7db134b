Status: built.

# A silent member that only caches or follows is skipped

## Problem

Each wait for a [silent member](silent-members.md) ended in its fence, which kills its lock holders and marks its outputs. For a shared lock, a subscription or a broadcast, the fence
adds nothing to the end of the member's validity: its kernel keeps the old size, owner and path either way. [Taking things back after the fence](reclaim-after-a-fence.md) had failed.

## Rule

A waiter writes `S` into the member's alive key, on the condition that its silence is confirmed. It then continues without the acknowledgement, or deletes the shared lock on the condition that the `S` is still there.
The member's heartbeat replaces the `S`, runs the resync, and only then extends the validity. Exclusive locks, queue positions, advisory locks, entries of unfinished writers, pins and the read horizon are never skipped.

| Question | Rejected, on paper | Chosen |
|---|---|---|
| Where is the record? | In the silence key, which any peer of 0.6 deletes. In a key of its own, which a fencer of 0.6 leaves behind | The alive key, which each heartbeat and each check of a blocker already reads. An empty value means a member that cannot resync |
| When? | At the confirmation, after 3.3 s | After 5 s, like the fence, because the watchdog needs that time to raise sizes and drop pages |
| What has the member missed? | A key for each change: 3,500 directory renames a second would leave 400,000 in one grace | Recalls and the notifications of subscribers keep their keys, which its locks and open files bound. Broadcasts and the notifications of former lease holders write none, and all inodes are updated |
| Can the kernel be updated before the validity returns? | No. A dentry moves, and a size is refreshed, through requests to the mount, which wait for the validity | Locks, cached names and ACLs go first. Paths, owners and sizes follow in the background, as after a rejoin |
| A reload? | | The old process forbids skips first, because a retired incarnation cannot resync, and its successor would miss the broadcasts |

## What relied on the fence

A lost lock used to end the incarnation, which failed each wait for the validity and each commit. These places now check the lock itself. They were found by reading, and no test isolates one of them.

| Place | Without the change |
|---|---|
| `LockInode` waits without the inode's mutex | The resync would deadlock with it |
| A `CacheLease` is checked again after the wait for the validity | A lookup could return a removed name |
| An exclusive lock requires the key of the shared lock that it replaces | The cached chunks of an older version would stay |
| A read under a shared lock is repeated if a resync has overlapped it | It could mix the old size with new extents |
| The deletion of a shared lock rewrites its recall | A downgrade in flight would restore the key |

## Where the fence's effect stays

The member ends its own incarnation if a missed file is mapped, or has a writable handle that is subscribed (L520).

- The kernel computes the position of an append from its own size, before the request. A `write` that was queued during the pause would succeed with the position of the old size, where the fence gives `EIO`. The watchdog raises no such size either.
- A drop of pages waits for the running fills, and those for the validity. `DropLostPages` avoids that wait only because the end of the session fails every other drop and fill of the old set of pages. This case was not attempted.

A tester found that the first version also ended it for the notification of a rename, which changes no size; the resync now compares the record. The pages of `sendfile` still count as a mapping.

A resync that gets no inode's mutex within 3 s ends the incarnation too: the holder can be waiting for the validity.

## Tests

The simulation's ordinary seeds rarely skip a shared lock: with a resync that kept its locks, 600 of them passed. So `TestSkipSeeds` has a node that mostly reads, and is silent for 6 to 9 s
again and again. It found that defect in 5 of its first 61 seeds. While those silences had no end, 899 of 900 seeds passed. In the other, a plain read of the store was still being repeated after 120 s,
although its node committed between the silences. A trace of that seed showed that an injected fault had dropped the request or the reply of each of its 14 attempts, whose timeouts had grown to 10 s.
The check for hangs assumes that faults end, so a round now has silences for its first minute only.

The first tests in `vfs` cut off only the follower's requests. Its watch still reported the recall, so it had begun the release before the skip, and the resync had nothing to do.

## Cost

A dead machine that is only skipped stays a member until its grace ends, so freed space is reused later. While it is skipped, each broadcast makes one more read. A reload has one more commit, before its stall.
