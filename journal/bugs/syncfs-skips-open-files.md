# `syncfs` does not publish open files (open)

- **Found by:** a lead from an independent test of pipelines in plain use.
- **How it showed:** after a write through a descriptor that stayed open, `syncfs` returned 0, and another node had size 0.
- **Cause:** Linux sends `FUSE_SYNCFS` only for virtiofs and `fuseblk` mounts. Otherwise it only writes dirty pages back, and a `write` with direct I/O leaves none.
  `sync(2)` takes the same path. The node gets no request to delay.
- **Not tried:** a `fuseblk` mount needs root and a block device that the kernel opens exclusively. Publishing before the reply to each `write` costs a commit for each.
- **Test:** `TestSyncfsPublishesOpenFiles`, an expected failure.
