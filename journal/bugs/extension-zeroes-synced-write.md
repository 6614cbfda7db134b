# An extension beside a mapped store zeroes another node's synced write

- **Found by:** independent test of extensions beside mapped stores.
- **How it showed:** in a file of 2,000 bytes, one node stored to the first page through a mapping and extended the file with `ftruncate`. Meanwhile other nodes wrote beyond the old end in that page and called `fsync`. Those bytes then read as zeros on all three nodes, without a fault or an error. Side by side, af56c89 lost a write in 10 of 131 rounds, 2b41d12 in 14 of 137, and 0.4.0 in 10 of 117. Another run of af56c89 lost one in 89 of 174. Without the stores, 0 of 51 rounds did, and without the extension, 0 of 40.
- **Cause:** after the reply to an extension, Linux 7.3 zeroes its page cache from its own old size, and first waits for a running fill of that page. The node released its lock meanwhile, so the fill returned the other node's write, and writeback saved the zeros. Older kernels zero only from the new size, unless they have a backport of that change.
- **Fix:** no page has another node's data in a range that the kernel may yet zero; see `internal/vfs/extension.go`. The node raises the kernel's size before the reply, so that it zeroes nothing. If the kernel has the page of the old end, the node instead keeps the exclusive lock until the reply is applied, as for `fallocate`. If neither succeeds, the old size is a size limit, beyond which writeback saves no zeros.
- **Tests:** `TestExtensionBesideMappedStoresKeepsRemoteWrites` and `TestExtensionZeroesStoresBeyondTheOldEnd` on real mounts, and one for each path in `internal/vfs/extension_test.go`.
- **Result:** the original script lost a write in 222 of 274 rounds before the fix, and in 0 of 619 after it. With a concurrent shrink, 0 of 1,571 did. Extensions by `fallocate`, `pwrite` and an append lost none in over 600 rounds each.
- **Cost:** each extension of a file that is open for reading reads and raises the kernel's size, or delays a recall until its caller has run. That delay ends after 5 s. Under the size limit, a store of zero beyond the old end is lost until the page is dropped, as under any size limit.
- **Open:** only the kernel can zero the stores beyond the old end, because a truncation suspends the writeback that a drop of the page needs. Kernels without that change do not. On Linux 7.3 they also stay if a concurrent call raises the size first: before the fix, 1 of 638 extensions kept one beside a local `fstat` loop and a remote writer.

| Failed attempt | Result |
|---|---|
| Always raise the size before the reply | The kernel no longer zeroed the stores beyond the old end, in 16 of 16 cases. With a concurrent shrink, 1 of 1,643 rounds still lost a write. A shrink's size limit can stop the raise and then end before the zeroing, as `TestZeroingAfterALimitedRaiseKeepsARemoteWrite` shows. That round itself was not traced |
| Let fills raise the size | 188 of 278 rounds lost a write. The kernel has read its old size before it waits for the fill |

[The present design](../decisions/mapped-resize.md) closes what is listed as open here.
