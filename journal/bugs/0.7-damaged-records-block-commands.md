# A dangling entry or a corrupt member record blocked its own removal

- **Found by:** a model tester of the operator's tools, which injected the damage.
- **How it showed:** `rm` of a name whose inode was absent never returned, and blocked its directory. With one member record that did not decode, every mount, `fence`, `recover` and `fsck --repair` failed.
- **Cause:** `EditBound` took any absent inode for a concurrent removal, and retried. Every listing of members fails on such a record, and nothing could replace it.
- **Fix:** the transaction fails with `EIO` if one read shows the unchanged entry without its inode. `fence NODE` and `recover` replace the record with its copy in the member's slot on the disk, and then fence as usual.
- **Test:** `TestRemovalOfADanglingEntryFails`, `TestCorruptMemberRecordCanBeFenced`.
- **Cost:** one more read when a change loses the race with a removal, and one in `fence`.
- **Rejected or left open:** deleting the record would revoke a member without a fence. A member that never wrote its slot, such as one of 0.4, still cannot be restored.
