# B18: racing creates deadlocked a directory

- **Found by:** the independent test of names and attributes.
- **How it showed:** an `open(O_RDWR|O_CREAT)` hung with its directory locked, and so did other nodes' `close`.
- **Cause:** a CREATE that lost its race opened the existing file. That probed the file's kernel lock by name, which needs the directory's lock.
- **Fix:** the probe reaches a file by a descriptor, a handle or its inode number, and never by name. Since [B50](b50-racing-create-errors.md), only the second lost race of a call opens inside CREATE.
- **Tests:** `TestRacingCreatesOpenOneFile`, which hangs on 0.4.0. The script completed 733 rounds.
