# A crash marked a file that `sync FILE` had synced

- **Found by:** two independent tests of lost-write marks. It was a regression of [the fix for dropped write errors](failed-write-leaves-no-mark.md), except after `ftruncate`, `fallocate` or a creation. 0.4.0 has it too.
- **How it showed:** a process wrote and kept its descriptor. `fsync` of a read-only descriptor on that node succeeded. After a crash of the node, `rename` of the complete file gave `EIO`.
- **Cause:** `Handle.Sync` called `markWriterClean` only for a writable handle.
- **Fix:** it does so for every handle. The `close` of a read-only descriptor still has no effect.
- **Test:** `TestDeathMarksOnlyAFileWhoseLastWriteIsUnsynced`.
- **Cost:** one more commit in such an `fsync`. If the node then crashes, and the writer drops the error of its next `write`, the file has no mark, as after an `fsync` through any other descriptor or node.
