# B61: a seek after an interrupted `rewinddir` crashed the node

- **Found by:** the independent tests of names and of programs.
- **How it showed:** `panic: index out of range`.
- **Cause:** the rewind cleared the listed names before its read, and kept the old page when that failed.
- **Fix:** it clears both, so the next read starts afresh.
- **Tests:** `TestListingContinuesAfterAnInterruptedRewind`. The script passes.
