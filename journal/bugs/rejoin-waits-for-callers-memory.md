# A fenced node never rejoined while a write waited for its caller's memory

- **Found by** an independent check of recorded calls, once. A directed script did not repeat it.
- **Symptom.** After a fence, a node with an advisory lock stayed out, and its calls gave `EIO` or hung.
- **Cause.** `reportLostLocks` waits for all admitted changes. An admitted WRITE waited in `process_vm_readv` for its caller's mmap lock. The stacks also show a page fill that waited for the rejoin; that its fault held the mmap lock is inferred. A SETATTR can read its caller's io_uring queues in the same way.
- **Fix.** Both handlers inspect the caller without an admission, and take one for the change itself. That repeats the check of lost locks, so a former holder still gets `EIO`.
- **Test.** `TestNodeRejoinsWhileAChangeWaitsForItsCallersMemory`, with a fake `/proc`.
