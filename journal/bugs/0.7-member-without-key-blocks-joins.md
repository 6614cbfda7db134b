# One member without a reservation key failed each mount and reload

- **Found by** a model tester of this release's fixes. 95ef8056 caused it.
- **Symptom.** The disk lost its reservations while the oldest node's path was stalled. Healthy hosts then reported that their disk may be a clone.
- **Cause.** The check for a clone stopped at the first running member whose key was missing.
- **Fix.** The key of any running member suffices. A reload continues a mount that has passed the check, so a missing key does not fail it.
- **Test.** `TestMemberWithoutAKeyBlocksNoJoinOnTheSameDisk`.
- **Limits.** If no running member has a key, the disk looks like a clone, and a new mount is refused: E222. A reload whose configuration now names a clone is detected only by the WWID.
