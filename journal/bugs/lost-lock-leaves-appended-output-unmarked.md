# `flock LOCK PROGRAM >> log && mv log out` published a partial file (partly open)

- **Found by:** independent test of refused writes, as a limit of [the first fix](lost-lock-refusal-leaves-a-gap.md).
- **How it showed:** after a fence, the lost lock refused the rest of the program's output. The file existed before, so it had no mark.
- **Cause:** only a descriptor whose open had created or truncated the file counted as an output.
- **Fix:** a descriptor that had unsynced writes at the fence counts too, because the refusal cuts its output short. The file must still be unchanged since the fence.
- **Open:** there is no mark if the descriptor had no unsynced write, if another process has changed the file since, or for a shared log. The node cannot tell those from a log
  that the next holder continues, where a mark would fail its rotation.
- **Tests:** `TestWriteAfterALostLockMarksALogWithUnsyncedWrites`, and the expected failure `TestWriteAfterALostLockMarksALogWithoutUnsyncedWrites`.
