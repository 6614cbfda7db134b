# B40, K15 and K19: the kernel keeps an old size

- **Found by:** independent tests of file contents, client histories, recovery and the earlier known bugs.
- **How it showed:** `FIONREAD`, `sendfile` or `fstat` used an old size after another node's `close`.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| A write beside a remote truncation | The kernel raises its size when the writer runs again | A refresh that lowers the size waits for that reply. `fsync` refreshes after an append at too large an offset | `TestLateWriteReplyKeepsTheKernelSize` |
| A delayed `open` | The node had evicted the inode, or deferred its subscription | OPEN refreshes unless it knows that the kernel has the size | `TestDelayedOpenGetsTheNewSize` |
| A rejoin | A change was read under a lock that was already lost | The loss of a lock causes a refresh | `TestRejoinRefreshesAnOpenFileThatWasLocked` |
| A size that another node has restored (K15), or a change that repeats a dead node's | An equal value counted as notified | The record has a version of its size and permissions | `TestCallDoesNotRelyOnTheNotificationOfAnotherNode` |
| `stat` beside a local truncation (K19) | The kernel returns its own size during that call | The node updates that size before the reply | `TestStarvedFstatBeforeOwnTruncateIsFresh` |

A refresh cannot wait for a synchronous write, whose publication may be waiting for the truncating node. The node refreshes right after that write's reply instead.
