# Tests measure durations on a control cluster

CI failed 37 of 2,068 tests under about 50% steal time. Real-time busy loops that took each CPU for 20 to 130 ms at a time reproduced about half of those that it had named. Six causes were bugs of the product.

| Option for a limit on elapsed time | Result |
|---|---|
| Count the event instead, as the keys of a stat's reads | Used where one exists |
| Restart the timeout at each sign of progress | **Rejected in review:** a stall of 5 s in each round passes, and so does a loop with I/O |
| Count the steps of a control on the same cluster | **Rejected in review:** a stall that also blocks the control is unbounded |
| Subtract the steal time of `/proc/stat` | Not built. It omits the time in a run queue |
| `testfs.ControlClock`, a small load on a cluster of its own | Chosen. `TestStoresAfterRemoteResizesAreKept` took 56 s and 156 s in two runs, and 45 s and 55 s on that clock |

**Limit.** On a starved host that clock also shortens a stall of a fixed length, so only an idle host detects one near the limit.
`TestRenameDoesNotStallBesideFallocateAndRemoteAppends` no longer fails without `noteLockedFiles`, because the timeout of its bug is gone.
