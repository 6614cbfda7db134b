# Four reproductions that give no verdict

These scripts of the independent test of 0.4.0 gave no verdict on 0.5.0, which was put down to load. Run one at a time, they fail in the same way.
Each assumes something that the product no longer does.

| Script | Why it has no verdict | Test |
|---|---|---|
| `store_lost_through_failed_descriptor` | Its writer is the process that lost the lock, so its store gets `SIGBUS` | `TestWritebackThroughAFailedHandleSavesTheStoresOfAnother`, strict, on a simulated kernel |
| `foreign_endpoint_ends_all_mounts` | The added replica joins the real store. The script times out once that replica becomes the leader, because it does not look there | `TestClientIgnoresEndpointOfAnotherCluster`, strict |
| `follower_read_is_stale_after_step_down` | It waits for a follower's lease, and follower reads are removed | `TestIsolatedFollowerAnswersNoRead`, strict |
| `etcd_quota_fails_reads` | The bug is open, and the script does not expect `ENOSPC` from `execve`. `sendfile` gave `ENOSPC`, and the mapping `SIGBUS` | `TestSendfileReadsAtTheQuotaOfEtcd` requires that `read` works, and expects the failure of `sendfile` as known issue E13 |
