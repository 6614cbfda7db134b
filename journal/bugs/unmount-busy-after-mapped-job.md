# `umount` gives EBUSY right after a mapped job (open)

- **Found by:** the independent test of unlocks and unmounts. It is a regression of 889efde.
- **How it shows:** a job stores to a mapping and exits, either in a chroot on an unbindable mount, or in another mount namespace
  with an inherited descriptor of a bind mount. The next `umount` fails, in 4 of 4 runs each. A retry succeeds, and no file is marked.
- **Cause:** `isMountDetached` reads the caller's mount table, which omits attached mounts outside its root or namespace.
  The node then keeps an `O_PATH` descriptor of an attached mount.
- **Fix:** none was tried. `isMountDetached` could also require that the node's own table lacks the mount.
  889efde stays, because the bug that it fixed marked complete files.
- **Test:** `TestUnmountSucceedsAfterAMappedJobInAChroot`, expected to fail.
