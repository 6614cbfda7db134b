# A `stat` beside a slow truncation made a directory, or the whole mount, fail with `EIO`

- **Found by:** independent check of histories under faults, as one unexplained `EIO`. It needs no fault. It was a regression from eb0f598, so 0.4.0 does not have it.
- **How it showed:** one thread truncated a shared log, another called `stat` on it, and others opened and closed the log and a directory. Every later call in that directory failed, in 7 of 10 runs.
- **Cause:** `reportsCurrentSize` stats the file through a descriptor of the caller, and the node answers that request with prepared attributes.
  If a directory had got the descriptor's number meanwhile, it received the mode of a regular file, and the kernel marked its inode bad.
- **Fix:** prepared attributes answer only a request for their own inode. Any other fails, and the probe is repeated. The other users of `findInodePath` send no prepared reply through a caller's descriptor.
- **Test:** `TestStatBesideATruncationKeepsAReusedDescriptorsDirectory` failed 5 of 5 runs before the fix, and passed 8 of 8 after it.
