# An append after the unlink of another name got EINTR

- **Found by:** independent test of [the fix of stalled renames](new-hidden-rename-stalls-a-shared-log.md), which had introduced it.
- **How it showed:** after an append of unknown length, an unlink of a second hard link on that node and another node's append, the next such append failed with `EINTR`.
- **Cause:** 250 ms after the unlink, the node counted the append as having given up its lock. So a release no longer probed for its end, and the next call looked like an interrupted continuation.
- **Fix** (`vfs/kernel_inode_lock.go`): the release always probes, and gives up only while the unlink or rename runs. Before its reply, that call takes the lock again, and raises the kernel's size if the file has grown.
- **Tests:** `TestAppendOfUnknownLengthAfterAnUnlinkOfAnotherName`, and `TestAppendAfterARemovalThatGaveUpTheLockIsNoContinuation` for an append that precedes the probe. Both failed before.
- **Cost:** such an unlink or rename waits for the lock once more, for up to 2 s. After that timeout, the next append can still get `EINTR`.
