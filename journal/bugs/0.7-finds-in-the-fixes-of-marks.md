# What the last testers found in the fixes of marks and reloads

Two models tested the upgrade from 0.6.0, and the second round of fixes. The second reran its scripts on the first two fixes below. Nobody has tried to break the three in new ways.

| Find | In 0.6.0 | Result |
|---|---|---|
| After another node had emptied it, an `O_APPEND` output got only the mark of an update, so its partial bytes were readable | No | Fixed. The idle appender's node read the record while the truncating descriptor was open, and stored the file as a shared log. An emptied, idle handle now shares no log. `TestAppendAfterAnotherNodesTruncationIsStillAnOutput` |
| A `link` beside a dirty mapping finished a forked writer's output | No | Fixed: the writeback before a new name confirms a presumed close only for a rename. `TestLinkBesideAMappingLeavesAForkedWriterUnfinished` |
| After a reload from 0.6.0, a database's descriptor counted as an ordinary one, and was marked by `EDQUOT` or a crash | No | Fixed: the import takes the lock request from the field that 0.6.0 exports. `TestImportKeepsALockRequestThatOnlyTheFileStateHas`, and the tester's script with the old program |
| Whole `O_RDWR` files with SAM data, or with a link and an idle child, are marked | No | Open (E106). The error is the safe side of the rule that protects samtools' outputs |
| A stop gives `EIO` to a saved `fsync` that waits for a paused reader | No | Open (E121). The fix that causes it ends a deadlock of two nodes |
| LevelDB deletes its log after one `ENOSPC` at the reserve; a gap between two programs at a quota is readable | Yes | Open (W21, W100) |
| A retry with `O_TRUNC` and `O_APPEND` beside a hung appender makes a shared log, whose partial content is readable | Yes | Open (W101) |
| A list on the command line loses lines; `up` and the mount helper resolve their link; writes stall at the NBD server's descriptor limit | Yes | Open (E321, W301, E322) |
