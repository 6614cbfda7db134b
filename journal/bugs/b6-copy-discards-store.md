# B6: copy_file_range discards an adjacent store, and ignores the sync option

- **Found by:** independent tests of client histories and of deployments.
- **How it showed:** bytes that were stored next to the copied range were zeros on another node. On a `sync` mount, a crash lost the copied bytes.
- **Cause:** after COPY_FILE_RANGE the kernel discards the range's pages, also dirty and partly covered ones. The request carries no `O_SYNC`.
- **Fix:** the node answers it with ENOSYS, so the kernel copies with a splice and ordinary writes.
- **Test:** `TestCopyFileRangeKeepsAdjacentStores`.
- **Cost:** where a splice uses the page cache, a copy of up to 1 MiB now locks its source, as a larger one did.
