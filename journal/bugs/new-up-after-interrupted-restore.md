# A local cluster could not start after an interrupted `snapshot restore` and `down`

- **Found by:** independent test of the operator's tools. 0.4.0 has it too.
- **How it showed:** `up` asked for the restore to be repeated, but stopped the replicas, so the restore could not reach the store.
- **Cause:** a failed `up` kept the replicas only for `recover`.
- **Fix:** it also keeps them for an incomplete restore. To apply `--store-only` to an existing directory would work too, but `up` promises to keep that directory's settings.
- **Test:** `TestInterruptedRestoreCanBeRepeatedAfterDown`.
