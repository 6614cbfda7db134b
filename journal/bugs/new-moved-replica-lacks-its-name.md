# A recently added replica of 0.4 stays `waiting` at a new address

- **Found by:** independent test of upgrades and restores. It concerns the fix of [B12](b12-removed-replica-takes-identity.md).
- **How it showed:** replicas of 0.3 or 0.4 stopped 2 s after a `member add`, and started with this release at new addresses. The added one reported "is not a member", and the others waited for it.
- **Cause:** a directory without `identity` looked for its name only in its checkpoint. An added member gets its name in a later log entry.
- **Fix:** the search continues through the member lists in the log, and takes the first match, because a later one is a replacement. As before, a match by name is not trusted until the other voters have answered.
- **Test:** `TestMovedDirectoryFindsItsOwnerInTheLog`. The original script passes with the binaries of 0.3 and 0.4.0.
