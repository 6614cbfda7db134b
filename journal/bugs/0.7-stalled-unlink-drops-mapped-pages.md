# A stalled unlink of one of several names dropped other nodes' read-only pages

- **Found by:** `TestPageOutlastsALinkButNoWrite` on a starved host, in 2 of 32 cases. Only speed was affected.
- **Cause:** an unlink that lasts over 50 ms reserves its inodes before the kernel's retry. Its victim is both source and target, and only the first entry spared content locks.
- **Fix:** both do.
- **Test:** `TestReadOnlyPagesOutlastAStalledUnlink`.
