# A shared append whose gate closes needs space for two copies

- **Found by:** the work on [the reservation of a write's blocks](write-accepted-without-space.md), on a simulated disk.
- **How it showed:** on a nearly full volume, another node set the mtime of a shared log during the disk write of an accepted append. The `close` gave `ENOSPC`, and the append was discarded.
- **Cause:** the append is then written again under the exclusive lock. The blocks of the first copy stayed allocated until the second had been published.
- **Fix:** the first copy is discarded as soon as the node has the lock, so the wait for space finds its blocks. It is not discarded earlier, because the gate can open again.
- **Still open:** another writer can take those blocks first, and the compaction that precedes the lock reserves none.
- **Tests:** `TestSharedAppendIsKeptWhenItsGateClosesOnAFullVolume`. Expected to fail: `TestSharedAppendIsKeptWhenItsGateClosesBesideAnotherWriter`.
- **Since 0.6.0:** [this decision](../decisions/retained-writes.md) replaces what is open above.
