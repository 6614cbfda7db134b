# Stores to loaded pages of an overcommitted preallocation are discarded (open)

- **Found by** the independent test of overcommitted volumes.
- **Symptom.** After an overcommitting restore, a process reads its mapping of a preallocation of 272 MiB, and then stores to it. All stores succeed, and `fsync` gives ENOSPC.
- **Cause.** The node admits a page when the kernel loads it. A clean page uses no block, and stays writable without a request, like a loaded hole.
- **No fix.** Only a drop of the pages or the refusal of loads could bound the stores. Dropping them lost the data of direct reads into a mapping, so it was not tried again.
  Refusing the restore would make the operator delete snapshots, among them the one that undoes it, where 0.4.0 restored. Dropping the reservations would turn the pages
  into loaded holes, whose stores are discarded in the same way. Neither was built.
- **Test.** `TestStoresToLoadedPagesAreKeptOnAnOvercommittedVolume` is expected to fail.
- **Since 0.6.0:** [this decision](../decisions/reserved-holes.md) replaces what is open above.
