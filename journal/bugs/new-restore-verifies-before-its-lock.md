# `snapshot restore` admitted mounts while it verified the snapshot

- **Found by** an independent test of the operator's tools.
- **Symptom.** A node mounted, saved a file and unmounted after the command had started. The restore discarded that file and exited with 0.
- **Cause.** The verification, which reads the whole snapshot, preceded the lock.
- **Fix.** Only the lookup of the snapshot precedes it.
- **Test.** `TestRestoreLocksTheVolumeBeforeItReadsTheSnapshot`.
