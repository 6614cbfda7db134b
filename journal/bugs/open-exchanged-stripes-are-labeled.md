# Two exchanged stripes of five or more are accepted and labeled

- **Found by** an independent test of [the search for relocated chunks](damage-taken-for-other-stripes.md). It is not a regression: 0.4.0 has no check of the order.
- **Symptom.** An unlabeled volume of 0.4.0 had its first mount with two of its 6 or 8 stripes exchanged, neither of which held the superblock or the stamps. It mounted in 3 of 3 runs, and 12 to 18 of 20 files were unreadable.
  The mount labeled the wrong order, so the right one was refused afterwards.
- **Cause.** `checkDiskLayout` accepts the disk if half of the sample matches, before it searches for the mismatching chunks.
- **Fix.** Open, and no fix was tried. The suggestion is to search first, and to refuse the disk if mismatching chunks with several different checksums are intact in a rotation of the same stripe count.
- **Test.** Expected to fail: `TestExchangedStripesWithAMinorityOfChunksAreRefused`.
