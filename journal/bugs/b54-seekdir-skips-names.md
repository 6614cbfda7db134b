# B54: `seekdir` skipped existing names

- **Found by:** the independent test of names and attributes.
- **How it showed:** after 100 removals and a seek back, a saved position resumed 100 names too late.
- **Cause:** a page that was read again renumbered its entries.
- **Fix:** a listing keeps the last name of each page and a hash of each name. A page that is read again keeps its offsets, with gaps for removed names.
- **Tests:** `TestListingsBesideChanges`. The script passes.
- **Cost:** 8 bytes for each listed name, in place of the first 65,536 names.
