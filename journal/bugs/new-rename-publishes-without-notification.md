# `sendfile` misses writes that a rename has published

- **Found by:** independent test of publication. 0.4.0 has it too.
- **How it showed:** a file was renamed or linked while its writer had it open. For up to 0.5 s, `sendfile` through another node's earlier descriptor returned 0, in 40 of 40 rounds.
- **Cause:** only `close` and `fsync` waited for the subscribers. Any other publication left that to the next maintenance pass.
- **Fix:** a rename or link on the writer's node waits for them before it commits. After 50 ms it moves that wait out from under the kernel's locks, as for a recall.
- **Test:** `TestSendfileHasTheWritesThatANewNameHasPublished` failed before.
- **Cost:** one round of notifications, if the file has unsynced writes and a reader on another node. If that reader is dead, the call waits for its fence.

## The calls of other nodes, and the rename of a directory

- **Cause:** a recall published the writes, and the writer's node notified only in its next maintenance pass.
- **Fix:** the caller's node looks for another writer: in the record, and in the `v` keys, which outlast a recall. If it finds one, it recalls that, notifies the subscribers
  and the former lease holders itself, and refreshes its own kernel. The store reports those holders to any node that asks. The rename of a directory does so for each such file below it.
- **Test:** `TestSendfileHasTheWritesThatOtherCallsHavePublished` was expected to fail. It now covers five calls on three nodes, with and without an earlier recall.
- **Cost:** none for a file whose size the caller's node has committed. Otherwise a rename or link has one more range condition, and one more read after a conflict.
  The `fsync` of an unchanged descriptor has one more read. With another writer, the call takes a shared lock, a commit and a round of notifications.
  On a node that has the file open for reading, a rename can reach its stall timeout of 50 ms.
- **Rejected:** to notify before a recall releases the lock. A dead reader would then block the next writer.

## What remains

A hidden caller's change has no retry in which to wait, and a wait under the directory's lock can deadlock with a subscriber's own rename.
`TestSendfileHasTheWritesThatAHiddenRenameHasPublished` shows that.

From reading: between the commit of the writer's `close` and its return, nothing in the store shows the writer, so another node's call does not wait.
A `v` key for that time would cost each close a further commit.
