# Fences beside a reload

A model tester of the reload's fixes found these. None was a regression.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A job that was fenced between the retirement and the successor's join overwrote the synced output of its retry | Only the adoption of locks required that the predecessor was still a member | So does that of unfinished files. Their descriptors fail as after any fence | `TestWriterThatIsFencedDuringAReloadCannotOverwriteItsRetry` |
| Beside another node's failed fence, a reload hung the mount for 2 minutes, and then ended it | The adoption needs the lock of each unfinished file before the first call | If a member is dead, the old process first takes those locks while calls continue. The reload fails after 30 s | `TestReloadWaitsForAFenceWhileCallsContinue` |
| After a snapshot's restore, a node that was fenced in a reload hung its mount for good | The old process retried a permanent error | It exits | Only the find's script |

- **Remaining:** E541. The fenced node now marks the retry's complete file (E101), which is not traced.
- **Cost:** one read of the members in each attempt to suspend, and two reads in a takeover with unfinished files.
