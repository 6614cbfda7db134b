# A mapped store to a preallocation got SIGBUS for a user over quota

- **Found by** the independent test of overcommitted volumes. The admission of preallocated writes caused it; no release has that.
- **Symptom.** On an overcommitted volume with 220 MiB free, the store failed once the owner's quota was lowered below the usage. `pwrite` succeeded.
- **Cause.** `AdmitPageFill` checked the merged counters of all accounts, also for preallocated blocks, which the quota already includes.
- **Fix.** A preallocated fill skips that check. Its credit still comes from the exact usage of the volume.
- **Test.** `TestMappedStoreUsesAPreallocationOverQuotaOnAnOvercommittedVolume`.
