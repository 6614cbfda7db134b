# Thresholds and special cases of the mechanisms

These complete [Architecture](../../docs/architecture.md), as of commit e4d441f.

| Package in `internal/` | Job |
|---|---|
| `node`, `eventloop` | Assemble a node, and [poll its descriptors](../../docs/architecture.md#request-path) |
| `fusefs` | Answer the kernel. Its packages do the device I/O (`transport`), node ids (`nodeid`), directory caching (`dcache`), `ESTALE` retries (`retry`) and the inspection of callers (`procinfo`) |
| `vfs` | File operations. Its packages have the write buffer (`writeback`), data cache (`chunkcache`), mapped pages (`pageset`) and reclamation of orphans (`reclaim`) |
| `lock`, `alloc`, `quota`, `membership` | Coordinate nodes through the store |
| `meta`, `kv` | The [keys and records](../../docs/format.md), and the store's client |
| `chunkio`, `disk`, `fence` | Read, write and fence the shared disk |
| `store` | The [bundled store](../../docs/store.md), which knows nothing about files |
| `admin`, `fsck`, `snapshot`, `localcluster`, `bench`, `top` | The other commands |

## Requests and commits

The kernel also holds that lock during a LOOKUP. Where calls of several threads overlap in a directory, the node takes the name from the caller's path
during the permission check, and reads it with a lease. The LOOKUP is answered within that lease, so a wrong name costs only a read. In a long
queue, names are read in batches shortly before their turn. An `unlink` or `rename` then holds the lock only for its commit.

One event loop polls the FUSE device, the store's connections and disk completions in one system call. Each request runs on a reused
goroutine. A node starts with one Go processor, so that goroutine runs on the loop's thread, and wakes no other. The node uses all
processors once it has been 80% busy for 20 ms, and during system calls that can block. It returns to one after 100 ms below one core.

While one thread makes request after request, the loop polls for 250 µs for the next instead of sleeping, unless the machine
has no idle CPU.

[Up to four lanes](../commit-lanes.md) serve ordinary commits, and the rest of six those that hold the kernel's lock of a busy directory.
The slower the bundled store answers, the fewer requests a node keeps in flight: from 8 ms on, one read and one ordinary commit.

## Locks

A children lock is recalled by any change to an inode that it covers, but not by a create, so absent
names and listings are always read afresh. Under it a node reads up to 512 entries ahead of a scan.
Listings of three nested directories within a second start a *walk*, in which each listing locks and reads up to 256
directories below it.

Advisory locks are one key for each node and file. With its fourth grant on a file within a second, a node takes a
*delegation*: it keeps its locks in memory until that second ends, or until another node recalls it for a request that
may conflict. Nodes with only shared locks hold delegations together. The recall of a mapped file waits up to 100 ms
while the node holds a recent exclusive advisory lock on it.

The kernel reports a file's last close only after `close` has returned. So a non-blocking request that finds a conflict recalls the
holder, which first completes the closes that its kernel has queued, and fails only if the lock is still there. Concurrent requests share that
recall. A process's `fcntl` lock needs none, because it ends before `close` returns.

When several nodes append to one file, it enters *shared append mode*. Each node writes its records
to its own area and commits an append key; the commit revisions give the order. One node, the *compaction owner*, compacts the
appends into ordinary chunks in the background, and ends the mode 2 s after the last append. A node buffers such appends only under an
appender key, which it renews every 500 ms, so a rename or link of the file waits up to 1 s for them.

| Case | Behavior |
|---|---|
| Three or more equal advisory requests on a node | It takes the delegation with the first grant, and defers its recall for up to 5 ms, in which it grants the others from memory |
| A signal interrupts a wait for an advisory lock | The request keeps its position for 50 ms, for the restart of its call. One that nothing blocks continues for up to 3 s |
| An earlier advisory request is blocked by a held lock | Later ones pass it, so the queue adds no deadlock |

The kernel locks a directory during a change of its entries or attributes. If a call by path waits 50 ms for another
node, it gets `ESTALE`, on which the kernel unlocks and walks the path again. The node blocks the first
request of that walk until it is at the head of the inode's queue, and keeps that position for 20 ms for its next change.
A removal also gets `ESTALE` if its name has been rebound since the lookup. In the retry, the inode under that name has a
private node id, so the kernel never marks an inode that is still in use as removed.

## Directory times

A change of entries does not recall the directory's own lock, which therefore covers its permissions but not its mtime and ctime.

Every change is conditional on the absence of time leases, so only the first one waits for a recall, which withdraws the
attributes by notification. A lease also expires 2 s after its holder last read that it has no recall, so that change
waits 2.3 s for a dead holder, and not for its fence. A directory is quiet after 1 s without a change. That period doubles,
up to 16 s, each time a node finds that it has changed again.

## Writing and space

A file is an array of 64 KiB chunks, each with its own blocks and CRC32C. A write that covers part of
a chunk rewrites the chunk elsewhere. The first 64 chunks are in the inode, and each further 4 MiB has
one key, an *extent block*. Full chunks go to the disk in the background. The buffer is published by `fsync`, `close`,
`O_SYNC`, a rename or link, a recall, an advisory unlock, after 5 s, or after 64 MiB; new data in contiguous
space goes up to 256 MiB. A write of 32 KiB or more is answered before it is copied into the buffer, and
later calls on the file wait for the copy. From 512 KiB, whole chunks are not copied but stay in the request's memory. A
publication of up to 8 chunks leaves them in the cache.

The disk is divided into areas of up to 128 MiB. A node claims as many as it fills in 50 ms, and allocates
in them without the store. It gives them up after 2 s without a write, and on a volume that is 85% full after 2 s
in any case. On a sparse disk file, a node with small writes fills holes with zeros, 1 to 2 MiB ahead of its allocations.

The transaction that publishes a chunk also logs the blocks that it uses and frees. The
coordinator merges these logs into one bitmap for each area. Blocks that were never published are in no
log, so a crash leaks nothing. Allocations of up to 1 MiB and unlinks of closed files of up to 4 MiB need no key: they are
[entries in the lane's sequence key](../../internal/meta/doc.go), and move to shared log records within a second. Frees that change
thousands of bitmaps are merged only every 5 s.

## Membership

The three oldest nodes look for dead members after each heartbeat, and all others together about five times a second. If a
fence is not recorded within 3 s, one more node starts its own: the one that first raises the member's takeover count. That
delay doubles with every second takeover, up to 24 s. A node whose takeover fails leaves that member to others for a minute.

A node moves to a new lease after each election in the store, because an etcd leader that resumes from
a stop revokes the leases that it knew.

## Kernel caches

The kernel caches the attributes of a directory under a children lock for 20 ms, and a recall withdraws them.

The kernel applies a node's own change only after the reply, but other nodes see it from the commit. So the node first
withdraws the attributes involved. For a cached name it withdraws the parent's, and delays the permission check of each
path walk until the kernel has updated the name. After another node has moved a directory, the node looks up the new path
through its own mount, on which the kernel corrects `..`.

The kernel also keeps its own copy of each file's size, mode and link count, and ignores a reply that overlaps a write
or another reply. Where a call depends on that copy, the node reads the caller's system call and descriptors from
`/proc`, and updates the copy with a `stat` of its own. The same source gives the flags and length of an append, which
the kernel sends in pieces of up to 1 MiB. The node keeps the exclusive lock from the first piece to the last. If it does not know the length,
the next request under the kernel's lock of the file shows the end, and the node causes one with a `setxattr` of its own. A refresh waits
in the same way until the kernel has applied the reply to a change of attributes.

On some kernels a splice fills the page cache; the node drops those pages after 20 ms. For io_uring and `io_submit` the kernel
sends some requests that no caller has asked for, such as a truncation after a failed write. The node refuses those,
and probes at mount whether this kernel repeats short reads.

## Subscriptions

| The file is opened under | The key is written |
|---|---|
| A read lease, and has no writer | If it is still open after four lease durations, or is notified |
| A shared or exclusive lock | In the commit that releases the lock |
| A children lock | Before the release, or within 0.5 s |
| Nothing, as usually on etcd | During the `open` |

A commit that changes a size, mode, owner or ACL is first tried on the condition that the file has no other subscriber. If it has one,
`close`, `fsync` or the change of attributes writes a notification key for each, and waits until they have deleted those or are fenced.
The next change of that file writes the keys for the same subscribers in its own commit.
A subscriber raises its kernel's size with FUSE_NOTIFY_STORE, and applies other changes with a `stat` of its own.

A node can stall before it has written the key. So the store's response to that commit [names the nodes](../../internal/store/doc.go) that have an unreleased read lease on the file,
or all nodes after a change of leader. They are notified too, and awaited until they have lost their lease. The commits under a new file's first lock do not ask.

## Mapped pages

A recall first lets the faulting threads run, until 1 ms after the latest fill and 5 ms after the latest non-blocking grant or
release of an advisory lock, but at most 50 ms after the first fill. Then the node answers no
more fills, and has the kernel write back and drop the ranges that it has filled. A waiting fill keeps its pages locked, which
blocks an invalidation, so the node leaves those pages out and replaces any invalidation that they overlap. The time of a recall
therefore depends on the number of cached and dirty pages, and not on how busy the mapping is.
