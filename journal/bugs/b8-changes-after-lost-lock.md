# B8: a process that has lost its lock keeps changing files

- **Found by:** independent tests of real programs and of the operator's tools.
- **How it showed:** a node was paused past its lease during a SQLite write transaction. After the rejoin, that connection's COMMIT overwrote
  another node's committed transaction (WAL), or removed its journal and so kept uncommitted rows (the other modes).
- **Cause:** a fence failed only the descriptors of the locked file, but the lock protected other files and names.
- **Fix:** before it joins again, the node finds the holders, and then refuses every changing request of them and their descendants until they have closed the file.
  A change is admitted within one session, and the rejoin waits for admitted changes, so a pause between the check and the change gains nothing.
- **Tests:** `TestFencedSQLiteWriterChangesNothing` (four journal modes) and `TestHolderOfALostLockChangesNothing`. All failed before.
- **Cost:** against FT-12, such a process also gets `EIO` on descriptors that lost nothing. So do the jobs of a workflow manager that has lost a lock.

## Options

| Option | Verdict |
|---|---|
| Fail all writable descriptors that predate the fence | It stops neither `unlink` nor a new `open`, and fails unrelated programs |
| Refuse all changes of the node, or of the user | One idle daemon with a lock file would stop every job. Used only for hidden callers |
| The process that made the lock request | `flock 9` in a shell exits at once, and the lock stays with the shell |
| Compare open file descriptions with `kcmp` | It needs a reference to the description, which would keep it open |
| **Each process that has the file open at the fence** | Chosen for `flock` and OFD locks. It includes waiters, whose calls fail anyway |

## What remains

A former holder can still store to a mapping once another process on its node has faulted the page in. The kernel sends no request for
that. Refusing the other process's fault would give SIGBUS to a healthy SQLite connection for as long as the old one stays open.
`TestHolderOfALostLockCannotStoreToAMapping` shows it. After a [restart](new-lost-lock-after-restart.md), hidden callers are not found.
