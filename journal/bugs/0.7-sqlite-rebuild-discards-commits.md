# A node's failure made SQLite discard the commits of a healthy node

- **Found by:** a model that tested 0.6.0 (leads 1, K1).
- **How it showed:** SQLite 3.40.1 in WAL mode committed 20 rows, the first after a rollback to a savepoint. A node that had only read them crashed, and all 20 were gone without an error.
- **Cause:** before 3.50.2 such a transaction writes frames without salts and checksums, so only the `-shm` index shows that they are committed. leasefs forced a rebuild of every index
  that might have lost stores. The rebuild stops at the first such frame.
- **Fix:**
  1. Before it invalidates an index, the node compares it with the log (`sqlitewal.IndexCheck`). It keeps an index that locates every announced frame, if one of those has no salts.
  2. A kept index lacks a commit whose node failed before the unlock had published it. So neither the node nor its watchdog fails an unlock before the holders of lost locks are killed,
     and that `COMMIT` never returns.
- **Tests:** `TestSQLiteKeepsFramesWithoutChecksumsAfterACrash` (a reader's crash; a writer's in a transaction, and its crash and fence before the index), `TestOnlyACompleteIndexOfUnsaltedFramesIsKept`.
- **Cost:** after such a loss, each node that maps the index reads the log once, until the next commit.
- **Wrong guess:** I expected the second step to be in place, because lock holders are killed. The test showed that the watchdog refused the pending unlock first, and SQLite printed its success before the signal.

| Option | Verdict |
|---|---|
| Skip the rebuild only if the header matches the log's last commit | On paper. A writer's crash between its log and its index would still discard all earlier commits |
| Skip it if the failed node had no write lock | The same, for a crash anywhere in a transaction |
| Never rebuild | A commit would be lost in the two cases below with every version of SQLite |
| The node appends the missing frames to the index | Not built. It needs writes to the index inside a page fill, also on a full volume, while other pages of it are mapped |

**Still open (L22):** in a log with such frames, the commits whose index was never published are lost if their `COMMIT` could return: the watchdog was killed with its node, or the index found no space
and the node failed before it did. 0.6.0 lost those and all earlier ones since the savepoint. The last option above is the fix that remains to be tried.
