Status: current.

# Snapshots

**Problem.** A backup of the store does not protect its blocks: after a restore, all 104 files that had since been deleted or replaced gave
EIO. A snapshot needs a consistent copy of the metadata, a location for it that every machine can reach, and a hold on its blocks.

## Options

Only the chosen options were built.

| Source of the copy | Verdict |
|---|---|
| Reads at a past revision | The bundled store keeps none, and etcd compacts them after a minute |
| A scan corrected by a watch | The leader would encode every write of the cluster for minutes |
| **The backup stream** | Both stores have it, and the leader only sends files. The command reads the Pebble archive or the bbolt file in place, from an unlinked file, so a crash leaves nothing |

| Location | Verdict |
|---|---|
| A local file, or a checkpoint on the replicas | Not on every machine, not on etcd, and lost by `migrate` |
| The shared disk | A writer must be a member, and under a reservation a host that has a mount cannot join again |
| **Compressed segments in the store** | Replicated, migrated and backed up with the volume. 11 bytes for each file of `bench populate`, which has regular names and mostly no data. Snapshots share no segments |

| Holds | Verdict |
|---|---|
| A read horizon that stays | It also holds all space that is allocated and freed later |
| Bitmaps with the logs and inline logs applied | It needs no scan, but holds unlinked files and trusts the bitmaps |
| **The blocks of the extent maps and appends** | Exact, and independent of all logs. `fsck --repair` can derive them again from the segments |

Holds are separate keys and the usage pages count the union. A volume without snapshots pays one empty range in each claim and each merge
pass, in requests that it sends anyway, and one read each second on the oldest node. That cost was not measured.

A change of holds conflicts with a running merge, and either side repeats its step. Holds for all 130,990 areas of a 16 TiB volume took 24 s
with 75 conflicts at 500 files/s, and their removal on the idle volume 12 s (synthetic bitmaps, one run, a saturated machine).
While the free bound cannot rise, the merger no longer scans the growing free log.

The mount is a separate read-only server. A node joins, locks, folds appends and reclaims, all of which write.

## Frees during a creation

On 40 million files at 8,000 files/s, the first version took 236 s and raised the writers' p99 from 74 ms to 33 s, while the readers' median stayed at 12 ms.
The suspects were the leader's stream and the segments in the Raft log. But no free was merged until the image was downloaded and scanned, and that load
fills the 12 GiB volume in 50 s. `TestSpaceIsReusedWhileASnapshotIsBeingCreated` covers that stall. The cause is inferred, and [the stall is gone](#forty-million-files). A profile on 12 million files showed nothing, because that machine was overloaded even without a snapshot.

| Option | Verdict |
|---|---|
| A faster scan | It only shortens the stall |
| The creator copies all bitmaps as holds first | Not built. At 16 TiB that still stops frees for 24 s, and writes each hold twice |
| Holds from the image's bitmaps and logs | Not built. Frees stop for the download, so that could not be slow |
| **A merge saves a bitmap as a hold before its first change** | Frees stop for about one round of the read horizons. Only areas that change get a provisional hold |
| A stream from a follower | Not built, because the p99 met its target without it |

With frees running, the download could drop from 128 to 48 MiB/s, which `store backup` now shares. The image is scanned once instead of twice. Holds and deletions
take at most half of the time, and pause each second for a merge: each of their commits fails a running merge, so a large volume's merges starved.

| 10 million files, 48 mounts on 32 quiet cores, 8,000 files/s, one run | Writer p50; p99; longest, ms | Reader p99 |
|---|---|---|
| 16 s before | 15; 37; 93 | 20 |
| 66 s of a `create` that took 67 s, and 49 s of CPU time | 16; 42; 202 | 23 |

The scan then still allocated three objects for each record, and ran the garbage collector 2,151 times for 13 million files. It now reads the records in place, which was not timed.

Snapshots still share no segments, and each image includes those of the earlier ones.

## Forty million files

One run of 4e6664d on Linux 6.18, with 48 mounts on 32 cores without steal, at 9,000 files/s for 600 s. Each period merges the histograms of its seconds.

| Seconds | Period | Writer p50; p99; longest, ms | Seconds with a p99 over 100 ms |
|---|---|---|---|
| 0 to 119 | Before | 15; 36; 95 | 0 |
| 119 to 295 | `create`: 175 s, and 106 s of CPU time | 16; 45; 352 | 3 |
| 295 to 477 | Held | 14; 34; 375 | 1 |
| 477 to 487 | `delete`: 8.5 s | 15; 33; 68 | 0 |
| 487 to 600 | After | 14; 32; 70 | 0 |

The p99 rose by a quarter, against a target of 2x. I had expected 270 s from the run on 10 million files, but the CPU time for each file fell from 4.9 to 2.6 µs.
The worst ten seconds, with a p99 of 160 ms and the two longest calls, span the end of `create`. The next worst had 83 ms, about 15 s after its start.
Neither was profiled.

## Results of the first version

Three runs on 10 million files at 8,000 files/s had a writer p99 of 42, 31 and 29 ms without `create`, and of 37, 32 and 1,294 ms with it. In the third it stayed at 27 to 40 ms for 21 s,
and then the cluster fell behind. The host withheld 53 s of CPU time in that run, against 1 to 2 s in the others, which is the likely cause but
was not isolated. The load ended after 32 s, so it missed the last 21 to 27 s of each `create`. The command used 48 to 51 s of CPU time,
so one core bounds it.

Four mechanisms were removed one at a time: the stop of the free bound, the holds in a claim, the abort of a creator by an offline command, and
the holds in a repair's choice of blocks. The last removal at first failed no test, because the repair found free blocks before held ones.
That test now fills the volume first.
