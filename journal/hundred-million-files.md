Status: current.

# 100 million files

One run of each step at 9b6d6dbe with the paged free log, on four cores of a shared VM whose load average was 45 to 460. All processes shared those cores and one disk.

`bench populate --files 100000000 --data-interval 1000` filled a sparse volume of 1 TiB on one replica. Its names are regular and its files mostly empty, so the state compresses to 43 bytes a file.
Real files take about 125, and the last column allows for that where it gives a range.

| Step | 100 million | Peak memory | 400 million, estimated |
|---|---|---|---|
| `bench populate` | 1,596 s; 4.3 GB of state | The replica 3.1 GiB | 17 to 50 GB |
| `up` after `down` | 1.4 s | | |
| `fsck --checksums`, idle, one pass | 261 s, with 418 s of CPU; no violation | 137 MiB | 17 minutes a pass |
| `snapshot create` | 288 s; 1.0 GiB of metadata | 80 MiB | 20 to 30 minutes, and a copy of the state in `$TMPDIR` |
| A new replica, idle | 61 s; 46 s for the next | | 4 to 12 minutes |
| An emptied replica under load | One snapshot in 65 s, and no lag after 137 s | It 2.3 GiB, the leader 1.6 | 9 to 27 minutes; 6 to 17 GB of log |

Neither command keeps anything for each file. `fsck` keeps two map entries for each directory, of which there were 100,102, and both keep 32 MiB of bitmaps for each TiB of areas in use, which was almost none here.
With 400 million files in directories of eight, the maps would take an estimated 3 GiB.

## The catch-up

`store bench --rate 15000 --batch 4` ran against three replicas, and reached 13,085 files/s over its 200 s. One follower was killed, emptied and started after 15 s. The leader's log on disk grew from 265 to 1,449 MiB, and was back at 265 after 140 s.
The follower applied about twice as many revisions a second as the load made. That answers the open question of [the decision](decisions/replica-catch-up.md) for this rate.
The four cores were overloaded: the median write took 0.6 s, and the longest 31 s. So the run says nothing about the latency beside a catch-up.

## The free log

`fsck` listed the whole free log once for each 128 GiB of the volume, and an exact quota check on a volume with snapshots listed it too. A response holds about 40 million frees. Both now read 4,096 records at a time.
The store has no reads at an old revision, so the merger can delete a record between two pages.

| Option | Result |
|---|---|
| Repeat the scan until the merge state is unchanged | Rejected on paper. A continuous sweep rewrites it all the time |
| Pause the merger | Rejected on paper. The pause would last as long as the scan, just when the merger is behind |
| **Show that a missed record is harmless** | `fsck`: its merge has rewritten the bitmap, so an area whose version has changed by the end of the scan is undecided. Quotas: its blocks are free or held, so the growth of the holds is added |

A log of one page is still read atomically. `fsck` scans a longer one once for all areas. An exact quota check still reads every record, which takes seconds for millions of frees. No run had such a log; the tests have two pages.
