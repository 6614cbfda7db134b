# B51: the loser of equal `RENAME_NOREPLACE` calls got EEXIST

- **Found by:** the independent test of recovery.
- **How it showed:** in 75 of 1,500 races, in place of ENOENT.
- **Cause:** the winner's rename fell between the kernel's two lookups, and the kernel answered without a request.
- **Fix:** if the target's lookup of such a call finds the inode of its source, it gets ENOENT. The RENAME then decides by name.
- **Tests:** `TestLoserOfEqualRenamesWithoutReplacementGetsENOENT`. The script passes.
- **Open:** a hidden caller's lookups cannot be paired (`TestRacesThatOutlastTheKernelsRetry`).
- **Failed attempt:** ESTALE for such a hidden lookup, as for a FIFO. The EEXIST did not show, but that uses up the retry of ordinary calls. Under CPU load, 1 of 8,718 racing renames
  failed with ESTALE (0 of 7,900 without it), and the readers of a republished file made 3,276 opens in place of 7,456.
