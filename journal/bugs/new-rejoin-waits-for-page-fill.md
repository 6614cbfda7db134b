# A node that has lost a lock never rejoins during a page fault

- **Found by:** the independent tests of recorded histories and of SQLite. It is a bug of [an earlier fix](new-lost-lock-after-restart.md).
- **How it showed:** after a pause of 9 s under SQLite's load, the mount hung in 5 of 6 runs.
- **Cause:** the rejoin waits for all admitted changes. A fill through a writable descriptor was one, and waited for the rejoin.
- **Fix:** each attempt of a fill has its own admission, and the wait has none.
- **Test:** `TestNodeThatLosesALockRejoinsDuringAPageFault`.
