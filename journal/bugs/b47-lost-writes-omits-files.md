# B47: `lost-writes` omits files

- **Found by:** independent tests of backups and of the deployment.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After `snapshot restore`, the file of a writer that had been idle for 10 s was not marked | Its lock, the only evidence, had been released as idle | The lock stays while a descriptor that has changed the file is open. `WriterIsClean` [does not count](new-restored-store-trusts-clean-writer.md) after a restore | `TestRestoreMarksAFileWhoseWriterWasIdle` |
| A shared log was listed only after the next mount | The command ignored appender keys | It counts those of revoked incarnations | `TestListingHasTheFileOfARevokedAppender` |
| After the upgrade, a shared log of crashed 0.3 nodes was not listed | 0.3 writes no appender keys | The converting mount writes one for each open gate | `TestUpgradeOfVersion1RecordsAnAppenderForEachOpenGate` |

- **Cost:** other nodes read a file without leases for as long as its writer keeps it open. A log that 0.3 nodes shared until just before a clean stop is marked too.

## After a recall

Another node's recall, as for a `chmod`, also ends the lock, so a snapshot or backup from then until the next write had no evidence. That release now writes
an open-writer key, which the last close deletes. A recovery turns it into the appender key of a revoked node, and an ordinary crash only sweeps it.

- **Test:** `TestRestoreMarksAFileWhoseWriterHadLostItsLockToARecall`.
- **Cost:** one more commit at the close of a file whose lock was recalled between a write and that close.
