# A mapped store is lost after another node's extension

- **Found by:** independent test of extensions beside mapped stores.
- **How it showed:** one node extended a file by `truncate`. After that call had returned, another node stored below the new size, in the page of the old end. The store and a later `fsync` succeeded, and all three nodes then read zero. Hidden callers on both nodes also ran `link`, `rename` and `unlink` on the file. There was no fault. 7b8948e lost 5 of 58,249 stores, each among the 42 for which the kernel's size was too small. With visible callers, that size was too small for 3 of 16,047 stores, and none was lost. An access to a later page gave `EFAULT`, which is `SIGBUS` for a direct one.
- **Cause:** the size in a reply to LINK or SETATTR is a size limit until a probe gets the kernel's lock of the file, and a hidden caller's `rename` blocks that probe. The extension stops waiting for that node after 100 ms, because it delays a recall. The node answered the fill under the limit, so the store landed beyond the kernel's size, where writeback ends.
- **Origin:** not 0adb9b2. A directed script runs `fchmod`, and then a `write` whose buffer is on a paused node, which blocks the probe. With visible callers, it lost the store in 6 of 6 rounds each on that commit's parent, c3a5447 and 3096a10, and in 0 of 6 without the `fchmod`. On 0.4.0 the script failed with `EIO`, which was not examined.
- **Partial fix:** if the file has a descriptor that allows a writable mapping, a fill with data beyond a size limit waits up to 500 ms for the limit to end.
- **Tests:** `TestStoreAfterARemoteExtensionOutlastsAShortSizeLimit` fails without the fix. `TestStoreAfterARemoteExtensionOutlastsALongSizeLimit` is expected to fail. Both use a simulated kernel.
- **Result:** the original script lost 1 of 65,688 stores with the fix, and 6 of 71,627 without it. The kernel's size was too small before 51 and 49 of them. That remaining loss was not traced, and the counts are too small to prove a lower rate. With the probe blocked for 0.6 s, the directed script lost 0 of 6 stores instead of 6 of 6. The script of [the zeroed write](extension-zeroes-synced-write.md) lost nothing in 1,766 rounds. `TestMixedPageCacheLoad` took 29 to 45 s on an overloaded machine, and 26 to 45 s without the fix.
- **Cost:** a local truncation or write that holds the kernel's lock and waits for that page stalls for the 500 ms, and so do other nodes' calls that wait for this node's refresh.
- **Open:** after the timeout the fill is answered under the limit, so the directed script still loses the store in 6 of 6 rounds if the probe is blocked for 1.2 s. An access to a page wholly beyond the kernel's size sends no request, so its `SIGBUS` remains.

| Attempt | Result |
|---|---|
| Wait 6 s for the limit of a LINK or `chmod` | It kept the store in the directed script at 1.2 s. The original script lost none of the 58 stores before which the size was too small. But 31 waits lasted the whole 6 s, and none of the 23 that succeeded took over 300 ms. Kernel stacks showed writes that wait for a locked page before they send their request, which blocks the probe. So a wait without a timeout would deadlock |
| Fail the fill at the timeout (not built) | About 220 waits expired in runs that lost no store. Each could have been a `SIGBUS`, also for a load |
| Raise the kernel's size at the timeout (not built) | A later fill waits without a timeout while that size is above the reply's, which would deadlock with such a write |

An independent test of the fix lost 2 of 66,124 stores with it, and 8 of 67,777 without it. Six of those 8 were in one page, so a lower rate is not proven.

[The present design](../decisions/mapped-resize.md) closes what is listed as open here.
