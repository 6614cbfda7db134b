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

## Results

docs/snapshots.md has the figures for 10 million files. In two runs the p99 did not change. In the third it stayed at 27 to 40 ms for 21 s,
and then the cluster fell behind. The host withheld 53 s of CPU time in that run, against 1 to 2 s in the others, which is the likely cause but
was not isolated. The load ended after 32 s, so it missed the last 21 to 27 s of each `create`. The command used 48 to 51 s of CPU time,
so one core bounds it.

Four mechanisms were removed one at a time: the stop of the free bound, the holds in a claim, the abort of a creator by an offline command, and
the holds in a repair's choice of blocks. The last removal at first failed no test, because the repair found free blocks before held ones.
That test now fills the volume first.
