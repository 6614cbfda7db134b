# A directory's former name stayed valid after a remote rename

- **Found by:** `TestRandomFaults`, whose checker rejected an EEXIST from a rename to an absent name.
- **How it showed:** a node renamed a directory and renamed it back, and another node then moved it away. For up to 5 s the first node still found the name.
- **Cause:** the fix of [B53](b53-local-rename-dentry.md) gave the old result to any late revalidation of the old name. The dentry had that name again, so the kernel accepted it.
- **Fix:** a late revalidation gets that result only if the dentry has not moved since the rename.
- **Tests:** `TestRenamesBesideAnOpenDirectory`.
