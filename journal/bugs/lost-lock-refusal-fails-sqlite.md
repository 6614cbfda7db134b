# SQLite reported an intact database as corrupt after the loss of another lock

- **Found by:** independent test of [the fix for refused writes](lost-lock-refusal-leaves-a-gap.md), which caused it.
- **How it showed:** a process with `journal_mode=MEMORY` lost an unrelated `flock` in a fence. After one refused insert and the close of that lock, its connection gave `SQLITE_CORRUPT`, and the database was marked.
- **Cause:** the refusal failed the database's descriptor, and SQLite takes `EIO` from a read for corruption. Other journal modes fail earlier, at the journal.
- **Fix:** such a refusal has no lasting effect on a file that has SQLite's lock. That lock was granted after the fence, and SQLite checks each write and rolls back.
- **Test:** `TestSQLiteConnectionOutlivesAnotherLostLock`.
