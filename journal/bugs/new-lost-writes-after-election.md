# `lost-writes` omits a dead node's file after an election

- **Found by** an independent test of recovery beside a second store.
- **Symptom.** After a kill of a writer's node and of the store's leader, the command exited with 0 without the file, in 9 of 10 runs on etcd and 1 of 10 on the bundled store.
- **Cause.** `WaitForFences` took a lease age below the time since its start as proof of a renewal. etcd's new leader extends each lease, which lowers the age, and the age stops growing at the TTL.
- **Fix.** A renewal is proven only by two samples of one lease in one term, 1.1 s apart, between which the age has not grown and is below the TTL.
- **Test.** `TestWaitForFencesOutlastsADeadMemberAfterAnElection`.
