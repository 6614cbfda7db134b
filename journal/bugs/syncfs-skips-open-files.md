# `syncfs` does not publish open files (open)

- **Found by:** a lead from an independent test of pipelines in plain use.
- **How it showed:** after a write through a descriptor that stayed open, `syncfs` returned 0, and another node had size 0.
- **Cause:** Linux sends `FUSE_SYNCFS` only for virtiofs and `fuseblk` mounts. Otherwise it only writes dirty pages back, and a `write` with direct I/O leaves none.
  `sync(2)` takes the same path. The node gets no request to delay.
- **Later kernels:** a patch that the FUSE maintainer has accepted, and that is in linux-next, lets a server with `CAP_SYS_ADMIN` request `FUSE_SYNCFS` through the `INIT` flag `FUSE_HAS_SYNCFS`.
  Linux 7.3 offers protocol 7.46 and the flags `0x5fd73fffffb`, which lack it, so no handler could be tested. One must skip the node's own `syncfs` in `StartWriteback`,
  and it would make every `sync` on the machine wait while the node has no quorum.
- **Not tried:** a `fuseblk` mount needs root and a block device that the kernel opens exclusively. Publishing before the reply to each `write` costs a commit for each.
- **Test:** `TestSyncfsPublishesOpenFiles`, an expected failure.
- **Since 0.6.0:** [this decision](../decisions/syncfs.md) replaces what is open above.
