Status: in use since 0.6.0. It closes W19, except for two waits before Linux 6.16.

# The modification time of a store to a mapping

## Problem

A program stored to a mapping, wrote an index file, and closed the data. The data got the time of its writeback, so the index looked outdated.
POSIX permits that, but on ext4 the data was 16 ms older than its index in a control run with 20 ms between the steps. There `page_mkwrite` sets the time.
Without the writeback cache, FUSE marks its inodes `S_NOCMTIME`, and a store sends no request.

## Options

Only the last was built at first.

| Option | Verdict |
|---|---|
| The time of the page's fill | A page can be loaded long before the store. The data would then look older than an outdated index, which is the harmful direction |
| Write all pages back before a change of another file | Each line of a log would rewrite the dirty chunks, and it can wait for a truncation |
| Compare at the index's `close` | A store between its last write and the `close` would get the wrong order |
| **Count the dirty pages with `cachestat(2)` before each change** | Chosen. It waits for nothing and writes nothing |

## The budget, and W19

Each count opened the file through the mount. A process with a dirty mapped page took 4.6, 4.7 and 5.1 ms to create and write a small file, and 2.6, 2.6 and 3.2 ms without one.
So the counts were limited to 5% of the time, and under sustained writes a store got the time of a later count. A page under writeback was missed too, and a count gave up after 1 s.

| Option | Verdict |
|---|---|
| Stamp an unchecked store with a lower bound of its time | Not built. The first store after an index would look older than that index, which is the harmful direction. In the control run on ext4 it is newer |
| Give all changes between two counts one time, as ext4 does within a tick | Not built. A count takes 3.4 ms for each cached GiB, so the tick would be far longer than ext4's, for all files of the node |
| Count before every change | Exact, but each `write` on the node would take those 3.4 ms for each GiB |
| Write back before every change | Exact, and free for clean pages. But it waits for the disk, for space and for truncations, so the `unlink` that frees space could deadlock |
| **Count before every change, except that a large file under sustained changes is written back. If that outlasts a count, count** | Chosen. The timeout only selects between two exact methods |

The invariant is that a change gets its time only after every earlier store on its node has one. The count is of all pages that were ever dirtied: those whose writeback is answered, those under writeback and the dirty ones.
Replies to writebacks wait during a count. One thread keeps the descriptors open, on clones of the mount, and the time is noted without the inode's mutex, which removes the timeout.

A node without writable pages still tests one flag. These are means of 2,000 one-byte writes to another file, in three alternating runs on four cores of a loaded machine.

| Mapping, in µs for each write | With the budget | Now |
|---|---|---|
| None | 64, 95, 84 | 87, 87, 89 |
| One page, with a store before each write | 89, 125, 105 | 168, 170, 183 |
| 1 GiB, clean | 131, 139, 132 | 244, 276, 267 |
| 1 GiB, with a store before each write | 115, 116, 109 | 408, 376, 416 |

`TestModificationTimeOfAStoreUnderSustainedWrites` asserts both directions for a small and a large mapping. It also passes on ext4.

## Before Linux 6.16

`fuse_writepages_send` ends a page's writeback once a copy is in the file's private queue, so `cachestat` no longer sees it. The first version sent a marker request before the count, and left the rest. On Linux 6.12 an independent check
then found the data newer in 2 of 113 rounds beside its `fsync`. Now a direct read follows the count. It waits for the private queue, also for one that `fsync` or `close` has suspended. If any writeback of the file
ran or arrived around the count, the node writes the file back and waits for it.

That read takes the inode's lock while the queue has pages, and the holder can be a `chmod`, `link` or `unlink` that waits for the check. The second version waited 1 s for each of those, and
`TestMixedPageCacheLoad` no longer finished on 6.12. Now the node first waits for the requests that it can see, which needs no lock, and abandons the read once a possible holder waits, or after 100 ms.
That test takes 2.9 s of guest time, as before both versions.

A writeback that waits for the disk or the store is waited for without a limit. That was reasoned, and only its loop has a test: a blocked disk write reached the old timeout in 3 of 3 rounds, but gave no wrong order.

Two waits still end without the stores, which then get the time of their arrival. POSIX permits that, and it never makes an outdated index look current.
`fuse_page_mkwrite` sends no request, no notification or open flag reports a store, and neither `/proc` nor `ptrace` shows the queue, so a server can only wait for it. Each of these waits can be for the change itself:

- No writeback has finished for 1.5 s on working storage. It then waits for space, for a truncation or for another node. The `unlink` that frees the space, or the acknowledgement that the other node needs, can be behind a directory lock that the change's caller holds.
- The queue is suspended, and its inode's lock is not free. `fuse_sync_writes` resumes it without a request. So a thread that is preempted there looks like a holder that waits inside the kernel, as
  `lock_two_nondirectories` or a fault on a write's buffer does, for a lock of the change's caller. An UNLINK or RENAME does not name the inode that it has locked.
