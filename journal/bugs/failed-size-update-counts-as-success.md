# A failed update of the kernel's size counts as success

- **Found by:** reading the code, during the fix of [the old size at the start of a truncation](stat-returns-old-size-as-truncation-starts.md). It was not reproduced on a mount.
- **Effect:** a `stat` could return the kernel's old size if a local truncation started before its thread ran again.
- **Cause:** `isRecentSize` reported true after a store error, and `UpdateKernelCopy` had no result. A failure also cleared the invalidator, so later calls made no update.
- **Fix:** the GETATTR fails with the update's error, and the invalidator stays. An update that finds no path to the file is repeated at the next privilege check, whose thread may have a descriptor.
  A file that is reclaimed during the update gives `ESTALE`, as it does before the request, and the kernel repeats a `stat` by path.
- **Still open:** without any path, as after `umount -l`, the `stat` succeeds, because an error would fail healthy programs.
  The kernel ignores the error of a privilege check, so a truncation also starts if the update in that request fails.
  An error for a missing path would fail each `stat` of a resized file through a detached mount. The fence needs an update in every `stat` that follows another node's resize, even without a local writer. Neither was implemented.
  `TestStatWithoutAPathReturnsNoOldSize` and `TestStatBeforeAFenceReturnsNoOldSize` simulate both cases, and are expected to fail.
- **Tests:** `TestStoreErrorFailsTheUpdateOfTheKernelSize`, `TestFailedUpdateOfTheKernelSizeIsRepeated`, `TestStatFailsIfItsFileIsReclaimedDuringTheSizeUpdate`. In 20 s of `stat`, truncations, appends, `chmod` and renames on three nodes, none of 13,515 rounds failed.

[A later decision](../decisions/pinned-and-spliced-pages.md) has what remains today.
