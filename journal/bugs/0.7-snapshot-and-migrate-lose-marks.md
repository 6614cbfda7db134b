# Snapshots, restores and `migrate` each had their own idea of a mark

- **Found by:** a model tester of the operator's tools.
- **How it showed:** a snapshot taken after the death of all nodes served a partial output. A restore dropped the mark of a write that had failed on a stopped node's mount, or applied it to an older, complete file. `migrate` lost such a mark if it followed the copy.
- **Cause:** only `lost-writes` knew of mark requests. `snapshot create` took a member's alive key for its life, although that key lasts an hour without a peer.
- **Fix:** mark requests are one of `meta.FileClasses`, so a snapshot has them and a restore replaces them. `completeness.ApplyStoredMarks` judges a record for `lost-writes` and snapshot mounts. A snapshot asks `membership.ListMembers`, as `status` does. The commit that retires the source of `migrate` requires that no request is newer than the copy.
- **Test:** `TestSnapshotAfterTheDeathOfAllNodesFailsTheirOutputs`, `TestSnapshotHasExactlyTheMarkRequestsOfItsRevision`, `TestMigrate/a_mark_request_after_the_copy`.
- **Cost:** `snapshot create` reads each member's lease age. A request during `migrate` fails that run, which has to be repeated.
- **Rejected or left open:** if the segment with the requests is damaged, a snapshot mount logs that and serves the files without them. Failing the mount would make every intact file unreadable. Snapshots from 0.6.0 have no requests.
