# Open: a stripe can be added to a restored volume of four or more unlabeled stripes

- **Found by** the review of [the check of the layout](disk-used-with-other-stripes.md).
- **Symptom.** The mount succeeds with the wrong stripes, so its writes replace saved data.
- **Cause.** The stamps have one location for all stripe counts above 3, and stay valid if other stripes are exchanged. The sample of chunks is skipped for a store that is or was restored.
- **Why it is open.** Most chunks of an outdated backup can be overwritten on the right disk too. A refusal would then prevent the recovery of the remaining files, and the removal of the damaged ones.
- **Test.** `TestFifthStripeOfARecoveredUnlabeledVolumeIsRefused`, which is expected to fail.
