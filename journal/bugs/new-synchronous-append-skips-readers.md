# FIONREAD lacks a synced append

- **Found by:** `TestHiddenCallersUnderRandomFaults`, in 2 of 4 runs with the race detector on overloaded cores. The [fix of split writes](b45-k27-split-writes.md) had introduced it.
- **How it showed:** the kernel's size lacked an acknowledged record, once of its own node and once of another.
- **Cause:** an `O_SYNC` append of unknown length keeps the lock for a further piece. Once its wait for the subscribers had blocked a recall for 200 ms, it returned success
  without their acknowledgements, and without raising its own kernel's size. That timeout ended a deadlock: a subscriber's refresh first published its own buffered appends, which needed the lock.
- **Fix** (`vfs/blocked_appends.go`): the write waits, with [one exception](new-synchronous-append-waits-for-its-own-lock.md). A refresh does not wait for appends that wait for the lock, and adds their length to the size.
- **Same mistake elsewhere:** `close` skipped the raise of its own kernel's size if a later, still buffered append happened to end at the published size.
  A refresh whose search for a descriptor had timed out could also end without its second attempt. Both were found by reading, and are fixed.
- **Tests:** `TestSynchronousAppendOfUnknownLengthWaitsForASlowReader` failed in each of 3 runs before. `TestRefreshCountsAppendsThatWaitForTheLockOfItsSender` covers the deadlock.
- **Cost:** such an append, and a recall behind it, waits for a slow or dead reader like any other `fsync`.
