Status: current.

# The main job in 0.7.0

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
| 2a018fa4, fourth series | 5,647; 4,071; 7,183 | 179; 274; 153 | 68; 149; 52 | 0 |
| 8b507202, fourth series | 6,206; 4,883; 6,257 | 170; 219; 171 | 70; 105; 58 | 0 |

In the first series, the difference is within the spread. The later ones lost much time to steal, mostly in the new commits' runs, and their rates follow it. They show no cost, and cannot exclude one of about 10%. The other costs in the changelog come from the fixes' own entries in [bugs/](bugs), and were not timed this way.

## Questions for 48 machines

One machine has no network queue and no unequal hosts, so it cannot answer these. The cluster is the rig of [the last table](where-the-time-goes.md), with four cores on each node.

1. Does the leader's pacing still gain anything at 5,000, 11,000 and 15,000 files/s, and which interval is best? Do commits under a directory's lock gain by skipping it?
2. What limits the slowest nodes at the peak: their single processor, the directory's lock, or the disk path?
3. Afterwards, with 40 million files: does the peak hold, where is saturation, and what do directory renames, a leader's death and a catch-up cost, alternately with 2a018fa4?

## Answers

[The tables](where-the-time-goes.md#7b06ac36-with-four-cores) answer the first two. For the third, 2a018fa4 filled one volume, and each version got a copy. 0e45147b and 2a018fa4 then alternated three times on the same VMs;
[the manual](../docs/performance.md#separate-machines) has those runs. Later commits removed the NBD server's cached read, and changed held closes and the wait for a first lookup. On one machine, the main job's figure is of 2addd3f9.

| Mean of a run | 0e45147b | 2a018fa4 |
|---|---|---|
| Saturated: the nodes' steal time, % | 6; 14; 7 | 11; 10; 10 |
| Saturated: a node's CPU time for each file, ms | 1.54; 1.64; 1.51 | 1.85; 1.97; 1.93 |
| The same with two cores | 1.49; 1.47; 1.55 | 1.48; 1.59; 1.52 |
| Peak: the nodes' steal time, % | 8; 13; 7 | 12; 8; 9 |
| Peak: nodes that missed an arrival | 5; 6; 3 | 2; 1; 6 |
| Peak: writer p50, ms; p99, s | 48; 53; 44 and 7; 57; 50 | 46; 45; 49 and 12; 52; 56 |
| Peak: the send interval, ms | 10.8; 9.5; 8.4 | 8.2; 8.2; 8.1 |

The first saturated run of each version overlapped the snapshot of a replica that had fallen behind during the filling. The longer interval is probably a cost of counting the packets of a starved leader.

| One run each | 0e45147b | 2a018fa4 |
|---|---|---|
| 12,000 offered without deletes, after 40 s, so with access times: writer p50; p99, ms | 31; 171 | 34; 1,729, overloaded |
| Task directories, 128 workers, files/s | 29,552 | 30,014 |
| The leader is killed at the peak: files in the worst second | 11,692 | 10,264 |
| The median node's writer p99 in those 40 s, ms | 1,311, on a successor with 16% steal until it handed over | 454 |
| The leader is killed and emptied at 11,000 offered: files in the worst second of its catch-up | 10,205; the snapshot took 47 s | 2,167; two snapshots, and 26 s below 8,000 |

Three runs of 0e45147b had errors that the schedule caused. It ended the timed job after 92 s, whose two slowest nodes still ran when the next load connected to them. And it stopped the servers while those nodes drained the catch-up's load.
