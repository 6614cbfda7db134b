# B49: one node's pause makes a SQLite database unreadable on the others

- **Found by:** independent test of the operator's tools.
- **How it showed:** a `SELECT` on a healthy node gave "disk I/O error" until `lost-writes accept`. After a crash of the same node it recovered.
- **Cause:** the rejoining node turned the possible loss of the journal's writes into a confirmed one, which failed the `fsync` that begins a rollback.
- **Fix:** a loss in a fence has a state of its own. It is listed as `writes-lost` and stops every rename, but a writable descriptor's `fsync` treats it like a crash.
  An exception only for holders of an advisory lock was rejected, because not every database takes one.
  [A later fix](new-writable-fsync-hides-a-fenced-loss.md) limits it to SQLite's files, because the promise requires `EIO`.
- **Test:** `TestSQLiteRecoversFromALossInAFence`.
