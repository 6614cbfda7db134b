Status: current.

# Usage counters and quotas

**Problem.** One user could fill the volume, and only `du` showed who. Counters had to be exact after crashes, cost under 2% of
the main job's CPU, and appear on a volume of 0.3.0 while it is in use, in a store that cannot be read at a past revision.

## Counting

| Option | Verdict |
|---|---|
| A counter key for each account, written by each commit | Not built. All nodes would contend for it |
| A counter key for each node and account | Not built. It adds two writes to each commit, and the operations of a batch fail independently |
| Sums in memory, flushed periodically | Not built. A crash loses them |
| Inline log entries that name their inode | Built, and used only during a count. `TestKeyWritesAndComparesOfASmallFile` with 16 threads gave 12.1 writes for each file, with part of the run before the end of the count, because the entries caused 3 times the spills |
| **Inline log entries, summed by owner in the lane** | Built. 11.1 writes, against 10.8 without counters. A spill writes one more record, and the merge deletes it |

The first build left the counters of a new volume to the first mount. That is how the second-last row was measured; `format` now writes them.

Orphans count until their reclamation, because otherwise an unlinked temporary file could fill the volume. They also have their own
sums. That tells a refused write whether a wait can help, without a look at the orphans of other users.

## Counting a volume that is in use

A flag in each inode would need a rewrite, and so a lock, of every file. A cursor needs to know which changes a scanned page
already includes, and an entry has no revision of its own once it is spilled. One atomic read of the page and of all unmerged logs
answers that: it includes exactly those, so the step subtracts them. Merges drop the changes of inodes beyond the cursor.

3 million files of 0.3.0 took 8.6 s, and `fsck` confirmed the result. A 25 s run of `bench publish --rate 1000` that began with the count had a p99 of
16 ms for writes and 6 ms for reads.

## Enforcement

| Option | Verdict |
|---|---|
| A check at the commit | Not built. It loses data that `write` has accepted |
| Polling of the merged counters | Only for page faults, which must not wait for other files. The overshoot would be the write rate times 1.5 s, plus up to 256 MiB of buffers for each file |
| Credits as keys in the store | Not built. No overshoot, but they need a contended key and recalls, and a dead node keeps its share until its fence |
| **Local credits, renewed by a publication and an exact read** | Built. `docs/quotas.md` has the bound and the measured overshoot |

Unfolded appends are in no counter. In `TestOvershootIsAtMostOneCreditOfEachOtherNode` they caused an overshoot of 23 MiB. A renewal
now folds them, which gave 0.5 MiB.

Blocks that only a snapshot holds are in no account, and appear in the merge state about 3 s after their free. A user who overwrote or truncated a held
file could therefore write through root's reserve. With snapshots, an overwrite now pays the volume's credit, and a renewal counts the unmerged frees as orphans.

## Cost

On 32 quiet cores with 48 mounts, uid 1000 ran `bench publish --workers 16` for 6 s, in turn without anything and with limits of 2 TiB and 5 million inodes
and four snapshots, one of them taken under that load. Both sides keep the counters, whose cost is in the second table.

| | Without | With |
|---|---|---|
| Files/s | 11,775; 12,205; 12,100; 12,229 | 11,753; 12,496; 12,364; 12,015 |
| CPU s of the nodes | 157.1; 155.6; 159.3; 159.1 | 156.1; 157.3; 158.6; 157.0 |
| CPU s of the replicas | 46.7; 48.3; 47.9; 50.3 | 47.2; 49.1; 48.9; 47.9 |

A write of new chunks is by now admitted under one mutex, without the inode's lock. That change was not measured alone, and the earlier 7% below may have been noise.

The machine was shared and overloaded. The replicas' share was not measured.

| `bench publish` | No limit | The user has both limits |
|---|---|---|
| Node µs for each file before, 8 nodes in one cluster | 1,640; 1,574; 1,634 | 1,628; 1,500; 1,468 |
| After | 1,626; 1,584; 1,664 | 1,607; 1,585; 1,578 |
| Share of the nodes' samples with a quota or usage function on the stack, one run | 0.7% | 1.1% |
