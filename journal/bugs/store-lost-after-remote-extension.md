# A mapped store is lost after another node's extension

- **Found by:** independent test of extensions beside mapped stores.
- **How it showed:** one node extended a file by `truncate`. After that call had returned, another node stored below the new size, in the page of the old end. The store and a later `fsync` succeeded, and all three nodes then read zero. Hidden callers on both nodes also ran `link`, `rename` and `unlink` on the file. There was no fault. 7b8948e lost 5 of 58,249 stores, each among the 42 for which the kernel's size was too small. With visible callers, that size was too small for 3 of 16,047 stores, and none was lost. An access to a later page gave `EFAULT`, which is `SIGBUS` for a direct one.
- **Cause:** the size in a reply to LINK or SETATTR is a size limit until a probe gets the kernel's lock of the file, and a hidden caller's `rename` blocks that probe. The extension stops waiting for that node after 100 ms, because it delays a recall. The node answered the fill under the limit, so the store landed beyond the kernel's size, where writeback ends.
- **Fix:** none yet.
- **Test:** `TestStoreAfterARemoteExtensionOutlastsALongSizeLimit`, on a simulated kernel, is expected to fail.
