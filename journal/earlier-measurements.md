# Measurements of earlier versions

These runs predate 0.4.0. The linked pages have their methods and hardware.

## Key store

See [Key store](../docs/store.md#performance).

Beside etcd 3.7.4 on an empty store, alternately, three runs each, with version 0.1.0 and `--nice 0`:

| `leasefs store bench --dir DIR` | This store | etcd |
|---|---|---|
| `--clients 1 --batch 1 --retention 0 --reads 1`: write p50 | 0.61 to 0.71 ms | 1.31 to 1.60 ms |
| The same: read p50 | 0.19 to 0.22 ms | 0.76 to 0.93 ms |
| The same: CPU of all replicas per write and read | 0.64 to 0.76 ms | 4.9 to 6.0 ms |
| `--batch 48 --retention 0 --reads 0 --directories 64 --directory-files 1000`, 10 s | 134,000 to 157,000 files/s | 29,000 to 34,000 files/s |

With 70 to 90 million keys:

| Case | Result |
|---|---|
| `--batch 8 --rate 10000`, 40 s, four runs of version 0.2.0 | Write p50 1.5 to 3.6 ms, p99 7.2 to 42 ms, longest 32 to 147 ms |
| Refilling an emptied replica (4.7 GiB) at 15,000 files/s, one run of version 0.2.0 | 21 s |

Version 0.1.0 with 87 to 101 million keys:

| Case | Result |
|---|---|
| Restart of all replicas | 1.8 to 7.1 s |
| Longest write while the leader is killed or paused, `--rate 2000 --timeout 200ms`, four runs | 0.35 to 0.63 s |
| Backup; restore (on tmpfs, on a busy 32-core VM) | 12 s; 110 s |

## Fault runs

See [Testing](../docs/testing.md#running-it).

Each fault run used commit 1ee25e7 and the long-run command with `-faults.round 6m`, so it had an hour of faults on 16 mounts. It had a VM
with 8 AMD EPYC cores and 32 GiB to itself, on Linux 7.3, or 6.18 for etcd. A run that passes ends with a clean `fsck` and no leaked space.
The fault counts omit about 590 `slow_commit_replies` in each run.

| Store | Seed | Minutes in all | Faults | Operations | Result |
|---|---|---|---|---|---|
| Bundled | 1 | 73 | 1,615 | 3,732,361 | Passed |
| Bundled, with `LEASEFS_APPLY_BACKLOG=1` to force [parallel apply](../docs/store.md#parallel-apply) | 2 | 71 | 1,561 | 3,594,699 | Passed |
| Bundled | 4 | 75 | 1,592 | 3,839,533 | Passed |
| etcd | 8317 | 83 | 1,632 | 3,074,243 | Passed |

Commit 99c8532, which adds one permission fix, passed 24 minutes of faults on the bundled store with seeds 52711 and 90437: 657 and 644 faults,
and 3.1 million operations in all. The later fix for a pause before a truncation's reply has a directed test and the short rounds of CI.

These runs do not bound a call's duration. Beside other faults, a stopped node's lock took up to 46 s to pass on, and 55 s on etcd.

| Commit | Simulation seeds | Checked operations | Result |
|---|---|---|---|
| 628a49d | 1 to 100,000 | 73.9 million | Passed. In 1.2% of the seeds, a history was too costly to decide |

On that commit, `TestSafetyMechanisms` and the simulation each detected the removal of all nine mechanisms.

## A sparse disk file

See [Data performance](../docs/performance-data.md). 48 mounts on the 32-core VM, with a new disk file for each run:

| `bench publish` | Disk file | Files/s | Writer p99, ms | Reader p99, ms |
|---|---|---|---|---|
| `--rate 5000 --warmup 2s --duration 60s` | Sparse, 1 TiB | 5,000 | 14-16 | 5 |
| `--rate 5000 --retention 0 --warmup 1s --duration 7s` | Sparse, 32 GiB | 5,000 | 15-19 | 4-6 |
| The same | Preallocated, 6 GiB | 5,000 | 11-15 | 4-6 |
| `--workers 16 --retention 0 --warmup 1s --duration 3s` | Sparse, 32 GiB | 11,400-13,000 | 89-102 | 90-135 |
| The same | Preallocated, 6 GiB | 13,000-15,400 | 81-93 | 58-60 |

With `--retention 0` nothing is deleted, so every write goes to new space.
