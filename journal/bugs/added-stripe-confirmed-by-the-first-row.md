# Chunks of the first row confirmed an added stripe

- **Found by** the independent test of the stripe layout check.
- **Symptom.** An unlabeled volume of 12 stripes, whose 64 oldest files were small, mounted with 13 in 3 of 12 runs. Large files gave `EIO`, and the mount labeled the wrong count.
- **Cause.** The sample was the first 64 files. They shared a unit of the first row, which has one location for both counts.
- **Fix.** The sample has at most one chunk of each stripe unit and three of each checksum. A match in the first row does not count.
- **Test.** `TestEqualChunksOfBothLayoutsDoNotConfirmAnAddedStripe`.
- **Limits.** Repeated content can still match in a wrong layout, and decides if the volume has no more other data. An exchange of stripes is accepted if half of the sample matches.
