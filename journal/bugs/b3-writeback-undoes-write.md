# B3 and B4: the writeback of a page undoes a write

- **Found by:** independent tests of file contents, of client histories and of real programs.
- **How it showed:** a mapped store to other bytes of its page undid a synced `pwrite` (B3). A synced append beside a page fault read as zeros (B4).
- **Cause:** the kernel drops the page before it sends a write, and a fault can refill it before the node applies that. For an append it drops the page at its own, outdated offset.
- **Fix** (`vfs/content_change.go`): a write, an append or a `fallocate` first drops the pages of its actual range, and changes the bytes before any fill continues.
  A fill publishes pending shared appends, and an append is published at once while there are pages.
- **Tests:** `TestWritebackKeepsOtherChangesToItsPage`, `TestMixedPageCacheLoad`.
- **Cost:** one invalidation for each write to a page that has been filled.

## The same mistake in fallocate

A random load on the fix showed that the kernel zeroes a punched range in its page cache after the reply, and waits for a running fill first. That fill could already have
another node's later write, whose bytes the next writeback replaced with zeros. `TestPunchedRangeKeepsALaterRemoteWrite` failed in 3 of 3 runs. The node now keeps the lock until
the kernel has applied the reply. That wait ends after 5 s, because a rename that holds the kernel's lock can be waiting for the recalling node. [Fills of the range then wait](new-release-overtakes-hole-punch.md).
