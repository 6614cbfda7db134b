# B30: `up` of a copied cluster used the original's store

- **Found by** the independent test of deployment.
- **Symptom.** `up` of the copy exited with 0, and a write in it damaged the original's files.
- **Cause.** The probe of a replica accepted the answer of whichever process had its port.
- **Fix.** Stored IDs cannot tell a copy from its original. So a cluster's daemons hold a host-wide lock for its ports, and `up` and `--dir` refuse a directory that is down while
  that lock is held. `up` also tests each port of a replica before it starts any.
- **Tests.** `TestCopiedClusterDoesNotUseTheOriginalStore`, `TestUpRefusesBoundReplicaPort`.
