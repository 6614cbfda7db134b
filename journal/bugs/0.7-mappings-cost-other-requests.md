# One process's mappings slowed or stopped a node

Testers (models) found these in 0.6.0. Times are from three cores of a loaded machine.

| Find | Cause | Fix | Test |
|---|---|---|---|
| clients 11 (E328): a `write` took 1 s beside 1,000 idle mappings | Each change counts the dirty pages of every mapped file. The descriptors for that were closed after 100 ms without use, so a longer pass, or a pause between writes, reopened them all | They stay open while the file is mapped, and one task counts all small files. The `write` takes 2.6 ms | `TestSparseWritesReopenNoMappedFile`: 20 reads by the node instead of 20,214 |
| limits 4: a rename above 1,000 mapped files took 31 to 90 s | The node's own lock probes counted as changes, so it made N² counts | They are exempt. It takes 4.2 s, mostly for the first opens | The find's script only |
| clients 8 (E327): 500 reading threads beside 20,000 mappings fenced the node | Each READ listed all shared mappings, concurrently | It asks for its buffer's addresses, and a process has one listing at a time. Before Linux 6.11 each still reads the whole text | `TestReadCostsLittleBesideManyMappings`: 0.15 s of CPU time instead of 35 s |
| clients 7 (E326): a mapped page of a file of 2^61 bytes exhausted the memory | The wait for copied pages listed each GiB of the size | It lists the regions that have had a page, as the other waits do | None: only Linux 6.6 to 6.15 reach it |

## What remains

**E328.** The order of [store times](../decisions/store-times.md) needs one `cachestat` for each mapped file, because the kernel has no exact count for a mount. Dropping the pages of idle files would end that cost, but adds a timer and refills.

**E312, tried and failed.** The script's volume is smaller than its sparse file, and prefetches of a file that is open for writing reserve its holes. Three causes showed in turn:

1. A repeated prefetch of refused pages counts as a fill that a program waits for, so 1,000 of them wait for space one after another, under the inode's mutex.
2. With a check of the sender's call and kernel stack, they were refused, but each polled its sender for a splice under that mutex.
3. The reservations had taken the space that the publication of the stored pages needed, so those were retained, and the reader waited for them.

The check was removed, because the read still hung. A fix must take reservations back from pages that no program has touched.
