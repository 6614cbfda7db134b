Status: in use since 0.6.0. Parts of L2 and W8 remain, for the reasons below.

# Pages that the kernel uses without a request

The kernel functions are those of Linux 6.12.124.

## A read into a mapping (L2)

A direct read pins its buffer. If that is a mapping of a leasefs file, an invalidation removes the pinned pages, and the data is lost.
A node repairs that for its own reads, by [storing the data again](../bugs/b2-read-into-mapping.md). It now does so for a mapping of any mount on the machine.

| How a node learns of another mount's writable pages | Verdict |
|---|---|
| List the caller's mappings in each read | On paper. Before Linux 6.11 that parses `/proc/TID/maps` |
| A shared count of mounts | A crash would leave it raised |
| **A shared count of fills, and a file lock for each such mount** | Chosen. A read costs two loads while no mount has one |

**No FUSE server can close the rest**, a direct read from another file system.

1. `pin_user_pages_fast` and the transfer send the server no request, if the page is present.
2. `invalidate_complete_folio2` removes a page whatever its reference count, and nothing reports that count.
3. `fuse_do_setattr` invalidates the whole file when its size changes, and `fuse_file_mmap` does so for each new mapping of a direct I/O file, without a request.
4. Promise 2 needs an invalidation before another node writes, because no other notification ends stores to a present page.

`TestDirectReadFromAnotherFileSystemIntoAMapping` shows the third.

## Zeros from a splice (W8)

Linux 6.12.124 bypasses the page cache for the splice of a direct I/O file, and has none of these. The tested 7.3 does not.

| Case | Now |
|---|---|
| A local `fallocate`, truncation or append waits for the last page while the kernel's size is too large, and the fill is for a splice | The node refuses the fill, and restarts the call in place of `EINTR`. It checks each such fill, also if the file is mapped |
| The same for a fault, after the reply to an append | The fill waits until the append is seen to invalidate its range, which precedes the rise of the size. A fault beyond the end of the file gets `SIGBUS` |
| The same for a fault, beside a `fallocate` or truncation | The fill is answered, and a concurrent splice can return zeros. The other node's truncation has not returned yet, because it waits for this kernel's size |

**The last case is the same on ext4.** There the truncation zeroes the page between the splice's read of the size and its copy. An earlier control with a memfd as the destination had found none in 236,033 calls, which was wrongly taken to hold for files.
In these, on Linux 7.3, one thread truncated a file of 2,000 bytes to 1,000 and wrote the rest again, while another copied it with `sendfile` to a second file on ext4.

| Control, 3 s each | Calls that copied zeros |
|---|---|
| Two threads | 26,671 of 1,340,538; 14,570 of 1,450,214; 46,361 of 1,541,836 |
| A third thread writes elsewhere in the destination | 11,135 of 270,365; 6,810 of 415,230; 13,659 of 159,279 |

`TestSendfileReturnsZerosOnlyBesideARunningTruncation` asserts that limit: only a splice that overlaps the truncation returns zeros, and only for removed bytes. Beside constant loads and `fallocate`, 32 to 78 of about 500 splices did.
Restarting each `fallocate` that finds too large a kernel size was not built. It needs `ptrace`, and would leave the case of a local truncation.

**No FUSE server can close the last race.** `filemap_splice_read` takes a reference to a cached page in `filemap_get_pages`, and then reads the size. If an append drops that page and raises the size
in between, the splice returns the old page's padding. The thread does not sleep there, so it must be preempted. `TestMixedPageCacheLoad` would record the race, and never has.

| Mechanism | Why it fails |
|---|---|
| A reply | A splice of a cached page sends no request. Refusing the splice's own fills breaks `sendfile`, and a mapping loads the page anyway |
| `NOTIFY_STORE` into the old page | `fuse_direct_io` removes it before the request of a local append, and `invalidate_complete_folio2` ignores the splice's reference. Nothing reaches a removed page, or reports its references. For another node's append, `fuse_notify_store` raises the size before it copies, which exposes the padding too |
| Open flags | Before the fix that 6.12.124 has, `fuse_splice_read` ignores `FOPEN_DIRECT_IO`. `do_splice_read` bypasses the cache only for `O_DIRECT`, which no reply can set |
| Wait for running splices, through `/proc` | A runnable thread shows no call, and its descriptor can be closed already. Each append would wait for every runnable thread of the machine, and a node in a container cannot list them |
| A signal or `ptrace` | The same threads would have to be stopped. A traced one and a worker of io_uring cannot be |

ext4 has such zeros too if the appends use `O_DIRECT`, as all of a node's do. With 16 threads that spliced the last page for 5 s, 1,502, 1,890 and 2,206 of 8.5 to 12.2 million splices had them, and none of 8.9 million beside buffered appends.
That control does not isolate this race, and programs without `O_DIRECT` are not affected there, so the row stays.

## A `stat` beside a truncation (W6)

Linux 7.3 returns its own size from a `stat` whose thread runs after a truncation has started. The node deferred the update of that size to the truncation's
read of `security.capability`, whose error the kernel ignores. Each `stat` that follows another node's resize now makes the update itself, or fails.
After a lazy unmount the node reaches the file through the caller's working directory, descriptors or mount table. Without any of them the `stat` gets `ESTALE`.
The earlier objection was the [cost on a busy log](../bugs/stat-returns-old-size-as-truncation-starts.md), where the updates ran one at a time. They now exclude writes, and so each other, only if there is a local writer or a first attempt has failed.

**That still costs time.** Eight processes called `stat` on a log to which two other nodes appended with `fsync`. The median was 4.2, 4.0 and 4.6 ms, against 1.0, 1.1 and 0.9 ms with 0.5.0,
in alternating runs on four cores of a loaded machine. A file whose size the node has not seen change pays nothing.
