# After `umount -f`, a node marked a file but exited with 0

- **Found by:** the independent test of unmounts and lock records, in some runs with random unmounts.
- **Cause, from reading the code:** `stopNode` ignored each loss that preceded it, and a recall can report the discarded pages between the abort and that call.
- **Fix:** pages that the end of the connection has discarded always count for the exit status (`CountLostBuffersBeforeAbort`).
- **Test:** none fails without the fix. The race showed in none of 72 further forced unmounts of the unfixed code, 30 of them with a queued recall.
  `TestForcedUnmountMarksFileWithDirtyPages` checks the status in the usual order.
