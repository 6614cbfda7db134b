# At a clean stop, accepted writes waited behind blocked shared appends

- **Found by:** independent test of the stop and the writeback probe. It predates [the fix for the marks](stop-marks-delay-publication.md), which did not cover it.
- **How it showed:** a node had buffered shared appends to 200 logs whose exclusive locks a paused node held. With `SIGKILL` 3 s after `SIGTERM`, only 8 to 13 of 20 unrelated buffered logs were saved. The others were marked.
- **Cause:** a shared append to a file whose gate is closed waits for the lock, and did so in one of the 64 goroutines of `publishAll`.
- **Fix:** inodes with pending shared appends do not count toward that limit. A node cannot tell in advance which of them will wait, so each gets its own goroutine, as in every maintenance pass. The same case saved 20 of 20 logs in three runs.
- **Unchanged:** the blocked appends themselves, and the exit, wait for the paused node's fence.
- **Test:** `TestStopPublishesWritesWhileSharedAppendsWaitForAPausedNode` fails without the fix.
