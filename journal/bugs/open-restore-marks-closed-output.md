# A restore marks a closed output of a failed node (open)

- **Found by:** independent test of restored outputs. The fix in `new-restore-omits-shared-outputs.md` caused it.
- **How it showed:** a node was killed or paused right after `echo complete > tmp`, and another node renamed the file. In 5 of 14 runs, the restore of a snapshot
  taken 1 s later marked the complete file, so that `mv` gave `EIO`. No data was lost, and the live volume had no mark. With a kill 0.2 s after the close, 0 of 6 runs showed it.
- **Cause:** RELEASE deletes the `v` key, after `close` has returned. If the node fails first, the key stays until a live node has fenced it and swept its keys. A restore turns each `v` key into a mark.
- **Why no rule is exact:** until RELEASE, the node has seen the same requests as for a half-written output that is still open, and the store has the same keys.
- **Failed attempt:** to keep the exclusive lock until RELEASE makes the rename wait for the fence, and the test then passed. But a snapshot during that wait has the lock, which a restore
  also turns into a mark, and an output whose lock was idle or recalled still has the key. That adds a stall of 7 to 10 s on the live volume and leaves the mark, so it was dropped.
- **Rejected:** to delete the key in another node's rename, or to ignore a dead node's keys in a restore, removes the mark of a half-written file too.
  `TestRestoreMarksAnOpenOutputOfAKilledNode` covers the latter. The earlier fix stays, because a missing mark is silent, and `lost-writes accept` clears a wrong one.
- **Test:** `TestRestoreMarksNoClosedOutputOfAKilledNode` is expected to fail.
