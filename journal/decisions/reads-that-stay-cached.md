Status: in use since 0.6.0. Each `mmap` still drops the kernel's pages, for the reason below.

# Reused data outlasts its lock, and pages outlast a link

## Problem

Jobs map or reread one reference on every node, and link it into their work directories. Four causes made them read it again.

| Cause | Evidence, for a file of 256 MiB |
|---|---|
| A `link` recalled every shared lock, which dropped all pages and chunks | 100 million random loads took 4.3 s alone. Beside two remote links a second they had not ended after 40 s |
| The chunk cache had 128 MiB on any machine | A second pass of random reads was as slow as the first |
| Chunks ended with the lock, 2 s after the last use | Read in the code |
| `fuse_file_mmap` invalidates the whole file for each mapping of a `FOPEN_DIRECT_IO` descriptor | Each run of a program filled every page again |

## The read cache

`--read-cache` is memory beyond `--memory-limit`. By default the two total an eighth of the machine's or cgroup's memory, which `up` divides among its nodes.

| Option | Verdict |
|---|---|
| A larger default of `--memory-limit` | On paper. It also scales the unpublished writes, the locks and the requests in flight, which a recall or a crash pays for |
| A fixed heap limit that includes the cache | On paper. With `GOGC=400`, garbage would fill that memory. The limit follows the cache's use instead |
| Admit every read | On paper. Data that is read once would fault in new memory and evict the reference |
| **Admit random reads, and a stream whose file has been read to its end before** | Chosen. So a sequential reader hits the cache from its third pass, or its second for a file below 128 MiB whose lock has lasted |

A shared lock's chunks stay in the cache under a version, and a later lock or view with that version uses them.

| Version | Verdict |
|---|---|
| The record's revision | A link or an access time changes it, and the first read stores an access time |
| Size and times | A program can set the mtime, and a link changes the ctime |
| Each chunk's address and CRC32C | A reused block with the same checksum would be stale |
| **A content revision in the record, with the incarnation** | Chosen. `Clone` clears it, so an edit keeps it only by saying so |

The node takes the version at the start of the lock. At its end, a view can already have replaced the record with another node's.

## The content lock

| Option | Verdict |
|---|---|
| A link recalls nobody | Holders would answer `stat` with an old link count |
| Release, keep the pages, lock again and compare | A writer can close in between |
| A second lock for the content | On paper. Each change would test one more range, and each mapping write one more key |
| **The holder changes the value of its shared key** | Chosen. Every other condition and ticket still sees a shared lock, so code that is unaware of it recalls it |

A link, the removal of one of several names and an access time use it. The commit checks that the size, writer and completeness are unchanged, and otherwise recalls fully.
The downgrade requires the recall's revision, because it deletes a key that a writer may have replaced. The watchdog and the node drop these pages as they drop any others, so W2 is unchanged.

## Results

Seconds for a file of 256 MiB that another node has written, in three alternating runs on four cores of a shared VM with Linux 7.3, at a load average of 65 to 110.
Each load and read was checked. The ext4 column is one run.

| Program | b0b4955 | d52c5c2d | ext4 |
|---|---|---|---|
| Map, and 2 million random loads: first run | 1.36, 1.49, 1.32 | 1.37, 1.72, 1.22 | |
| The same, third run | 1.36, 1.35, 1.30 | 0.69, 0.62, 0.63 | 0.04 |
| 100 million loads | 4.3, 3.8, 3.5 | 3.2, 3.6, 3.2 | 2.7 |
| The same beside two remote links a second | Over 15 each | 3.5, 2.9, 2.9 | |
| 20,000 random reads of 4 KiB, second run | 3.8, 3.9, 3.4 | 1.8, 1.8, 2.0 | 0.05 for 50,000 |
| Sequential reads of 128 KiB, second pass | 0.23, 0.27, 0.21 | 0.45, 0.46, 0.60 | 0.05 |
| The same, third pass | 0.22, 0.28, 0.22 | 0.29, 0.27, 0.27 | 0.05 |
| `cp`, second run | 0.78, 0.74, 0.76 | 1.09, 1.01, 1.49 | 0.14 |

The read cache alone gives the gains of the rerun and of the random reads: with it the links still took over 15 s. The content lock gives that row.

**Wrong guess: a cached stream is faster.** This machine's disk keeps up with one reader, so the reply is the limit either way, and the pass that fills the cache
pays for new memory. Repeated streams are still admitted, because they then leave the shared disk to other nodes. That benefit was not measured.
`cp` took 1.1 s before these changes too, so its loss against b0b4955 is older.

## Why a new mapping still drops the pages

Only a descriptor without `FOPEN_DIRECT_IO` avoids that invalidation, and an OPEN does not show whether a mapping or a `read` follows. None of these was built.

| Option | Verdict |
|---|---|
| Cached read-only descriptors | `read` would use pages without a request. On a paused machine it would return old data, and it is W2's workaround |
| The same with `FUSE_AUTO_INVAL_DATA` | `read` then sends a GETATTR first. But the flag is for the whole mount and replaces `FUSE_EXPLICIT_INVAL_DATA`, so any reply with a new size or mtime would invalidate, outside the order that `kernelcopy` keeps |
| `FUSE_NOTIFY_STORE` of the cached chunks | A node that is paused before that write would add old pages after its watchdog's drop |
| `FOPEN_PASSTHROUGH` with `FOPEN_DIRECT_IO`, to a second, cached mount | Reads would stay direct, and mappings keep their pages. It needs Linux 6.9, and no open of that inode may use its own page cache meanwhile |

## What is left

Profiles of the node with all data cached:

| Load | Where the time goes | Next step |
|---|---|---|
| A new mapping | 42% in the reply to each fill of 128 KiB, and 18% in the copy before it | Reply from the segments, as a large `read` does. A larger `read_ahead_kb` was not measured |
| Reads of 128 KiB | 66% in the reply, most of it the kernel's copy and the pinning of pages | None, short of the page cache |
| Reads of 4 KiB | 63% in the two wake-ups of a request | Polling |
| `cp` within the mount, 1.0 s. To ext4 it takes 0.39 s, and from ext4 0.38 s | `copy_file_range` falls back to a splice, with a fill and small WRITEs in turn. Each WRITE reads the caller's kernel stack, which is 16% | Implement `FUSE_COPY_FILE_RANGE` |
