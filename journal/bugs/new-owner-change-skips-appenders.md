# `chown` of a shared log reaches no write-only descriptor

- **Found by:** independent test of the core. 0.4.0 has the wider bug K30.
- **How it showed:** two nodes appended to a log that a third had open. One second after a `chown` or `setfacl`, the other appender still used the old owner and ACL.
- **Cause:** a round of notifications looked for such descriptors only if the replaced record was newer than the last round. Shared appends cause rounds and leave the record as it is.
- **Fix:** rounds count the noted changes instead of comparing revisions, and the next round takes the owner change. That also covers two commits that are noted out of order.
- **Test:** `TestChownAfterSharedAppendsReachesAWriteOnlyOpener`.
