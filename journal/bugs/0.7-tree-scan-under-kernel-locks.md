Status: fixed, except for callers that cannot be stopped (E33).

# The retry of a stalled rename waited under the kernel's locks

A model tester measured it: the rename of 16 million files blocked lookups in the parent, and other renames on two nodes, for 27 s.
The first attempt stalls after 50 ms, and `Reserve` scans the tree without a lock. But it discarded the result, and the kernel's retry, which had no stall rule, scanned again.

- The pending retry now keeps the results of `Reserve`.
- A retry of a link, removal or rename that lasts 1 s is cancelled, and its caller is restarted. The timeout doubles for that thread, so a slow store causes no livelock.
  With 50 ms, as in the first attempt, a retry would keep losing its position in the queue of a contended lock.

A later call must not use those results, and FUSE does not mark a request as a retry. These were considered:

| Option | Verdict |
|---|---|
| The same thread and names | A loop around `RENAME_NOREPLACE` has both, and its retry fails without a request |
| A `ptrace` stop at the end of the call | Exact, but its pending signal would interrupt each later request of the call, and the broadcast could not stop the caller again |
| **The same registers and paths, one lookup of the source, no failed lookup, and no return seen in `/proc` at intervals of 10 ms** | Chosen |

One case escapes these checks: a directory on the path loses its search permission during the scan and regains it, while the thread repeats the identical call without blocking in another one.

Tests: `TestRenameScansItsTreeWithoutTheKernelsLocks`, and `TestLateRetryOfAStalledChangeBlocksNoOtherCall`, which was an expected failure. `TestRepeatedRenameScansItsTreeAgain` covers the later call.
