Status: current.

# Key writes of a small file, and inline logs

**Problem.** Every replica applies every key write and compare on one goroutine. The target was 7 writes for the life of a
small file at saturation. It was missed: the count went from 14.6 to 11.6.

## Counts

`TestKeyWritesAndComparesOfASmallFile` creates, closes, unlinks, reclaims and merges 1,024 files from one thread.

| Class | Writes before | After | Compares before | After |
|---|---|---|---|---|
| Inode `i` | 4 | 4 | 5 | 5 |
| Entry `e` | 3 | 3 | 1 | 1 |
| Sequence `X` and alive `A` | 3.1 | 3.1 | 6.2 | 6.3 |
| Directory times `t`, `u` | 2 | 2 | 2 | 2 |
| Allocation log `U` | 2 | 0.14 | | |
| Orphans `O`, `o` | 2 | 0.14 | | |
| Locks `L` and subscriptions `n` (ranges) | | | 5 | 5 |
| Pins `P` (ranges) | | | 1 | 0.02 |
| All | 16.3 | 12.6 | 20.3 | 19.4 |
| All, with 16 threads | 14.6 | 10.8 | 17.5 | 16.6 |

A counter in the request encoder of one of 4 saturated nodes (`bench publish --workers 16`, one run each) gave 14.6 and 11.6
writes, and 19.0 and 17.5 compares. That includes the renames of the mix, and omits the merge's deletions: 1 before, 0.14 after.

## Options

| Option | Verdict |
|---|---|
| One allocation log record for each batch | Not built. A saturated batch has only 1.7 operations, of which a third are closes. Its operations also fail independently, so a shared record would log blocks that no file got |
| **Entries in the value of the sequence key** | Built. The batch writes that key anyway, and the failure markers already tell which operations took effect. It works at any batch size. It costs up to about 160 bytes in each batch, and on a quiet lane one transaction for the spill |
| Find unlogged allocations after a crash from the dead node's newest inodes | Not built. `fsck` could no longer account for the blocks of owned areas |
| The record only in the entry, with `i` as a pointer | Not built. It saves 1 write, and each cold read by number takes two round trips |
| No rewrite of the inode at the unlink | Not built. It saves 1 write, and a lost entry would look like an unlink, so `fsck` could not save the file |
| No compare of each inode at the reclaim | Not built. It alone prevents a double free if an inode is queued twice |
| One range for the locks of a file and its directory | Not built. The guess that ranges are the expensive compares was wrong: `isKnownEmpty` had 0.6 to 0.8% of the replicas' samples, and all compares 5.7% |

Even with both dropped writes, the sequence keys and directory times would keep the count near 9.

## CPU

The machine was shared and overloaded, so only shares of one profile and builds in one cluster are comparable.

| Figure | Before | After |
|---|---|---|
| Writes; all of apply, as shares of the replicas' samples (one run each) | 7.6%; 17.1% | 6.1%; 15.6% |
| Heap objects for each file in the test above | 123 | 59 |
| Node µs for each file, 8 nodes in one cluster, three runs | 1,564; 1,576; 2,070 | 1,538; 1,609; 2,071 |

Pooled transactions, cached directory keys and one buffer for an inode and its entry halved the objects, without a measurable
gain in CPU time. Afterwards, planning an unlink had 0.7% of a node's samples, `PutInode` 0.6%, the check of values 0.5%, and
reclamation 0.1%.

## Merges at 60,000 files/s

`TestMergeKeepsUpWithALargeCluster` feeds one merger the logs of 128 nodes, with a simulated clock and 10 ms for each request, so it
does not measure the merger's CPU time. The frees are spread over 5,000 areas, as those of old files are.

| | Longest backlog | Bitmaps of 4 KiB written each second |
|---|---|---|
| Before | 8.4 s | 1,810 |
| Frees wait 1 ms for each bitmap that the last ones wrote; four times the runs in a step | 8.5 s | 1,172 |

A merge used to delete spans that a late record could land in, which failed the whole pass, and slept 50 ms to make that rare.
Spans now cover only consecutive sequence numbers, so they need neither the condition nor the sleep.

A merger writes 48 bitmaps in two round trips. By that arithmetic, it would fall behind at about 19,000 deletions/s if they were
spread evenly over all 131,072 areas of a full 16 TiB volume.
