# An extension deadlocks beside `sendfile` and another node's shrink

- **Found by:** an independent test of sizes beside truncations. It needs no fault, and 0.4.0 did not have it.
- **How it showed:** `truncate` and `sendfile` hung without end on one node, and so did the other nodes' `truncate`, `fsync`, `close` and `stat` of the file.
- **Cause:** the extension waited in `fuse_do_setattr` for the page of a fill, with the old size still set. Another node then shrank the file below that size.
  The fill waited for a `stat` to lower the size, which the kernel ignores during a truncation. `pageLockTimeout` ends that cycle, but
  `mayBeDroppingPages` allowed it only once the kernel had the size of the reply.
- **The kernel's source:** commit 34b5c4a6e4fb makes an extension drop the pages from the old end. Its posted patch and stable backports do so after they set the size.
  No source of Linux 7.3 was available, so its opposite order is inferred from stacks and sizes. The fix holds for both orders.
- **Fix:** the timeout also applies while the kernel's size is below the reply's. After 500 ms a splice's fill fails with `EINTR`, and any other is answered, as
  [for a `fallocate`](b1-outdated-size-zeroes-page.md#what-remains). Since the size then changes, the kernel invalidates all pages before the extension returns.
  A shrink sets the size before it waits for a page, so a fill still waits for that without a timeout.
- **Test:** `TestFillEndsWhileATruncationWaitsForItsPage`, on a simulated kernel. The original script hung after 61 rounds without the fix, and in none of 607 with it.
  In those, 8,186 results of `sendfile` had lengths and bytes that the recorded truncations allow. 258 of the rounds also checked loads from the first two pages of a mapping.

## What remains

- Calls in this race can take 2 to 3 s.
- Until the extension returns, a mapping or a hidden caller's splice can see zeros after the new end of the file. They equal the bytes of an extension that follows the shrink.
- From reading, not reproduced: if another node writes beyond the old end while the extension waits for that page, the kernel zeroes those bytes in the page until it invalidates it.
