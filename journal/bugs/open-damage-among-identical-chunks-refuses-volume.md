# One damaged file refuses an unlabeled volume whose chunks are all identical

- **Found by** an independent test of [the search for relocated chunks](damage-taken-for-other-stripes.md). The layout check introduced it, and 0.4.0 has no such check.
- **Symptom.** A striped volume of 0.4.0 had 13 files of one repeated byte, and intact stamps. After the oldest file was zeroed on the disk, `mount` refused it in 3 of 3 runs. With random content it mounted. The refusal destroys no data.
- **Cause.** `maxEqualSamples` keeps only three chunks, which are the damaged ones, and `isRelocated` takes their intact copies for relocations.
- **Fix.** Open. An attempt ignored the relocation of a checksum that occurs more than once in the sample. The damaged volume then opened, but so did a volume of identical chunks with an added stripe, where a mount can overwrite data.
  Three equal samples cannot distinguish these cases, so the attempt was dropped. A larger sample, compared across whole layouts, was not tried.
- **Tests.** `TestAddedStripeIsRefusedWithOnlyIdenticalChunks` failed with the attempt. Expected to fail: `TestUnlabeledVolumeOpensWithDamageAmongIdenticalChunks`.
