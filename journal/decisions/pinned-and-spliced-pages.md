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

The last case stays in W8. The call needs that page, and an error would be `SIGBUS`. ext4 shows it only with a pipe: in a control run, `sendfile` put 2,000 bytes into a pipe, and after a truncation to 1,000 the reader got 1,000 zeros.
With a memfd as the destination, none of 236,033 racing calls did.

**No FUSE server can close the last race.** `filemap_splice_read` takes a cached page, and then reads the size. If an append drops that page and raises the size
in between, the splice returns the old page's padding. A splice of a cached page sends no request, so the server cannot know that one is running. It cannot keep the last page
out of the cache either, because a mapping needs it. Nor can it update that page in place: `fuse_direct_io` invalidates it before the request of a local append.
`TestMixedPageCacheLoad` would record the race, and never has.

## A `stat` beside a truncation (W6)

Linux 7.3 returns its own size from a `stat` whose thread runs after a truncation has started. The node deferred the update of that size to the truncation's
read of `security.capability`, whose error the kernel ignores. Each `stat` that follows another node's resize now makes the update itself, or fails.
After a lazy unmount the node reaches the file through the caller's working directory, descriptors or mount table. Without any of them the `stat` gets `ESTALE`.
The earlier objection was the [cost on a busy log](../bugs/stat-returns-old-size-as-truncation-starts.md), where the updates ran one at a time. They now exclude writes, and so each other, only if there is a local writer or a first attempt has failed.

**That still costs time.** Eight processes called `stat` on a log to which two other nodes appended with `fsync`. The median was 4.2, 4.0 and 4.6 ms, against 1.0, 1.1 and 0.9 ms with 0.5.0,
in alternating runs on four cores of a loaded machine. A file whose size the node has not seen change pays nothing.
