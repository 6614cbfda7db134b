# B50: a racing `O_CREAT` gave EACCES, ESTALE or EEXIST

- **Found by:** the independent tests of names and of programs.
- **How it showed:** 362 of 600 opens in a group's directory failed with EACCES.
- **Cause:** after one lost race, every create of that name skipped the kernel's retry for a minute, and the node's own check knew neither supplementary groups nor
  ACLs. A retry that found another parent got a second ESTALE.
- **Fix:** a create is synchronous if its thread has got ESTALE since its last open. The check uses the thread's groups, the ACL and `CAP_DAC_OVERRIDE`.
  For a hidden caller, `FUSE_CREATE_SUPP_GROUP` reports its membership of the directory's group.
- **Tests:** `TestRacingCreatesOpenOneFile`, `TestRacingCreatesUseSupplementaryGroups`, `TestGrantsAccess`. Both EACCES scripts pass. The ESTALE did not show before the fix either.
- **Open:** the reply to CREATE must be a regular file, so a call that loses its retry to a symbolic link or FIFO gets EEXIST
  (`TestRacesThatOutlastTheKernelsRetry`). A hidden caller that needs a supplementary group other than the directory's can still get EACCES
  (`TestRacingCreatesUseSupplementaryGroups`), because no request has its other groups.
