# `umount -f` discarded dirty mapped pages without a mark

- **Found by:** the independent test of pipeline idioms. 0.4.0 has it too.
- **How it showed:** a job had filled 4 MiB through a shared mapping. `umount -f` reported a busy mount, and the node left the volume cleanly.
  Another node read zeros, `lost-writes` was empty, and `mv` succeeded.
- **Cause:** `umount -f` aborts the connection. The later invalidation and the wait for its writeback did nothing and returned no error, so the node released the lock without a mark.
- **Fix:** every drop of pages, also that of a recall, ends with `reportDiscardedPages`. It marks the file if the connection has ended and a handle that allows a writable mapping has had no `RELEASE`.
  A plain unmount also aborts the connection, and discards a queued `RELEASE`. So while a file may have such a mapping, the node keeps a detached clone of its mount
  (`connection_hold.go`), and the superblock outlives the unmount. Before its own unmount, a node without that privilege opens the root instead.
- **Rejected:** deciding from the mount table. After `umount -f -l` and the job's exit, that looks like a plain unmount.
- **Tests:** `TestForcedUnmountMarksFileWithDirtyPages`. Against false marks: `TestUnmountBeforeQueuedReleaseMarksNoFile`, `TestCleanStopMarksNoFileWithDirtyPages`.
- **Cost:** an abort also marks a mapped file whose pages were clean. The node exits up to 0.1 s later after an unmount.
- **Open:** a node that cannot clone its mount marks a complete file if `umount` overtakes the `RELEASE`. `TestUnmountOfUnclonableMountMarksNoFile` is expected to fail.
