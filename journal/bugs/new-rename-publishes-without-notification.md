# `sendfile` misses writes that a rename has published

- **Found by:** independent test of publication. 0.4.0 has it too.
- **How it showed:** a file was renamed or linked while its writer had it open. For up to 0.5 s, `sendfile` through another node's earlier descriptor returned 0, in 40 of 40 rounds.
- **Cause:** only `close` and `fsync` waited for the subscribers. Any other publication left that to the next maintenance pass.
- **Fix:** a rename or link on the writer's node waits for them before it commits. After 50 ms it moves that wait out from under the kernel's locks, as for a recall.
- **Test:** `TestSendfileHasTheWritesThatANewNameHasPublished` failed before.
- **Cost:** one round of notifications, if the file has unsynced writes and a reader on another node. If that reader is dead, the call waits for its fence.

## What remains

`TestSendfileHasTheWritesThatOtherCallsHavePublished` shows the calls of other nodes and the rename of a directory. No fix for them was completed.
Another node would have to recall the writer and then notify all members, because only the writer learns who has deferred a subscription.
A hidden caller's change has no retry in which to wait, and a wait under the directory's lock can deadlock with a subscriber's own rename.
