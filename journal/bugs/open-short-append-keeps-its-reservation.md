# An append that ends early keeps its reservation for 20 s (open)

- **Found by:** independent test of the fix in `large-append-torn-on-full-volume.md`, which caused it.
- **How it showed:** on a 1 GiB volume, an unreadable page cut an append of 800 MiB to 3 MiB. A write of 400 MiB then got `ENOSPC` at 222 MiB, and its file was marked. It passed after the `close`, or 21 s later.
- **Cause:** no request ends such a call, so only a timeout releases its blocks.
- **Not tried:** a node that is short of space could probe the kernel's inode lock, and end the appends that no longer hold it. The earlier fix stays, because a torn record is worse than this error.
- **Test:** `TestAppendThatEndsEarlyLeavesItsSpaceToOtherWrites` is expected to fail.
