# T7: calls that no run recorded under faults

- **Found by** an independent review of the checks against the promises.
- **Symptom.** Most bugs of 0.4.0 needed a call that the recorded workloads never made.
- **Fix.** Two further sets of workloads run under the same faults, so that the default set and its seeds stay as they were. Follower reads no longer exist.

| Test | Records |
|---|---|
| `TestMixedCallsUnderRandomFaults` | Mapped loads and stores, `sendfile`, `copy_file_range`, appends, truncation and links, on one file |
| `TestExtendedCallsUnderRandomFaults` | io_uring, `fallocate`, split appends, `RWF_APPEND`, a byte quota and snapshots |

- **Snapshots** need no model of their own. The audit reads each one after the faults, and its reads enter the history with the interval of `snapshot create`.
- **Checks of the checkers.** `TestCheckRanges`, `TestCheckSplitAppends`, and `TestDivergentMountsFailEveryWorkload` on both sets.
- **Remains.** The extended set runs without a full volume and damaged blocks, because a snapshot would keep both for the rest of the round.
  It sets no inode limit. Neither set runs with hidden callers.
