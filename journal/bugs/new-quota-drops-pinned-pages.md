# A quota or a large fallocate lost the data of a read into a mapping

- **Found by** the independent test of the fixes of preallocation. Both triggers came from fixes; 0.4.0 has neither.
- **Symptom.** After an `O_DIRECT` read from a local file into a mapping, pages kept their old content, although `msync` and `close` succeeded and nobody else used the file.
  5 of 51 files beside another node's large `fallocate`, and 27 of 29 sparse files under a quota that was never reached.
- **Cause.** An announced preallocation and the renewal of the credit for mapped holes dropped the file's pages. The read had pinned them, and then filled pages that had left the page cache.
- **Fix.** Accounting drops no pages. `publishPages` has the kernel write the dirty ones back, with a `syncfs` of the node's own mount, and publishes them. That is what
  the kernel's flusher does at any time, and the end of a read dirties its pages again.
- **Test.** `TestReadFromAnotherMountIntoASparseMappingUnderAQuota`, `TestDirectReadIntoASparseMappingUnderAQuota`, `TestLargeFallocateKeepsReadsIntoAMappingOfAnotherFile`. For the bounds:
  `TestByteLimitBoundsADirectReadIntoAMapping`, `TestLargeFallocatePublishesTheMappedStoresOfOtherNodes`. The tests of the bounds now seek before they read `st_blocks`, which counts mapped pages too.
- **Failed attempt.** The first fix exempted the fills of an `O_DIRECT` read from the credit. The node cannot recognize the other reads: by io_uring, by a hidden caller, or from another mount.
  A series of small `O_DIRECT` reads also stored 375 MiB under a limit of 20 MiB, in an independent test; now it stores 24 MiB.
- **Cost.** Each renewal writes back all dirty pages of the mount. If one of those writebacks fails, the file's descriptors report it, but a later `syncfs` through a new descriptor does not.
  A node that cannot open its mount point logs a warning, and counts the stores only after the kernel's own writeback.
- **Open.** A clean page of a hole stays writable without a request, so stores to holes that were loaded earlier pass a limit, as in 0.4.0. On a full volume their writeback fails, which `msync` reports.
  Only a drop or the refusal of loads could bound them. `TestByteLimitBoundsStoresToLoadedHoles` is expected to fail.
- **Since 0.6.0:** [this decision](../decisions/reserved-holes.md) replaces what is open above.
