# The rename of a new directory fences a paused node that never saw it (L304)

**Found by** a model that tested 0.6.0 on 48 machines. A `mv tmp done` or a `chgrp` waited for every member, so a node that had paused for 5 s lost its lease, its jobs and its unsynced writes.

**Cause.** Nothing knew which kernels have an inode.

**Fix.** The store's leader records that for new inodes; see [Fewer recipients](../decisions/broadcasts.md#fewer-recipients). Older inodes, and all on etcd, still reach every member, but [fence none](0.7-follower-is-fenced.md).

**Tests.** `TestRenameOfAnUnrelatedDirectoryFencesNoPausedNode`, `TestChangesOfNewInodesWaitOnlyForTheNodesThatHaveThem`, and `internal/vfs/broadcast_recipients_test.go`.
Four tests of package `vfs` gave a node an inode by its number, which no kernel can do. They now look it up first. The broadcast probe of `TestCostOfAFault` makes its readers unknown, so it still reaches all members.
