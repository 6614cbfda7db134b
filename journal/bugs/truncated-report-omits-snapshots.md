# A truncated report omitted damaged snapshots

- **Found by:** independent test of the operator's tools.
- **How it showed:** with 110,000 damaged files, `fsck --checksums` named 100,000 of them and no snapshot, although the only snapshot was damaged too. It did print `Further violations are not listed.`
- **Cause:** `maxViolations` applied to all kinds, and the data of snapshots is verified last.
- **Fix:** `damaged-snapshot` is exempt, because each snapshot has at most one. The same case now names the snapshot. The limit for files stays, because it bounds the memory, and the runbook states it.
  `scrub` reads no snapshot at any amount of damage, which the runbook now says too.
- **Test:** `TestTruncatedReportHasEachDamagedSnapshot`.
