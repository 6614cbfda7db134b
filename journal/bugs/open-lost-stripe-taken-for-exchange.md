# A lost stripe is taken for an exchange (open)

- **Found by:** independent test of the check for exchanged stripes, 9a734c7, which causes it.
- **How it showed:** a striped volume of 0.4.0 had no labels, and its files had been written two or three times with equal content. After one stripe was replaced by a blank file,
  `fsck` refused the right order for 9 of 28 stripes, in 6 of 6 volumes. Without that commit it refused 0 of 28, and with different content 0 of 22. No data was destroyed.
- **Cause:** `countExchangedChunks` finds earlier copies of the lost chunks in free blocks of another stripe. Two at one rotation count as an exchange.
- **Why the commit stays:** without it, a mount accepts exchanged stripes and overwrites saved data, which is worse.
- **Not tried:** requiring that most sampled chunks of the stripe are intact at one rotation. Real exchanges matched 16 to 22 chunks, and the false ones 2 or 3.
- **Test:** `TestFreedCopiesOfALostStripeAreNotTakenForAnExchange`, expected to fail.
