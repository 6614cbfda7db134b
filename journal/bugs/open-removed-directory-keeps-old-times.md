# A directory that another node has removed keeps old times (open)

- **Found by:** independent test of client programs, by a comparison with a local file system.
- **How it showed:** after another node's `rmdir`, or a rename over the directory, `fstat` gave the link count 0 and the old ctime. The mtime also lacked that node's last changes of the entries. A local removal advances the ctime.
- **Cause:** the removal deletes the directory's record and times at once, so `tryGetAttributes` answers with those that its node has last seen.
- **Why it is open:** no fix was tried. Exact times need an orphan record and a pin for each open directory, which changes the format and adds commits to `opendir`. The time at which the node notices the removal would be wrong too.
- **Test:** a case of `TestDirectoryAfterItsUseByAnotherNode` is expected to fail.
