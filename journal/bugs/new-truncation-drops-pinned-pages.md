# A truncation to the same size lost the data of a read into a mapping

- **Found by:** two independent tests of [an attempt to keep truncations waiting](b17-truncation-deadlock.md#open-that-truncation-returns-before-other-kernels-have-the-size), which had introduced it. No release has it.
- **How it showed:** a read from another file system or mount into a shared mapping, `msync` and `fsync` succeeded, but 1,650 to 2,246 of 16,384 pages were zeros. A local `ftruncate` to the current size ran beside it.
  For a hidden caller, a `fallocate`, `chown` or `getxattr` did the same to a read from the same mount, if another node had the file open.
- **Cause:** the node dropped the file's pages when the kernel read its capabilities. That request has no size, and other calls send it too. The read then filled pinned pages that had left the page cache.
- **Fix:** the attempt is undone. The node cannot see which pages are pinned, so a drop only when another node uses the file would have kept the loss in that case.
- **Tests:** `TestTruncationToTheSameSizeKeepsAReadIntoAMapping` and `TestReadOfCapabilitiesKeepsAPinnedPage` failed before.
- **Cost:** the open cases of [B17](b17-truncation-deadlock.md) and [B44](b44-truncated-appends-reappear.md) apply to every truncation with dirty pages again.
- **Open:** an `ftruncate` that changes the size loses such a read without the attempt too. `fuse_do_setattr` then calls `invalidate_inode_pages2` for the whole file, and the node gets no request for a read from
  another file system. `TestReadFromAnotherMountIntoAMapping` shows it, and is expected to fail.
