Status: a record of an independent, model-made review of b0b4955..48df01a1. It omits removed tests, and the tolerances for E52 and E55. The last section covers the later speed changes.

# Changed fault tests and promises of 0.6.0

The claim under review was that no fault test's limits, timing, workload or seed changed, and that no promise was weakened. **It does not hold as stated.**
The flags' defaults, seeds, fault schedule, `recoveryTimeout` and the takeover's limit of 10 s are unchanged, and so are P1 to P5.
Several workloads and faults changed with documented behavior, three checks became weaker than that required, and lesser promises were withdrawn.

The verdicts are: *same* (at least as strict), *required* (by a documented change of behavior), and *weaker*. They come from the diffs; no mutants of the product were run.

## Tests

| Commit | Change | Verdict |
|---|---|---|
| 581f99ad, 621d5c9e | The directed fault tests and `test/harness` set `--fence-grace` to 5 s. The default is 2 minutes | Required for tests that wait for the fence of an idle node: it keeps their timing. **Weaker** for the takeover's limit, since the grace could end the lease in place of the waiting call. **Restored:** both `TestTakeoverBesideALeaderFailure` tests use the default. The other directed tests still do not |
| 581f99ad, 621d5c9e | Random faults and the simulation use a long grace for odd seeds | Required, and changes what those seeds do. With the default seed, the etcd, mixed and container runs have the long grace, and the bundled store's and the extended run the short one |
| a33e49a6, 9ffb58bb, dde8cfa5 | The checker permits `EIO` from a read, and one more byte in a `stat`, after a failed writer | Required for outputs. **Weaker** for logs: any failed append excused all later reads of that log on every node, although a shared log must stay readable. **Restored** for writers that start after the appending node has changed twice |
| a33e49a6, 2c86c6f4 | The audit accepts an unreadable file before it reads. A snapshot's audit omits such a file | Required. The audit then checks all content; the snapshot's audit cannot |
| 710daab8 | `TestOneOfTwoEqualRenamesSucceeds` disables the rename broadcast and the restart of lookups | **Weaker** for a file, FIFO and socket, which need no hook. **Restored.** Required for the directory, whose rename would wait for the blocked lookup |
| 710daab8 | `TestDirectoryThatIsMovedTwiceDuringARemovalStaysUsable` has the same hook | Required for the same reason, but it no longer tests the shipped configuration. Without the hook, it and the directory case above end with `EIO`, because each blocks a lookup until the rename that waits for it has returned |
| 005f1dc6 | `TestOnlyLockConflictsWaitForDeadNode` expects the read of a dead writer's log to wait, and then fail | Required. It withdraws FT-9 below |
| bed88908, 6d933ae0 | `TestChangeAfterFailedPublication` ends its disk error, and expects retained writes. It dropped a second truncation | Required. That assertion still holds, and is back |
| The same | `TestSQLiteCommitSurvivesAFailedWriteOfItsIndex` ends its disk error after 12 s | Required, since the commit now waits. It must now succeed |
| 0e9c8bcf | `TestStalledRingAppendStaysWhole` uses `write`, as `TestStalledAppendStaysWhole`. The killed prober submits an overwrite in place of an append | Required: those appends are refused. The second is no longer an expected failure |
| 0e9c8bcf | The tests of stalled appends evict the buffer after its admission | Same. They now assert that they reach their scenario |
| da3d5223 | The workload repeats a refused io_uring append with `write` | Required. The history passed even if every such append was refused. **Restored:** 50 refusals now need an accepted append. One run had 54 and 184 |
| 3760d84c, 40eac1a7, e1ab3a55 | Locks are taken in worker processes, and a holder may be killed at a fault | Required. The excuse of `EIO` for any change by a former holder is gone |
| 161fa042 | `TestHiddenCallersUnderRandomFaults` runs its clients inside the container | Required: hidden callers are refused, which it asserts |
| a2d6ef3a | The test of a late retry runs on etcd, keeps its file in use, and has no early return | Same. The old one could not show E33. **Restored** for the bundled store: it runs on both |
| d924efca | `TestLateReturnOfAnAttributeChangeKeepsARemoteAppend` detects the commit with `AT_STATX_DONT_SYNC` | Same. Only its trigger changed |
| 4aa9e90f | A new test polls the kernel's cached size | Same. Only its setup changed, and b0b4955 lacks the test |
| 595fd08f, a052c88e, d772b971 | No tolerated error patterns; a strict takeover on etcd; scenarios that must be reached | Same or stricter |
| 9f2b7ed0 | `TestWriteSurvivesTheResumeOfAMachineImage` lets the resumed replica reach the leader, and waited 3 s for a wrong value in place of 30 s | The old scenario is now an assumption, with a test of its own. The 30 s are **restored** |
| 4b6833a1 | The simulation accepts a write of the probe block | Required. It is one block that nobody reads, and the check of P4 precedes it |
| ced2fcae, 3b252490 | The simulation accepts an incomplete file and compares its data. A fault beyond the end is a read without data | Required. A mark still needs a fault of a writer |
| 621d5c9e, cedd4a1a | More invariants and classes of leftover keys | Stricter |
| 1a2bb790 | It changes the product, and no test | Same |
| 57f357df | Removal of the reclaim | Same. `test/simulation` equals its state before a5d2518d. It also reverted two unrelated fixes, which 9a80773b restored |
| ff5dad97 | `-short` skips the tests that run programs | Same. `.ci/run` runs all, with the race detector |

Each change of the product also changes what a simulation seed does, so a seed that failed earlier is no regression test.

## Promises

The IDs are those of the [check of 0.4](../promise-check-0.4.md). Each row is documented in the manual, and each promises less than b0b4955 did.

| Promise | At 48df01a1 |
|---|---|
| FS-50, FT-2, FT-3: reads of a marked file succeed, so another node's loss fails no read | Reads of an incomplete output give `EIO` on all nodes until an accept. After a duplicate's `close`, the saved bytes are readable, but not the end of the file |
| FS-4: other nodes see only a state that the file really had | `stat` of an incomplete output counts one more byte. `docs/consistency.md` has both sentences |
| FT-8, FT-9: opens, reads and `stat` wait for a dead writer only if it had the file mapped | They also wait for its unfinished output. Each `chown` and directory rename waits for any dead member |
| FT-12: a process survives its node's fence, with failed descriptors | Holders of advisory locks and their descendants are killed |
| FS-17, FS-33: io_uring and `io_submit` appends work | Large ones, those after another node's append, and some other transfers give `EOPNOTSUPP` |
| OP-7, OP-8: a node needs no root, and serves callers outside its PID namespace | It needs root, and refuses them |
| FT-7, FT-16: space is reused after 10 s, and an ignored recall ends a lease after 30 s | Up to 2 minutes unless a write needs the space, and up to 3 beside a failing disk. A fenced host keeps space until its release |
| FS-14: a race causes no error | A truncation, `rename` or `link` can give `EBUSY` |
| KS-14: mixed clusters with 0.3 or 0.4 | The store must stop once |
| AS-3: four overrides | Five, with `fence release` |
| Known issues that broke P1 | A resumed memory image and an unseen rollback are now only assumptions, which AS-2 already made. The hypervisor's pause is a newly stated exception to AS-4 |

The assumption that a fence works is weaker, which strengthens P4. E11 still refers to a promised 10 s, while `docs/consistency.md` says 3 to 5 s; `TestTakeoverBesideALeaderFailure` asserts only the former.

## Decisions without a journal file

| Decision | What exists |
|---|---|
| The checker's exemptions for unfinished outputs | Commit messages, and paragraphs in [the promise check](../promise-check-0.6.md) |
| The short grace in the tests | One line there |
| Format 4, without a rolling upgrade | [Written since](../decisions/format-4.md) |
| Packages `kvproto` and `volume` | Commit messages |

The files on mixed versions, the mount point, NBD's TLS and disk outages have options, but record no failed attempt.
The prototypes of a [takeover after a crash](../decisions/reload.md#after-a-crash) and of [`EBUSY` for truncations](../decisions/mapped-resize.md) name no commit.

## Gains without alternating runs of that change alone

The changelog of 0.6.0 claims no gain in speed. `docs/performance.md` alternates whole versions, so its one gain, 1.5 s against 1.7 s for `echo x > NEW`, belongs to no single change.

| Claim | Evidence |
|---|---|
| [A takeover](../decisions/silent-members.md) takes 3.1 to 5.1 s, down from 7.3; the manual says 3 to 5 s | Six runs of three faults, and one earlier figure |
| [Two changes](../decisions/cost-of-the-last-close.md) help the open loop | Timed together, each series against 0.5.0 and not against the other |
| [Only the last save notifies](../decisions/append-position.md): about 3,800 records/s, up from 151 | Separate series. The alternating one compares it with no notifications |
| [A slow leader hands over](../decisions/slow-machines.md): 1,110 files/s, up from 209 | One run each |
| [One snapshot](../decisions/replica-catch-up.md) in place of four | One old run, and three new |
| [Failing fast](../decisions/retained-writes.md): 15 s, down from 103 | One run each |
| [The test runner](../decisions/one-process-for-each-test.md): 496 s for all tests, where one package took 1,771 | Separate runs on a shared machine |
| [Fewer commits](../decisions/unfinished-outputs.md) for a new file | Counts, most of them from the prototype |

Most of the journal's new timings are from a loaded machine, and omit the steal time.

## The speed changes

A second independent, model-made review covers the commits below. It found no lost data, stale answer or broken fence. Unless a row names a run, the verdict comes from reading.

| Commit | What was checked |
|---|---|
| c8b85beb | A fence waits for each admitted write, and a new connection for all requests of the old one. Each write has its own `O_DSYNC` description. Overlapping writes are no longer ordered; the client never abandons a write on a connection that it keeps. Requests, options and buffers are bounded. `TestNBDServerConfirmsNoFailedWrite` passes |
| c0b14fbd, d52c5c2d | Each writer clones the record, which drops the content revision, and a restore encodes each inode again. `TestContentLockHidesNoLinkAndNoLaterWrite` is new. A temporary test on three mounts compared reads, mappings, sizes and link counts with a model after 2,439 random overwrites, truncations, punches, appends, mapped stores, links and unlinks, without faults |
| 20e66175, 193737fc | The cursor under a second merger, a copy, a repair and fsck, and a state without one. A converted volume keeps its layout and superblock |
| 645eaf1e, cffb53c7 | Each way to subscribe probes the creator or recalls its lock. A temporary test confirmed that for an open with `O_WRONLY` and `O_APPEND`. The review missed that a fenced truncation failed the handles of the next incarnation, which 4def0f1b fixes |
| 2de47c7c, 8259328b, 3e5fc3ca | Conditions of each commit, and races with a recall, a cancellation and a reload |
| c88ca39c, 3ec0ca15, 81486401 | The diffs only |

| Commit | Changed test | Verdict |
|---|---|---|
| c8b85beb | `TestNBDFenceDrainsRunningWrite` delays its write with a hook, and `TestDelayedRequestCannotUndoFence` reads the switch | Same. The first fails on a mutant whose fence does not wait |
| 31c6ae37 | Two tests of the client's limits in `internal/kv` | Required, since latency no longer lowers the limits |
| a16635ee | The random faults require the exit of a killed node | Stricter: `killAll` and `restartEverything` are as before the tolerance for E52 |
| 539db8ab, 61b03341 | Tests find the watchdog among short-lived children | Required. `findWatchdog` would have failed if one thread had two children, and now reads each |
| 193737fc | `TestWritesUseFreeSpaceBesideACompaction` has 4 MiB more disk | Same: the new member slots take those |
| 1d93aafc | The checker accepts a mark after `EDQUOT` and a failed close | Same: that close needs a fault of its own |
| 99965c10 | One case of `TestParentThatTheNodeCannotCorrectIsRefused` uses a covered mount point | Required, since the long path now works. It needs root |
| c25fcad8 | The simulation allows the first step of a hole punch on a small volume | Weaker than before, together with a new sentence in `docs/posix.md`, but [ext4 does the same](#control-for-the-hole-punch) |

## Control for the hole punch

On ext4, zeroing is not atomic for a reader, and a punch or `ZERO_RANGE` that fails with `ENOSPC` can have a partial effect. Each column is one run on Linux 7.3,
on a loop-mounted image of 160 MiB with 4 KiB blocks, with buffered I/O and default mount options.

- **Readers.** For 2 s, one process writes and syncs 256 KiB, and then zeroes 200,000 bytes at offset 1,000. Another reads that range with one `pread`.
  A shared counter excludes each read that overlaps the write.
- **Full volume.** 1,500 files of 64 KiB have holes at blocks 1, 3 and 5, so that their four extents fill the inode. Another file takes all free space.
  Each file then gets one call for a whole block and 100 bytes on either side, which splits an extent, and the range is read back.
  `PUNCH_HOLE` covers block 9. After another fill, `ZERO_RANGE` covers block 12, and after a third, 1 MiB from within block 14.

| Case | Default features | `bigalloc`, 64 KiB clusters |
|---|---|---|
| Reads beside `PUNCH_HOLE` with both old bytes and zeros | 102 of 324 | 226 of 1,105 |
| The same beside `ZERO_RANGE` | 359 of 664 | 403 of 1,220 |
| `PUNCH_HOLE` fails with `ENOSPC` | 681 of 1,500, each partly zeroed | 1,449 of 1,500, each partly zeroed |
| `ZERO_RANGE` within the file fails | 0 of 1,500 | 0 of 1,500 |
| `ZERO_RANGE` past the end fails with `ENOSPC` | All 1,500, without an effect on the data | The same |
| The same from the start of block 14, in a later run | All 1,500, and each had zeroed the existing data of its range | No result: that run exceeded its timeout |

The triggers differ: the ext4 punch needs a block for the extent tree, and leasefs needs blocks for a copy of the last chunk.
The later run repeated the other counts of the full volume exactly. The control does not show that ext4 fails as often as leasefs.

## The fenced truncation

4def0f1b fails only the handles that were open before a fenced truncation. `TestFencedTruncatingOpenFailsOnlyEarlierWriters` fails with that commit reverted,
and on a mutant that fails no handle. No caller's hook runs between a fenced commit's release of the inode's mutex and the failure of the handles.
The test therefore pauses the open after a conflict of its commit. The next attempt gets `ErrFenced`, and takes the same branch.
