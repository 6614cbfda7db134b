# A truncation of an executable by path loses mapped stores in an outage

- **Found by** the independent test of long truncations, in 3 of 3 runs on Linux 6.12. It is a regression: 0.4.0 kept the stores in 2 of 2.
- **Symptom.** A process stores to its mapping of a file with mode 755. During a 12 s outage of the store, it calls `truncate` with the path, and closes a duplicate descriptor. The truncation succeeds, the mapped store is lost, and `close` and `fsync` give EIO. Mode 644 and `ftruncate` keep it.
- **Cause.** The kernel suspends writeback before it sends the request. `SetAttr` then waits for the store in `CheckNotExecuting`, but only `SetAttributes` sets `truncationAnswered`. So the [repetition of the drop](new-long-truncation-loses-mapped-stores.md) does not apply, and the node rejects the writeback. `checkTruncate` and `waitForAbandoned` also wait before `SetAttributes`.
- **Fix.** `SetAttr` sets `truncationAnswered` before its first wait. `waitForAbandoned` still precedes it, but two attempts showed no loss there.
- **Test.** `TestTruncationOfAnExecutableByPathDuringAnOutageKeepsMappedStores`. Without the fix, it loses the stores on Linux 6.12, with `test/guest/go-test`.
