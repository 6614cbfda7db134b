# A synchronous append of unknown length stalls for 20 s

- **Found by:** the independent test of [the fix that made it wait](new-synchronous-append-skips-readers.md), which had introduced it.
- **How it showed:** beside another node's plain appends, such a call took 20 s in nearly every round, and a large one was then short.
- **Cause:** it kept the lock while it waited for an acknowledgement. A node with only write-only descriptors published its appends before it acknowledged, for which it needed that lock.
- **Fix:** that node reads the record without the publication. A refresh can also wait for a page whose fill needs the lock, so a piece below 512 KiB keeps the lock from others for only 1 s. It still waits for the acknowledgement.
- **Tests:** `TestWriteOnlyOpenerAcknowledgesWhileItsAppendsWaitForTheLock`, `TestSmallSynchronousAppendReleasesTheLockThatARefreshNeeds`.
- **Cost:** a synchronous append of unknown length from over 256 small buffers is short if a reader delays it for 1 s, and another node then writes. For larger pieces the limit stays 20 s.
