# K36: snapshot create stalled writers

- **Found by** a measurement with 40 million files.
- **Symptom.** The writers' p99 rose to 33 s.
- **Cause.** No free was merged until the image was scanned, so the volume filled up. That is inferred.
- **Fix.** Merges continue, and save provisional holds. [snapshots.md](../snapshots.md#forty-million-files) has the later run with a p99 of 45 ms.
- **Test.** `TestSpaceIsReusedWhileASnapshotIsBeingCreated`.
