Status: current, and extended by [one-process-for-each-test](decisions/one-process-for-each-test.md).

# Tests that fail by chance

## Problem

Three of four full test runs failed, each in another test, and each of those tests passed when it ran alone.

## Method

The race-detector binary of every package ran in a loop on 8-core VMs, two packages at a time, in three ways:

| Load | How |
|---|---|
| None | Only the other package |
| Disk stalls | The temporary directory is on a loop device, whose backing file system is frozen for 0.1 to 0.9 s every 1 to 5 s |
| CPU stalls | Real-time processes occupy all cores for 0.1 to 0.6 s every 1 to 5 s |

The first pass with disk stalls found three causes. Steady CPU load only made the runs slow.

## Causes

| Symptom | Cause | Fix |
|---|---|---|
| "address already in use" | Ports were not reserved, and could lie in the ephemeral range | [Reservations](local-cluster.md#ports) |
| `fsck --repair`: "a node joined the volume" | A product bug. A commit that took over 400 ms was sent again, and conflicted with its first attempt | Each offline commit stores a random token, and reads it after a conflict. A longer timeout was rejected, since a failover would still fail |
| SIGSEGV in the race detector's `StackDepotBase::Put` | See below | No expired timers under `synctest` |
| `link` returned ENOENT in the random fault test | A product bug. The kernel lowered its link count twice | [The removal is retried](kernel-attributes.md#the-mechanisms-for-names) |
| EIO instead of ENOSPC from a full etcd | A slow commit was sent again and rejected, and the node gave up its incarnation without reading the outcome | It reads the outcome first. If the first attempt has not committed, it still has to give up |
| A replica without its state directory exited with another message | Pebble reports a missing file to a reader as corruption | Both paths use one handler |
| The differential test's watch was compacted | etcd keeps one minute of history | Its watches start before the requests |
| The differential test got "request timed out" | A CPU stall caused an election, so the outcome of a call was unknown | After an election it starts again with new stores, at most twice |
| `TestOnlyLockConflictsWaitForDeadNode` blocked | Probably the dead node's `ls -l`: after a stall of 1 s it takes the children lock. A sleep before `ls -l` gave the same failure. The first guess, a lock on the directory, was wrong, since creates do not wait for it | The node looks the names up in descending order |
| `TestPowerLoss`: a workload had no successful operation | 8 s of load was too short on a stalling disk | The round first waits for one success of each workload |
| `mkfs.xfs` blocked for minutes | Given a device, it calls `stat` on every mount point, including another test's stopped node | Format the image file |

These came from reading the tests, and were not seen to fail: windows of 300 ms in the load generator's tests, a fixed
sleep after setting a hook, and `losetup -f` apart from the command that attaches the device.

## The race detector under synctest

In Go 1.26, all timers of a bubble share one race detector context (`unlockAndRun` in `runtime/time.go`). Normally only
the bubble's root goroutine runs timers. But a timer that has already expired runs on the thread that creates or reads
it, so two threads can use that context at once and corrupt it. `wait.Sleep(ctx, 0)` and the in-memory store's requests
without a delay did that.

The callers were found with a build overlay that throws in both of the runtime's paths for an expired timer (`modify`
and `maybeRunChan`). `GOMAXPROCS=1` would also avoid the crash, but gives up real parallelism.

## Overload

With 32 parallel fault tests on 8 cores, the load average passed 160, a store had 90 elections in about two minutes, and
several tests timed out. CI therefore runs half as many parallel tests as there are cores.

## The random fault tests of 0.6.0

One run is the five `*RandomFaults` cases, with the race detector and the default seed, on four cores of a loaded machine. Each run used the latest commit.

| Runs | Load | Result |
|---|---|---|
| 3, before the first fix below | All five at once, two runs beside builds and other tests | 2 runs failed, in 4 cases. Three exceeded a timeout while the store was starved, and in the fourth a rename took 80 s while many other calls took over 20 s. They are attributed to overload, without a proof |
| 18, after it | `runtests -cores 3` | 1 run failed, with the `EBUSY` below, so 89 of 90 cases passed. Two passes had the expected failure E52, which has been fixed since |

That is too few runs to show a failure rate below 5% for a run.

| Symptom | Cause | Fix |
|---|---|---|
| "holds no lock, but has ended", in two CI runs | A product bug. A node's death killed a caller that it was stopping | [The watchdog is the tracer](decisions/tracer-of-stopped-calls.md) |
| `EBUSY` from an untraced rename of a directory, after 5 s beside `signal_callers` | A product bug. A signal ended the stop before a restart, and exposed the errno of the reply. A directed test shows that; the run's records do not exclude a failed attach | The call gets `EINTR` |
| A marked file whose write had only got `EDQUOT` | The node was fenced before the `close`, so the mark was right. The recorder dropped the error of that `close` | It records that error, which needs a fault of its own |
| `TestWriteAfterALostLockMarksALogWithUnsyncedWrites`: a holder was not killed | Probably it had no lock any more. Its second open dropped the first `os.File`, and a forced garbage collection then released the lock in 60 of 60 processes. Without force, none of about 2,000 lost it. A missed descriptor would have caused a search of all mappings, but the node rejoined 40 ms after its other kills | The process keeps its files |

Two findings were left unchanged:

- With 16 runs of that last test on four overloaded cores, the search for lock holders took over 5 s in four. Each of those marked a synced log, because the failed write had stopped waiting for its caller's death. That has been [fixed since](bugs/slow-search-marks-a-synced-log.md).
- `signal_callers` sleeps for about 4 s, but took 55 to 183 s. It probably spends them in `/proc`, and its lane injects no other fault meanwhile.
