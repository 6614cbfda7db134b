# Damage was taken for a wrong stripe layout

- **Found by** the independent test of the stripe layout check. The check itself had introduced it.
- **Symptom.** With 40 of 2,000 files damaged, `mount`, `fsck`, `scrub` and `recover` refused an unlabeled striped volume. An unreadable stamp block failed every command that loads the volume, including `fence`.
- **Cause.** The 64 samples shared one stripe unit, and any majority of mismatches counted as a wrong layout.
- **Fix.** Samples come from different units. If most mismatch, up to 8 of those are searched in the locations of other stripe counts and rotations, where only a wrong layout has them intact.
  The volume opens if it has a stamp or a matching chunk, and the estimate of relocated chunks does not exceed the matches. An unreadable stamp or local label counts as missing.
- **Tests.** `TestUnlabeledVolumeOpensWithALostStripe`, `TestVolumeOpensWithUnreadableStamps`. `TestExchangedUnlabeledStripesAreRefused` covers the search.
- **Cost.** If most of the sample is damaged, a command reads up to 8n(n+16) more chunks from n stripes.
- **Open.** Without any stamp or matching chunk the volume stays refused: `TestUnlabeledVolumeOpensWithoutStampsAndIntactChunks`. An omitted stripe that holds all sampled data looks like damage, so it is
  accepted again, as before the check existed: `TestOmittedStripeWithAllDataIsRefused`. A damaged chunk with a copy in a searched location counts as relocated.
