# T8, T9: tests that were weakened, removed or skipped

- **Found by** an independent review of the checks against the promises.

| Finding | Outcome |
|---|---|
| The dead node's lookups avoid a children lock | Kept, since edits are documented to wait for that lock. `TestCreatesAndReadsDoNotWaitForDeadChildrenLock` covers the other case |
| The recorder ignores errors of its directory | Each client's open of it is recorded, so that an error needs a fault |
| A rival's head start fell to 10 ms | Kept, since a reservation expires by design. `TestUnusedReservationDoesNotBlockACompetingNode` covers the late retry |
| Fewer concurrent frame calls | Restored |
| `fsx -c` was dropped | Not restored: it drops the caches of the whole machine |
| The simulation removes all files before it looks for leftover keys | Unchanged. Half of the seeds with a large volume remove nothing |
| A page fill during a recall | `TestPageFillDuringTheRecallOfReadOnlyPagesDoesNotDeadlock`. The fill now waits and the recall avoids its page, so the test models the page lock |
| A blocked request of a series | `TestBlockedRequestOfASeriesDoesNotStopTheNode`, on real mounts |
| `execve` after a truncation | Restored. It can fail only on older kernels |
| EOPNOTSUPP skipped the tests of `RWF_NOAPPEND` | They ask the kernel on a memfd. With io_uring the node refuses the flag, which a test of its own asserts |
| The remount without root is skipped | `TestKnownBugUnprivilegedRestartExposesTheUnderlyingDirectory` runs that case in a guest, and is expected to fail |
