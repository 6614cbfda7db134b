# K6: a rollback by less than a generation is not detected (open)

- **Found by** a review of the documents, and reproduced by the independent test of the known bugs.
- **Symptom.** All replica directories are replaced by copies from less than 1 s before a crash of all nodes. The volume mounts without `recover`, and lacks the files of that time.
- **Cause.** The disk gets a generation stamp once a second, and none while it refuses writes. Copies of all replicas look like a moved cluster.
- **No fix within the store is possible.** A call such as `mkdir` changes only the store. After a rollback of all replicas, the store and the disk have the same bytes as after a crash just before that call.
  Requiring `recover` whenever all directories are copies would refuse every moved cluster, and still miss block-level rollbacks and etcd.
- **Attempt.** A prototype wrote the store's revision to the disk after each commit, before its reply. The test then showed no bug in 5 of 5 runs. It was not finished: the tests of `lock` and `alloc` hung and
  the simulation rejected its writes, probably from the prototype's shortcuts. By design it adds a synchronous disk write to every commit, and a node whose disk stalls could release no lock. It brings no file back.
- **Test.** `TestRollbackOfAllReplicasByLessThanAGenerationIsRefused`, expected to fail.

Copies that the replicas can recognize are [now refused](../decisions/rolled-back-replicas.md), and that test is strict.
