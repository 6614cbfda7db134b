# At a clean stop, accepted writes waited behind marks (partly open)

- **Found by:** independent test of the marks at a stop. [The fix for unmarked outputs](clean-stop-leaves-no-mark.md) caused it.
- **How it showed:** a node had 300 open outputs whose locks a paused node held. Its stop took 7.3 s. With `SIGKILL` after 3 s, only 5 and 6 of 20 unrelated buffered logs were saved.
- **Cause:** each mark waited for its file's lock in one of the 64 goroutines of `publishAll`.
- **Fix:** a first pass publishes all writes, and releases the exclusive locks. The marks that need another lock follow after it has ended. The same case now saves 20 of 20 logs.
- **Open:** the exit still waits for the paused node's fence. Without that wait, a partial file would have no mark.
- **Tests:** `TestStopPublishesWritesBeforeAMarkWaitsForAPausedNode`, and the expected failure `TestStopDoesNotWaitForAPausedNode`.
