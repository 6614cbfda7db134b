# `recover` on the NBD server's file misses a node of 0.4

- **Found by:** independent test of upgrades and restores. It is the rest of [an earlier bug](recover-misses-older-node.md).
- **How it showed:** `recover --disk FILE` without fence flags exited with 0, while a paused node that joined after the backup was still switched on. No run showed damage.
- **Cause:** the file fence is the default for a file, and took the absence of its byte locks as proof that no node runs. The server's clients take none.
- **Fix:** the check also tests the `flock` that the NBD server and its children hold, in 0.3 and 0.4 too. A server that starts later has all nodes switched off.
- **Test:** `TestRecoveryOfAnOlderVolumeRefusesAnExportedFile`.
- **Limit:** another program that exports the file, such as an iSCSI target, takes no lock. There the operator must pass the nodes' fence flags.
