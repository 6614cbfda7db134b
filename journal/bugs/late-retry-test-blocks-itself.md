# The test of a late retry waits for the commit that it blocks

- **Found by:** a full test run at a load average of 100 to 200. `TestLateRetryOfAStalledChangeBlocksNoOtherCall` hung for 13 minutes, until its nodes were stopped for their stacks.
- **Cause:** the test, not the product. Its proxy blocks one commit of node 0 until a write on node 1 has returned. A congested node uses one commit lane (`getOrdinaryLaneCount`),
  so all of its commits queued behind that one. That included the shared lock in `adoptNotification`, during which node 0 held the ticket that the write needed.
- **Reproduction:** with the lane count forced to 1, the write did not return before the commit was allowed.
- **Fix:** the test waits 10 s for the write. After that it allows the commit, and requires the write and both renames to succeed. The retry is not late in such a run, so the known bug cannot show.
  All other runs make the same assertions as before.
- **Review:** an independent check confirmed the cause, in 3 of 3 runs with one lane. It found the test less strict in one respect: any stall of the write for 10 s now passes, where it used to hang. No promise bounds that wait while a commit is blocked.

## The test could not show its bug

- **Found by:** a review of the first fix, and then by requiring the violation, which showed in 0 of 4 runs.
- **Cause:** two. The early return above skipped the scenario. And the holder never used its file, so it released the idle lock during the test's 1 s sleep, although its recall was blocked.
- **Fix:** the test runs on etcd, whose client always has two lanes, and the early return is gone. The holder keeps using the file. The test asserts that the retry has recalled the lock,
  and still waits for it after the create. The violation showed in 5 of 5 runs.
