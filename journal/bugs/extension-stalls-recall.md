# An extension of a mapped file delays a recall for 5 s

- **Found by:** independent test of the fix in [extension-zeroes-synced-write.md](extension-zeroes-synced-write.md), which caused it.
- **How it showed:** without a fault or lost data, in two cases.
  - Each of two nodes extended its own mapped file with `ftruncate`, and then wrote to it from a mapping of the other's. 10 of 12 rounds took 5.1 s, against 0 of 284 with c3a5447.
  - A hidden caller extended a mapped file and then called `rename` or `unlink`, while another node wrote to it. 8 of 159 rounds took over 4 s, against 0 of 509.
- **Cause:** the node keeps its exclusive lock until the kernel has applied the reply to the extension. Only a probe of the kernel's inode lock, or a request of that lock's next holder, proved that. If the holder waited for the recalling node, only `allocationReplyTimeout` ended the wait.
- **Fix of the first case:** the release also accepts the evidence that the extending thread has left its system call (`WatchExtensionCall`, `pollInodeLockCheck`). A release after a `fallocate` now uses that evidence too. No timeout is shorter, and no size limit results.
- **Test:** `TestExtensionKeepsTheLockOnlyUntilItsCallHasReturned`.
- **Result:** 0 of 1,572 rounds of the first case stalled, and the slowest took 0.16 s. Before the fix, 10 of 11 did. The script for the zeroed write lost none in 1,388 rounds, and stores beyond the old end became zeros in 64 of 64 cases.
- **Cost:** an extension of a file whose last page the kernel has reads its caller's system call from `/proc`.
- **Open:** the node has no such evidence for a hidden or asynchronous caller, or for one that computes without blocking. The second case therefore remains: `TestHiddenExtensionDoesNotDelayARemoteWrite`.

| Rejected alternative | Reason |
|---|---|
| End the wait after `fillStallTimeout` if a `rename` or `unlink` probably holds the kernel's lock | In a trial, 0 of 325 rounds of the second case stalled. But each such release leaves a size limit, under which a store of zero is lost |
| Accept the kernel's new size as the evidence (not tried) | A refresh or a fill can raise that size while the truncation has yet to zero from the old one |

[The present design](../decisions/mapped-resize.md) closes what is listed as open here.
