# A restore marked a file that was only truncated by path beside a mapping

- **Found by:** independent test of lost-write marks. 0.4.0 has it too.
- **How it showed:** a read-only mapping had pages, the file was truncated by path, and a snapshot was taken at any later time. After its restore, `rename` gave `EIO`.
- **Cause:** a truncation keeps the exclusive lock while the kernel has pages, and the lock of a mapped file was never idle. A restore marks every exclusive lock.
- **Fix:** such a lock is idle once the file has neither a writable handle nor a running truncation, so the next maintenance pass releases it.
- **Test:** `TestTruncationByPathBesideAMappingReleasesItsLock`.
- **Cost:** the mapping loads its pages again after the release.
- **Open:** a snapshot within about 0.5 s of the truncation still has the lock, which the same test records as an expected failure. Two complete fixes were rejected without an attempt. A release inside the
  truncation must invalidate pages while the kernel suspends the file's writeback. A downgrade to a shared lock races with a writable `open`, whose stores could then be lost.
