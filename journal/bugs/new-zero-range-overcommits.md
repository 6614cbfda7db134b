# ZERO_RANGE reserved blocks that a snapshot kept

- **Found by** an independent test of the new preallocation code.
- **Symptom.** Another user's write into its own preallocation got ENOSPC, and its file lost writes.
- **Cause.** Only blocks that were unwritten before the call were admitted. The zeroed ones became reserved, although they stayed in use.
- **Fix.** They are admitted and confirmed as replaced blocks. An overwrite in a partly preallocated chunk is charged too.
- **Test.** `TestZeroRangeDoesNotReserveTheBlocksOfASnapshot`.
- **Cost.** If the confirmation fails, the call gives ENOSPC with the range zeroed and unreserved.
