# A failed hole punch zeroed data and kept the old timestamps

- **Found by** the independent test of the fixes of preallocation. A regression of [the fix of unaligned punches](new-unaligned-punch-on-full-volume.md).
- **Symptom.** On a full volume with a snapshot, an unaligned `PUNCH_HOLE` got ENOSPC, but most of its range read as zeros, with the old mtime and ctime.
- **Cause.** The cut chunks were published to get blocks for the copy of the last one, although the snapshot held them. Only the last publication of a call set the
  timestamps and cleared the set-user-ID bit, which also affected ranges that are too large for one publication.
- **Fix.** The cut chunks are published early only if that frees enough blocks for the copy. Every publication of `zeroRange` has new timestamps and clears the privileges.
- **Test.** `TestHolePunchThatASnapshotKeepsFromFreeingSpaceChangesNothing`, `TestHolePunchThatFailsAfterAPublicationHasUpdatedTheAttributes`.
- **Cost.** On a full volume, such a punch reads the snapshot holds of each area that it cuts.
- **Limit.** A call that takes several publications is not atomic: a crash, or another writer that takes the freed blocks, can leave a prefix of the range zeroed.
