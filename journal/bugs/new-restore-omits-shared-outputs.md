# After a restore, `lost-writes` omitted the output of `(a; b) > out`

- **Found by:** independent test of snapshots beside running jobs. It is the open part of `new-restore-omits-open-outputs.md`.
- **How it showed:** a snapshot within 1 s after the exit of `a` restored half of the file without a mark.
- **Cause:** each FLUSH by the last writer counted as the last close, and ended the lock without a `v` key. So did a nested redirection, such as `echo >&2`.
- **Fix:** a changed file has the lock or the key until its RELEASE. The one exception is the main job's close: the first FLUSH by the opening process,
  unless another process wrote last. A shell's `> out` sends that FLUSH before the first write, when it moves the descriptor to 1.
  `exec 3> out` does not if `open` returns 3, so it can meet the open case below. A rename or link on the writer's node
  waits for the deletion of a released file's key, so that no snapshot has the key with the new name.
- **Tests:** `TestRestoreMarksAnOutputRightAfterItsWritersExit`, `TestOpenWriterKeyOutlastsEachFlush` and `TestNewNameFollowsTheDeletionOfTheOpenWriterKey`.
  In 20 snapshots beside ten looping jobs, 87 of 138 incomplete files lacked a mark before the fix, and 0 of 138 after it. Neither build marked a renamed file, or one closed before the snapshot began.
- **Cost:** one more commit for a redirected or inherited output: 500 runs of `echo x > FILE` took 2,541 to 2,548 commits, up from 2,035 to 2,038. Create, write, close and rename still take three,
  and one lookup in `/proc` if another thread closes. If that lookup fails, as after the opening thread's exit, they take four.
  A snapshot between such an output's last close and that commit marks a complete file, as it already did for a file that was synced and then closed.
- **Rejected:** to let each FLUSH by the opener count misses nested redirections. A search of `/proc` for other descriptors misses hidden callers and descriptors in a socket, and would slow every close.
- **Remainder:** after a write, the opener's first close could be that of a duplicate, and the key followed only within two maintenance passes.
- **Why no rule is exact:** FLUSH has no count of descriptors, and the kernel sends RELEASE only after the reply to the last FLUSH. When `close` returns, the node has thus seen
  the same requests for a duplicate as for the last descriptor, and a backup of that moment has the same keys. It marks both files or neither. To mark both
  adds a key and its deletion to every file.
- **Second fix:** the exception is gone, so each FLUSH leaves the lock or the key. `TestRestoreMarksAnOutputRightAfterTheCloseOfADuplicate` tests that.
  A small file takes 4 store requests instead of 3, and 15.9 key writes instead of 12.9. Every file can now meet `open-restore-marks-closed-output.md`.
  On 48 mounts, four alternating runs gave a median of 7,296 files/s (6,198-7,396) before it and 6,437 (5,898-6,866) with it, on a host with much steal.
  The budgets of the two cost tests rose with it: from 3 requests to 4, and for one worker from 13 writes and 21 compares to 16.1 and 24 (for 16 workers from 12 and 19 to 14 and 20).
