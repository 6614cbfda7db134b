# The sample volume of the tests has an allocation record without an area owner

- **Found by** repeated runs of `TestInterruptedSnapshotCommands`.
- **Symptom.** In three subtests, fsck reported that `/large` had overwritten the block of `/small`.
- **Cause.** The fixture logs a free and a later allocation of that block, but left its area unowned. A member that claimed the area
  between the merges of the two logs saw the block as free. A crash does not leave that state, because the merge deletes an owner
  only after the allocations. The race showed once a write claimed all its areas at its start.
- **Fix.** `CreateSample` records the revoked incarnation as the owner. No assertion changes.
- **Test.** `TestInterruptedSnapshotCommands`, which depends on the race to show it.
