# K6: a rollback by less than a generation is not detected (open)

- **Found by** a review of the documents, and reproduced by the independent test of the known bugs.
- **Symptom.** All replica directories are replaced by copies from less than 1 s before a crash of all nodes. The volume mounts without `recover`, and lacks the files of that time.
- **Cause.** The disk gets a generation stamp once a second, and none while it refuses writes. Copies of all replicas look like a moved cluster.
- **Rejected, by reasoning.** A stamp before each reply adds a synchronous disk write to every commit. Requiring `recover` whenever all directories are copies also refuses
  every cluster that was moved to new disks. Neither brings the files back.
- **Test.** `TestRollbackOfAllReplicasByLessThanAGenerationIsRefused`, expected to fail.
