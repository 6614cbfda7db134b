# `getcwd` fails after another node's rename (open)

- **Found by:** independent test of client programs. 0.4.0 has it too.
- **How it showed:** node 1 ran `mv run run.done`, and node 0 looked up `run`. `getcwd` in that directory then gave `ENOENT` until the new name was looked up, and a mount below it was detached. 3 of 3 runs.
- **Cause:** LOOKUP answers the revalidation of the old name with `ENOENT`, so the kernel invalidates the dentry, and detaches the mounts below it. [The fix for local renames](b53-local-rename-dentry.md) does not apply.
- **Why it is open:** no fix was tried. The reply is correct, so the dentry would have to move before it. FUSE has no notification for that, and a lookup of the new name from within the pending LOOKUP
  needs the lock of the parent, which the caller can hold. That risks a deadlock to cure a wrong error.
- **Test:** a case of `TestDirectoryAfterItsUseByAnotherNode` is expected to fail. It checks the invalidated dentry, not the mount.
