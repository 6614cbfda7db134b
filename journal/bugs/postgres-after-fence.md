# PostgreSQL cannot restart after a fence without `lost-writes accept`

- **Found by:** independent test of lost-write marks. 0.4.0 behaves in the same way.
- **How it showed:** after an 8 s pause of its node under `pgbench`, each restart ended in `PANIC: could not fsync file "base/5/16399_fsm": Input/output error`. It started once the 14 marked files were accepted.
- **Cause:** the recovery rewrites a marked file, and the checkpointer syncs it through a descriptor that has not changed it. After a confirmed loss, promise FS-49 requires `EIO` from that `fsync`.
- **Not fixed:** an exception for files that were written again had let PostgreSQL recover, and [hid losses from other programs](new-writable-fsync-hides-a-fenced-loss.md). The runbook and the changelog give the procedure.
- **Test:** `TestDatabaseRecoversFromALossInAFenceWithoutAnAccept` makes the same calls without PostgreSQL, and is expected to fail. It also requires that they succeed after `lost-writes accept`.
