# `stat` returns an old size as a local truncation starts

- **Found by:** an independent check of recorded calls, on overloaded etcd. The second and third cause were found by reading the code.
- **How it showed:** `stat` returned a size that another node had replaced by `ftruncate` and `close`, while its own node was opening and truncating the file.

Linux 7.3 returns its own size for a `stat` whose thread runs after a truncation has started, even if the reply preceded that. So the node
must update that size first; see [K19](b40-kernel-keeps-old-size.md).

| Cause | Fix | Test |
|---|---|---|
| The update accepted any kernel size between the reply's and the present one. After a shrink and an extension, an old size is in that range. The two stale sizes of the saved history fit this: 3639 between 3595 and 3697, and 3885 between 3753 and 4023 (last four digits) | A size inside the range counts only if the kernel has set it after an invalidation of earlier replies. The refresh for open readers had the same comparison, and uses the same function | `TestStarvedFstatIgnoresAnOldSizeBetweenTwoNewSizes`. None for the refresh |
| Without a writer, the update was skipped. A truncation that had passed its permission check then started with the old size | The kernel's read of `security.capability`, which precedes the truncation, makes the skipped update | `TestStarvedFstatBeforeTruncateByPathIsFresh` |
| For a file that is not open, the first update ended the later ones, although a truncation by path was still to start | They continue after a privilege check | `TestEveryStatUpdatesTheKernelSizeAfterAPrivilegeCheck`, on a simulated kernel |

The cost is a few more store reads: in a `stat` whose kernel size is inside that range, and once in the first truncation or write after a
skipped update. After a privilege check of a file that is not open, each `stat` reads the kernel's size until the node evicts the inode.
Those calls also read the store one at a time. With 8 processes that call `stat` on a log to which two other nodes append with `fsync`, the median rose from
1.5 to 13.5 ms after a read of `security.capability`, and from 1.7 to 12.9 ms after a `chown`. Without either it stayed at 1.4 to 1.5 ms (one run each, by an
independent test). Only calls with a handle lower the count of privilege checks; clearing it at a SETATTR without one could reopen the race for a second truncation.

[A failed update](failed-size-update-counts-as-success.md) has its own entry.
