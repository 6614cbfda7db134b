# After `umount -l`, a root node marked a complete, synced file

- **Found by:** the independent test of unmounts and lock records. A regression of 78c6eaf.
- **How it showed:** a job stored to a mapping after `umount -l`, or in its own mount namespace after the host's `umount`, and synced. The file was marked in 38 of 100 runs.
- **Cause:** the connection hold found the mount only by its path. Without it, the job's last close ended the connection and discarded the `RELEASE`, as an abort does.
- **Fix:** before the reply to a page fill or `fsync`, the node takes the reference through the caller's descriptor or mapping (`caller_mount.go`). It clones the mount
  in the caller's namespace, or keeps an `O_PATH` descriptor if the mount is detached, so no mount becomes busy. The rule for marks is unchanged.
- **Test:** `TestUnmountBeforeFirstStoreMarksNoFile`. The original script marks 0 of 90 files.
- **Open:** the node searches once for each file, and a failed search leaves the wrong mark possible, as for a hidden caller. See `TestUnmountOfUnclonableMountMarksNoFile`.
