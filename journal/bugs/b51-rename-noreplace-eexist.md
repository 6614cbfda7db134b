# B51: the loser of equal `RENAME_NOREPLACE` calls got EEXIST

- **Found by:** the independent test of recovery.
- **How it showed:** in 75 of 1,500 races, in place of ENOENT.
- **Cause:** the winner's rename fell between the kernel's two lookups, and the kernel answered without a request.
- **Fix:** if the target's lookup of such a call finds the inode of its source, it gets ENOENT. The RENAME then decides by name.
- **Tests:** `TestLoserOfEqualRenamesWithoutReplacementGetsENOENT`. The script passes.
- **Open:** a hidden caller's lookups cannot be paired (`TestRacesThatOutlastTheKernelsRetry`).
