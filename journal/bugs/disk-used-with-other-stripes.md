# A disk was used with other stripes than it was written to

- **Found by** the independent test of the operator's tools.
- **Symptom.** A volume without stripes was mounted after a blank second stripe was added. That mount wrote a label over a synced file, and later writes destroyed more.
  Conversely, the enlarged file of stripe 0 was accepted as the whole disk: `scrub` named every file, and `recover` and `mount` overwrote data.
- **Cause.** The superblock has offset 0 in every layout. An unlabeled striped disk was taken for one of 0.4.0, and labels were not read on a local disk.
- **Fix.** `LoadVolume` requires evidence of the layout. A stamp of the volume suffices, unless the disk is unlabeled stripes or a local stripe with the volume's label.
  Otherwise up to 64 sampled chunks decide, as [a later fix](damage-taken-for-other-stripes.md) describes. The format version cannot decide, because a new volume that is formatted on the file of stripe 0 has no labels either.
- **Tests.** `TestAddedStripeIsRefused`, `TestFirstStripeIsRefusedAsDisk`, `TestVolumeFormattedOnFirstStripeIsStriped`, `TestFormerStripeIsUsableAfterFormat`.
- **Cost.** Each command reads 132 KiB more of the disk, and up to 4 MiB for a sample.
- **Limits.** A volume without data fits any layout, unless it has labels. The sample covers the first 100,000 keys of each class. On unlabeled stripes, a store that is or was restored
  is checked by its stamps alone, which have one location for all stripe counts above 3.
