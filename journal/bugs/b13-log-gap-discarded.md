# B13: a log that does not continue the state is discarded

- **Found by:** independent test of the key store.
- **How it showed:** after a truncated first segment or a flipped bit in Pebble's MANIFEST, a replica voted with a short log, and synced files were
  lost.
- **Cause:** `loadStorage` took every mismatch between log and state for an interrupted snapshot, also when the log started after the state.
- **Fix:** `checkLogStart` refuses that before anything is written. It also covers a missing state beside a log.
- **Test:** `TestReplicaRefusesLogThatDoesNotContinueItsState`.
- **Cost:** A file-level copy of a running replica with such a gap must be emptied.
