# K23 and K30: old sizes on a node that is not root, and old owners behind write-only descriptors

- **Found by:** the project's own docs, and for K30 an independent test of the known bugs.
- **How it showed:** after another node's `chown` or ACL change, a write-only or directory descriptor used the old one. A node that was not root gave old sizes from `SEEK_END`.
- **Cause:** only readers were notified. Without a visible descriptor, the node reached the kernel's inode only through a file handle, which needs root.
- **Fix:** a new owner or ACL also reaches the nodes with a pin. A node that is not root opens the inode by its number in a synthetic directory.
- **Tests:** `TestChownWaitsForTheKernelOfEachOpener`, and `TestUpAsUnprivilegedUser`, which CI runs on a stock kernel. It covers `SEEK_END`, a remote truncation and an asynchronous write that fails with `EFAULT`.
