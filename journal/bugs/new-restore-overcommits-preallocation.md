# Writes to a restored preallocation were accepted, and then discarded

- **Found by** the independent test of the operator's tools.
- **Symptom.** On a volume of 512 MiB: a `fallocate` of 300 MiB, a snapshot, writes, a second snapshot, and a restore of the first. Over 200 MiB of writes were accepted, `fsync` gave ENOSPC, and all were discarded.
- **Cause.** Preallocated blocks were admitted without a check. But a restore revives a preallocation whose space a later snapshot holds.
- **Fix.** While stored, held and preallocated blocks exceed the volume, or a volume with snapshots is being counted, writes and page faults take a credit for preallocated blocks.
  Its limit applies to the stored and held blocks. Refusing the restore would withhold the files, and dropping the preallocation would lose it although deleting the later snapshot makes room.
- **Test.** `TestAcceptedWritesAreKeptAfterARestoreOvercommitsTheVolume`.
- **Cost.** In that state, such writes are published at each renewal of the credit.
- **Open.** The `write` that does not fit gets ENOSPC, because the space does not exist.
