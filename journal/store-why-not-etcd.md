Status: current.

# Whether etcd's settings remove its compaction stall

**Problem.** Earlier probes saw each etcd compaction starve writes for 5 s at 2 M keys and 72 s at
38 M. If a setting removed that, the project would not need its own store.

**Experiment.** One etcd 3.7.4 member on tmpfs, so that the disk plays no part, with 2.05 M keys.
`leasefs store bench --rate 5000 --batch 4 --retention 0 --reads 0 --duration 12s`, and a compaction
to the current revision 2 s into the run. One run each, on a machine with a load average of 80 to 120.

| Setting | Files/s | Write p50 / p99 / max, ms |
|---|---|---|
| No compaction | 4,999 | 1.9 / 18 / 82 |
| Defaults (batch limit 1,000, sleep 10 ms) | 4,986 | 12 / 541 / 598 |
| `--compaction-batch-limit 100 --compaction-sleep-interval 50ms` | 4,997 | 13 / 1,065 / 1,303 |
| `--compaction-batch-limit 100000` | 3,452 | 844 / 4,456 / 4,489 |

The stall is shorter than in the earlier probe, which ran at three times the rate, but p99 is still
30 times worse and no setting helps.

**Why.** `treeIndex.Compact` in `server/storage/mvcc/index.go` visits every key and takes the index's
write lock once per key, with no pause, so requests compete with it for as long as the walk lasts. Both
settings apply only to the later deletion from bbolt. Never compacting is not an option, because the
database grows with each write. Neither would change the 15 GB of memory and the 132 s restart at 38 M
keys. We did not repeat the experiment at that size.

**Decision.** Build the store. etcd stays supported for small volumes.
