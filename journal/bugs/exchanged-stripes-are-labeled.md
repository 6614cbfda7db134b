# Two exchanged stripes of five or more are accepted and labeled

- **Found by** an independent test of [the search for relocated chunks](damage-taken-for-other-stripes.md). It is not a regression: 0.4.0 has no check of the order.
- **Symptom.** An unlabeled volume of 0.4.0 had its first mount with two of its 6 or 8 stripes exchanged, neither of which held the superblock or the stamps. It mounted in 3 of 3 runs, and 12 to 18 of 20 files were unreadable.
  The mount labeled the wrong order, so the right one was refused afterwards.
- **Cause.** `checkDiskLayout` accepted the disk if half of the sample matched, before it searched for the mismatching chunks.
- **Fix.** `countExchangedChunks` runs first. For each stripe without an intact sample, it searches the other stripes at the same offsets, and two chunks with unique checksums there refuse the disk.
  Three wrong orders of 6, 7 and 8 stripes of 0.4.0 were then refused, and the right order mounted with all 20 files intact. Six undamaged volumes and three outdated backups still opened.
- **Still open.** An exchange that moves fewer than two such chunks of the sample is accepted. One chunk is not proof, because an overwritten chunk may have a copy in its row.
- **Tests.** `TestExchangedStripesWithAMinorityOfChunksAreRefused` failed before. `TestCopiesOfALostStripeAreNotTakenForAnExchange` checks the converse. Expected to fail: `TestExchangedStripesWithOneChunkAreRefused`.
