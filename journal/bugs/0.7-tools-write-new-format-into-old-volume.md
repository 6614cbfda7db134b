# `migrate` and `fsck --repair` wrote format 4 into an older volume

- **Found by:** a model tester of the operator's tools, by reading; another reproduced it.
- **How it showed:** a node of 0.5 died with a file's lock, and 0.6.0 migrated the volume. 0.5 mounted the target, gave `EIO` for the synced file, and its repair moved that to `lost+found`.
- **Cause:** both commands decode and encode inodes, which sets flags of version 4, but left the volume's version unchanged.
- **Fix:** the version is raised before the first such inode is usable. `migrate` converts only its copy, so a refused run leaves the source as it was. A repair converts before its first change, and not without a violation. They, a join and `recover` share `migrate.ConvertKeys`.
- **Test:** `TestMigrate/an_older_format_version`, and `TestRepairConvertsFormat1OnlyBeforeItChangesTheVolume`. That replaces a test which required an unconverted volume after a repair.
- **Cost:** older releases refuse the volume after either command.
- **Rejected or left open:** copying the old bytes would serve `migrate`, but a repair adds marks that older versions cannot represent. A refusal would leave no repair for a volume that is too damaged to mount.
