Status: built for small overwrites that are saved one at a time. `flock` and `rewrite` still miss their goal.

# The head of the queue publishes the writes behind it

**Problem.** `bench overwrite` on 48 mounts made about 300 writes a second, and the goal was three times that. A [handover](../lock-queues.md#fewer-requests-for-each-hand-over) has a wake-up, a read, the lock's commit,
one chunk's I/O and the publication in series. The last two alone take 1.9 ms of 3.3, so no handover can reach the goal.

| Option | Verdict |
|---|---|
| Grant the lock in the predecessor's publication | On paper: 1.5 times |
| A time slice for a node that writes again at once | On paper. Each of its writes still needs two commits, and the others wait longer |
| Patch records that readers merge, like appends | On paper. Every reader, fsck, snapshots and quotas would have to know them |
| Offers under a key class of their own | On paper. The offer of a dead node could be applied minutes later, over a newer write |
| **An offer is the value of a queue position** | Chosen. Later changes queue behind it, readers see only ordinary versions, and a node that ignores the value still grants the position its turn |

The writer stores its data in blocks that it never logs, and waits. The head reads those blocks, rewrites the chunks and deletes the positions in one commit, without a lock. Each owner takes the absence of its position,
read together with its alive key, as the outcome. An interrupted writer withdraws its offer by a conditional deletion, so the write has an effect exactly if it returns success.

- The handle must be unfinished from its write until its `fsync`. An entry would need two more versions of the record, so the appender key stands for it.
- An offer applies only to the attribute version that its node has notified. So a combined write changes no size, and needs no notification.
- The head stops at the first offer that it cannot apply, which keeps the offers in order.
- A write takes the lock if it appends, exceeds 64 KiB, follows an unsaved write, or comes from a holder of `fcntl` locks. So does one to a mapped, marked or privileged file, under a quota or on a nearly full volume.

## Results

Writes a second, in three alternating runs. The first row is from a machine with 32 cores that ran nothing else; its first run had much steal time. The others are from four cores and a shared disk, at a load average of up to 180.

| Mounts | 0.5.0 | Before | Combined |
|---|---|---|---|
| 48 | 273; 243; 261 | | 2,423; 3,494; 3,369 |
| 8 | 241; 48; 54 | 415; 59; 51 | 943; 116; 282 |
| 2 | 47; 235; 67 | 38; 304; 52 | 168; 474; 75 |

On 32 mounts, a write took 3.4 commits and 3.6 store reads with its verification, against 3.7 and 5.3 before. The gain is that only one commit of each batch is in series.

## Failures and wrong guesses

- The first version refused a record with any writer's entry. A maintenance pass sometimes stores one before the appender key exists, and all nodes then fell back to the lock: 600 a second on 32 mounts, against 1,275.
  The head now keeps such entries, and each owner remembers the record from the read of its outcome, for the losses that its `fsync` must report.
- The head stamped all writes with its own clock, so an output could be older than its input. The check of the promises found that. An offer now has a time.
- An `fsync` ignored a failed deletion of the appender key, so it could succeed during a fence that then marked the file. It now fails. On a full store it still succeeds, and a crash before the
  next maintenance pass with room marks a complete file. Shared logs have the same gap.
- The simulation's ordinary seeds have few nodes, mixed calls and a small volume. `TestOverwriteSeeds` has a profile for this path. Its first 600 seeds passed, but a sample of their traces had no combined write,
  because the admission of a write on a small volume takes the lock. With a larger one, 14 of 30 seeds had one; 3,496 seeds then passed, and 4 were too concurrent to decide.

## What stands in the way of the other two

| Workload, 48 mounts | 0.5.0 | Now | Limit |
|---|---|---|---|
| `flock`, updates/s | 185; 179; 206 | 186; 221; 257 | Critical sections cannot overlap. Each has three commits in series: the inode's lock with the entry, the publication and the unlock. Merging the last two gives an estimated 1.3 times. The entry must precede the `write`'s return, so two remain |
| `rewrite`, rewrites/s | 21; 13; 19 | 10; 24; 24 | The truncation and the `close` each wait for an acknowledgement from all 47 readers' nodes. With the pause of 10 ms, three times the rate leaves 8 ms for both rounds and the write |

`cp` of 256 MiB within a mount took 1.2 to 2.2 s against 1.1 to 1.2. The kernel sends it as 4,096 WRITEs of 64 KiB, and each has to [identify its caller](identified-callers.md). `FUSE_COPY_FILE_RANGE` would avoid those, and was not built.
