# B16: SEEK_DATA and SEEK_HOLE hang, and so does cp

- **Found by:** independent tests of file contents, of client histories and of real programs.
- **How it showed:** `echo x >> f; truncate -s 1M f; cp f g` never returned.
- **Cause:** the kernel holds the inode lock during LSEEK. The request published the file, and its refresh waited for a probe of that lock.
- **Fix:** LSEEK, LINK and the GETATTR of `SEEK_END` report that they hold the lock, as FSYNC, FALLOCATE and SETATTR did.
- **Test:** `TestRequestsDoNotWaitForTheirOwnKernelLocks/SEEK_HOLE_after_an_append_and_an_extension`.
