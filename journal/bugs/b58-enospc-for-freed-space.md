# B58: ENOSPC for freed or added space

- **Found by** the independent tests of backup and of file data. CI showed the lingering pin once.
- **Symptom.** A user got ENOSPC right after `grow`, and after a deletion beside a dead node. Root got it right after the close and unlink of a large file.
- **Cause.** A renewal used the volume's size from the last poll, and waited 5 s whatever the read horizon. The wait for space skipped pinned orphans, but a pin's deletion is deferred.
- **Fix.** A renewal reads the size, and its timeout starts again while the horizon is stalled. Pinned orphans count for the first 0.7 s of a write.
- **Test.** `TestUserWritesRightAfterAGrowth`, `TestUserWaitsForDeletedSpaceWhileTheReadHorizonIsStalled`, `TestWriteWaitsForThePinOfAClosedFile`. `TestFallocateDoesNotPromiseSpaceTwice` covers `fallocate`.
- **Cost.** ENOSPC beside an open unlinked file comes up to 0.7 s later.
- **Open.** A close that reaches the node later than that can still be missed. A wait in rounds of the horizon failed `TestFullVolumeFailsPromptlyBesideAnOpenOrphanAndAStalledHorizon`.
