# What the fault tests cover

This completes [Testing](../../docs/testing.md), as of commit e4d441f.

## Checks

| | Promise | Checked by |
|---|---|---|
| P1 | Once fsync or close returns, the data and its size are saved. They survive any node crashes and the loss of a key-store minority. | An audit reads every object after the faults, after kill -9 of everything, and after a power loss |
| P2 | After one node's fsync or close returns, any open, read or stat that starts later on any node sees that data or something newer, also through descriptors that were already open. | The `registers`, `versions`, `appends`, `publish` and `quiet` workloads |
| P3 | Creates, unlinks and renames are atomic, and all namespace operations are linearizable. No name exists twice, and no entry points to a missing inode. | The `names`, `tree`, `publish`, `archives` and `owned` workloads; `fsck` after each round |
| P4 | A node whose lease has expired never writes to the disk after another node is granted the lock. Its unpublished writes may be lost, and its pending calls return errors. | A search of the disk file for the data of a node that was stopped just before its `pwrite`; the nodes' traces of disk writes and fences |
| P5 | Without a key-store quorum, operations block or fail. | No call that starts more than 3 s into an outage succeeds before its end |

Four more properties are checked with them:

- Advisory locks exclude each other across nodes, an unlock publishes, and a descriptor that has
  lost its lock fails.
- A call fails with EIO, ENOTCONN or ECONNABORTED (the kernel's errors for a dead daemon) only during a
  fault of its own node or a loss of the quorum, within 15 s after one, or on a descriptor that was open
  then. The same holds for ESTALE, on an open file that others can remove, and for ENOSPC and a full volume.
  A change may also fail with EIO until the recorder has closed each file whose advisory lock such a fault has ended.
  The loss of a store minority or of another node, a clock jump and a watch fault cause no error, except that each write that a fault
  has failed may fail one later `fsync` of its file on any node. So may each fence, for each `mixed` file that its node
  [was writing](../decisions/unreported-losses.md#a-report-without-a-loss). Every call returns.
- EINTR comes only from a wait for a lock, or from a call that was blocked for 20 s, or for 3 s during such a fault.
  `close` takes 27 s more. An interrupted change of names has no effect.
- When all files have been removed, `statfs` reports as much free space as on the new volume.

The recorded workloads do not exercise these promises, which have other tests:

| Promise | Test |
|---|---|
| A dead node's locks pass on within 10 s, and a paused node rejoins on the same mount | `TestStoppedWriterIsFenced` in `test/promises` |
| Work that needs none of those locks does not wait | `TestOnlyLockConflictsWaitForDeadNode`, which blocks the fence throughout, and the two tests in `stalled_change_test.go` |
| Buffered writes are published after 5 s | `TestPublishedDataSurvivesNodeCrash` in `test/promises` |
| An output is never older than its input, whatever the wall clocks | `TestSkewedClocks` in `test/fieldcases` |
| Mapped pages and ACLs are coherent | `test/posix` on mounts without faults; the [simulation](../../docs/testing.md#simulation) with faults |

## Workloads

Each mount runs two clients of each workload.

| Workload | Calls | Check |
|---|---|---|
| `names` | create, O_EXCL, mknod, unlink, link, mkdir, rmdir, rename (plain, NOREPLACE, EXCHANGE), stat, open and listing, on six paths | Porcupine, with inode numbers. About four nodes share each set of paths, here and in `tree` |
| `tree` | Directories renamed into each other; stat and listing through their paths, and `..` through descriptors | Porcupine, with one step for each path component, since the kernel resolves them one at a time |
| `registers` | Adjacent ranges of one file overwritten from all nodes, made durable by close, fsync or O_SYNC | Linearizable as a register. Every write is distinct, so the check is exact without a search |
| `versions` | One writer rewrites, overwrites, extends and truncates a file of up to 4 MiB; all nodes read it and take its size by stat, fstat and lseek | Each answer is a state that the file had on the writer, and no older than the last one known to be published. An lseek counts as starting with the earliest call on its node that it overlaps, because the kernel may answer it from the reply to that call |
| `publish` | Write a temporary file and rename it over a shared name; read it at once, or seconds after it was replaced | Whole files, and the register check |
| `durable` | Files of up to 3 MiB that are written once | The audit finds each closed file whole |
| `appends` | O_APPEND from all nodes; reads of the tail; `FIONREAD`, which shows the kernel's own size | Each acknowledged record once, whole and in real-time order; readers see a fresh prefix |
| `locks` | Read and write a value under flock, fcntl and OFD locks, shared and exclusive, singly and in bursts | No overlap of conflicting holders, no EAGAIN once all of them have unlocked or closed, and the register check |
| `quiet` | A file's data, an mtime, an extended attribute and a symlink's target, each changed every few seconds and reread in bursts, the data also by `sendfile` and through a new mapping. One client of each node repeats a single call for about 15 s, so it keeps getting whatever the kernel has cached while its node is stopped | The register check |
| `archives` | One writer makes the calls of `tar -x`, `chmod -R` and `rm -r`; all nodes list, stat and read those files, also before they exist | No name, size, mtime, mode or content is older than one that any finished call has shown |
| `owned` | Each node changes files and directories of its own, which it keeps cached: rename, exchange, replacement, removal, chmod, utimes, xattr, ACL, truncate and link. Two more of its threads, and another node, read during each change | The register check, without the exemption for a node's own buffered writes |
| `ranges` | Only in the extended set, with `split_appends`, `publish` and `durable`. `registers` by io_uring too, with `PUNCH_HOLE`, `ZERO_RANGE` and preallocation | The register check. Zeros need a zeroing that no data has followed |
| `split_appends` | `appends` by io_uring, by `RWF_APPEND`, from up to 1,024 buffers, and of over 1 MiB | As `appends`, except that a failed or running call may show a prefix |

## Faults

Several seeded sequences of faults run at once: one for the store, one for each four nodes (two
at least), and one of only `slow_commit_replies`. The seed fixes the order, targets and durations of the faults, but not thread scheduling.
All traffic passes through loopback proxies. In every third round, nodes take a children lock and a time lease on every
directory that they use. If the test runs as root, the clients of every other round run as `nobody`.

| Target | Kinds |
|---|---|
| A node's process | `kill_node`, `restart_node`, `stop_node_briefly`, `stop_node_at_lease_boundary`, `stop_node_30s`, `freeze_node` (needs write access to cgroup2), `jump_clock` |
| A node at a pause point | `stop_before-disk-write`, `stop_before-commit`, `stop_before-disk-read`, `stop_before-reply`, `stop_before-caching-reply`, `stop_before-recall` |
| The fencer, stopped, killed or partitioned at each step | `fail_fencer_before-fence`, `fail_fencer_after-fence`, `fail_fencer_before-fence-record` |
| A node's link to the store | `partition_node`, `block_requests`, `block_replies`, `lose_commit_replies`, `delay_commits`, `stall_watches`, `compact_watches`, `revoke_lease` |
| The replies to commits, on a quarter of the nodes | `slow_commit_replies` delays each by up to 350 ms, in which other nodes already see the change. It may cause no error |
| A node's callers | `starve_callers` runs further clients at nice 19 on a CPU with busy loops, `kill_callers` kills such clients during their calls, and `signal_callers` signals every thread. They may cause no error |
| The disk | `fail_disk_writes`, `slow_disk`, `full_volume`, `corrupt_blocks`, `late_disk_write` |
| The store | `kill_`, `stop_`, `partition_`, `block_output_of_` and `block_input_of_`, each with `leader`, `follower` and `quorum` |
| The operator, in the extended set | `create_snapshot`, whose content is audited as a read during the command; `quota_limit`, the only fault that permits EDQUOT, which must then have had no effect |
| Everything | `kill_everything`, under load, at the end of every other round |

Directed tests in the same package:

| Test | Shows |
|---|---|
| `TestStop...` | The result of one call that is stopped between a check and its effect until after its node's fence |
| `TestLateCommitReplyLeavesNoStaleCache` | For each change of the `owned` workload, that its node stops serving the old state before the commit, and not only at the reply |
| `races_test.go` | Bugs that this suite has found, each reproduced directly |
| `TestHiddenCallersUnderRandomFaults` | The same as `TestRandomFaults`, with all callers outside the nodes' PID namespace (needs root) |
| `TestPowerLoss` | P1 when ext4 discards all unsynced writes of the disk file and of all replicas (needs root) |
| `TestSafetyMechanisms` | That the tests can fail. Each scenario passes, and then finds a violation once its mechanism is switched off: the fence, the incarnation guard, the wait for recalls, the read horizon, the sync before publication, the watch resync, the resolution of unknown outcomes, the expiry of read leases, the recall of children locks, and the recall and expiry of time leases |

| Flag | Default | Meaning |
|---|---|---|
| `-faults.duration` | 1m | Time in which faults start. The last faults of each round and its checks add to it |
| `-faults.round` | 1m | Length of a round. Each ends with an audit, the history check and `fsck --checksums` |
| `-faults.mounts` | 4 | Number of nodes |
| `-faults.seed` | 1 | Seed for the first store; the next store uses the next seed |
| `-faults.stores` | etcd,builtin | Stores, run side by side |
| `-faults.rate` | 4 | Steps per second of each client |
| `-faults.kinds` | all | Regular expression that selects kinds of faults |
| `-faults.min-count` | 1 | The run fails with fewer faults. A fault that found nothing to hit does not count |
| `-faults.disk-mib` | 256 | Size of the disk file, all of which `full_volume` writes |

## Simulation

Each commit must increase the times of the directories that it changes, and each `stat` must return times that were stored during the call. Some clients
rename or link a file without checking `fsync` or `close`; success must then mean that its writes are saved. `-worker PATH` keeps the compiled
simulator at that absolute path, or uses the one that is there.

## Guests

The guest sees the host's files, discards its changes, and has no network. All of `test/posix`, `test/fieldcases` and `test/promises` take hours there.

| Option, before all other arguments | Default | Meaning |
|---|---|---|
| `--kernel` | `linux-image-6.12-amd64` | A Debian package, which is unpacked in `~/.cache/leasefs`, or a directory with `boot` and `lib/modules` |
| `--accel` | `tcg` | `tcg` emulates each CPU on a thread; leases can expire on a busy host. `icount` uses one thread, and counts each instruction as 1 ns. `kvm` is untested |
| `--cpus`, `--memory` | 4, 8G | Size of the guest |
| `--append` | | Kernel arguments |

## Recorder

- `serve-clock` gives each recorder bounds on one common clock, so each recorded interval is wider
  than the call by about one round trip. It assumes that clock rates differ by at most 500 ppm. It
  has no authentication, so bind it to the test network.
- With synchronized machines, use `--clock wall` instead, and state the largest difference between
  two clocks as `check --clock-uncertainty 5ms`. A stale answer within that time goes unseen.
- `faults.jsonl` has one line for each fault that may cause errors, with times in nanoseconds of the clock server's
  `CLOCK_MONOTONIC`: `{"id":1,"node":2,"workload":"faults","action":"pause","call":5000000000,"return":35000000000}`.
  Node -1 means all nodes. The action `no_quorum` adds the check of P5, and `machine_failure` accepts the calls that a
  killed recorder left open. Without that file, `--unrecorded-faults` accepts the errors of a fault at any time.
- A further recorder on one mount needs its own `--instance` number.
- A recorder continues when its mount returns. Its record must survive the faults: a killed recorder
  leaves a valid record, but one that lost its last lines does not.
- The memory of a check grows with the square of the run's length, so use a new directory every few minutes.

## Outside suites

| Suite | Run | Result |
|---|---|---|
| pjdfstest | All 238 scripts, 8,798 assertions | Four assertions of `rename/24.t` fail, because they expect a directory's link count to include subdirectories. It is always 1, as on Btrfs, because a count would make each mkdir wait for every node that caches the parent. Another 28, which the suite marks as expected failures on Linux, fail as on ext4. Scripts for FreeBSD or ext4 only skip themselves |
| fsx | 12 seeds of 1 million operations in parallel on 4 mounts, with mappings | Passes. The count includes operations that fsx skips as unsupported, such as clone and collapse |
| fsstress | 4 mounts in one directory, 16 processes of 1,000 operations | All mounts then list the same tree, and `fsck --checksums` is clean |

These runs had one store replica, and the disk file on tmpfs. To repeat them, build the suites and pass their paths:

```sh
go test ./test/suites -timeout 0 -args -pjdfstest DIRECTORY -fsx PROGRAM -fsx-processes 12 -fsx-operations 1000000 \
    -fsstress PROGRAM -fsstress-operations 1000
```

`test/posix`, `test/fieldcases`, `test/promises` and `test/applications` run with `go test`. With
`LEASEFS_TEST_MOUNTS=A,B`, the cases that inject no fault run on existing mounts or on a local directory.
