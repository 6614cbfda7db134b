Status: in use since 0.6.0.

# The modification time of a store to a mapping

## Problem

A program stored to a mapping, wrote an index file, and closed the data. The data got the time of its writeback, so the index looked outdated.
POSIX permits that, but on ext4 the data was 16 ms older than its index in a control run with 20 ms between the steps. There `page_mkwrite` sets the time.
Without the writeback cache, FUSE marks its inodes `S_NOCMTIME`, and a store sends no request.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| The time of the page's fill | A page can be loaded long before the store. The data would then look older than an outdated index, which is the harmful direction |
| Write all pages back before a change of another file | Each line of a log would rewrite the dirty chunks, and it can wait for a truncation |
| Compare at the index's `close` | A store between its last write and the `close` would get the wrong order |
| **Count the dirty pages with `cachestat(2)` before each change** | Chosen. It waits for nothing and writes nothing |

If a file has more dirty pages than its time covers, it gets the present time. The writeback of that many pages then leaves the time alone.
Each error in the counts makes the data look newer, as it did before. An explicit time that follows a store is now kept too.

## Cost

A node without writable pages tests one flag. Otherwise each count opens the file through the mount, and takes time in proportion to its cached pages.
The counts are therefore limited to 5% of the time, after a burst of 100 ms. A process that has a mapping is exempt when it creates a file or writes at offset 0.

A process with a dirty mapped page took 4.6, 4.7 and 5.1 ms to create and write a small file, and 2.6, 2.6 and 3.2 ms without one. With 0.5.0 both took 1.9 to 2.5 ms.
Those are three alternating runs of 500 files, on four cores of a loaded machine.
