Status: current.

# What the fixes of 0.7.0 cost the main job

One 32-core VM that ran nothing else. Both commits ran alternately:

```sh
leasefs up --dir D --nodes 48 --disk-size 6GiB --preallocate --detach
leasefs bench publish --dir D --warmup 3s --retention 2s --duration 8s --workers 16
```

| Commit | Files/s | Writer p99, ms | Steal time, s | Errors and wrong answers |
|---|---|---|---|---|
| 2a018fa4 (0.6.0) | 6,673; 7,765; 8,154 | 157; 142; 137 | 27.0; 8.8; 4.5 | 0 |
| 03273f57 | 7,176; 7,857; 7,879 | 155; 141; 142 | 29.5; 5.9; 9.1 | 0 |
| 2a018fa4, second series | 6,095; 6,307; 4,913 | 170; 169; 207 | 43; 64; 113 | 0 |
| fd6a8ae9, second series | 4,664; 5,211; 5,236 | 247; 200; 194 | 128; 90; 98 | 0 |
| 2a018fa4, third series | 7,066; 4,421; 1,205; 6,580; 5,972 | 153; 1,122; 864; 165; 171 | 10; 60; 263; 50; 50 | 0 |
| 67acb150, third series | 5,664; 6,134; 3,176; 4,974; 7,796 | 179; 185; 1,286; 223; 144 | 78; 51; 109; 91; 19 | 0 |

In the first series, the difference is within the spread. The later ones lost much time to steal, mostly in the new commits' runs, and their rates follow it. They show no cost, and cannot exclude one of about 10%. The other costs in the changelog come from the fixes' own entries in [bugs/](bugs), and were not timed this way.

## Questions for 48 machines

One machine has no network queue and no unequal hosts, so it cannot answer these. The cluster is the rig of [the last table](where-the-time-goes.md), with four cores on each node.

1. Does the leader's pacing still gain anything at 5,000, 11,000 and 15,000 files/s, and which interval is best? Do commits under a directory's lock gain by skipping it?
2. What limits the slowest nodes at the peak: their single processor, the directory's lock, or the disk path?
3. Afterwards, with 40 million files: does the peak hold, where is saturation, and what do directory renames, a leader's death and a catch-up cost, alternately with 2a018fa4?
