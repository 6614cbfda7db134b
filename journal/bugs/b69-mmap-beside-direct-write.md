# B69: mmap deadlocks with another thread's O_DIRECT io_submit

- **Found by:** the independent test of client histories.
- **How it showed:** both threads stayed blocked, in `fuse_file_cached_io_open` and `request_wait_answer`.
- **Cause:** with `FOPEN_PARALLEL_DIRECT_WRITES`, `mmap` waits for running writes under the mmap lock. The node needs that lock to read the write's arguments.
- **Fix:** the flag is no longer set.
- **Test:** `TestRequestsDoNotWaitForTheirOwnKernelLocks/mmap_beside_an_asynchronous_O_DIRECT_write`.
- **Cost:** synchronous `O_DIRECT` overwrites of one file on one node run one at a time, so with `O_DSYNC` they no longer share a commit.
