# The close of an unlinked `flock` file deadlocks with a write that waits for space

- **Found by** an independent test of the fixes for full volumes. It is a regression of 9853f1a, which no release has.
- **Symptom.** A `write` on a full volume got `ENOSPC` after 74 to 87 s. The node's other unlocks, and another node's `chmod` of the output, waited as long.
- **Cause.** After the RELEASE, the write waited for the deletion of the orphan's pin while it held its own inode's mutex. The close needs that mutex, because its unlock publishes the node's other files.
- **Fix.** That part of 9853f1a is undone: a handle counts as open until its `Close` has ended, and only the commit of the pin's deletion is awaited. An exception for handles with locks would not suffice,
  because `Close` also takes the orphan's own mutex, and a compaction of that file can wait for space. The original script now gets `ENOSPC` after 0.7 s, in 3 of 3 runs.
- **Cost.** As in 0.4.0, a write gets `ENOSPC` if its own node takes over 0.7 s to close the orphan whose space it needs.
- **Tests.** `TestCloseOfALockedOrphanDoesNotDelayENOSPC` took 69 simulated seconds before. Expected to fail: `TestWriteWaitsForASlowCloseOfAnOrphan`.
