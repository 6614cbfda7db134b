# The test of a late retry waits for the commit that it blocks

- **Found by:** a full test run at a load average of 100 to 200. `TestLateRetryOfAStalledChangeBlocksNoOtherCall` hung for 13 minutes, until its nodes were stopped for their stacks.
- **Cause:** the test, not the product. Its proxy blocks one commit of node 0 until a write on node 1 has returned. A congested node uses one commit lane (`getOrdinaryLaneCount`),
  so all of its commits queued behind that one. That included the shared lock in `adoptNotification`, during which node 0 held the ticket that the write needed.
- **Reproduction:** with the lane count forced to 1, the write did not return before the commit was allowed.
- **Fix:** the test waits 10 s for the write. After that it allows the commit, and requires the write and both renames to succeed. The retry is not late in such a run, so the known bug cannot show.
  All other runs make the same assertions as before.
- **Review:** an independent check confirmed the cause, in 3 of 3 runs with one lane. It found the test less strict in one respect: any stall of the write for 10 s now passes, where it used to hang. No promise bounds that wait while a commit is blocked.
