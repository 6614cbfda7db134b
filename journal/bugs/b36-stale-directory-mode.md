# B36: a concurrent `stat` hid a directory's `chmod`

- **Found by:** the independent tests of names and of programs.
- **How it showed:** 154 of 5,040 opens succeeded after another node's `chmod 700`.
- **Cause:** the kernel ignores a GETATTR reply if it has applied another since the request, even an older one, and then checks its own copy.
- **Fix:** the node remembers the mode and owner in its replies for each directory. After a change, a GETATTR returns only once a refresh has reached the kernel's copy.
- **Tests:** `TestPathWalkUsesTheLatestModeOfItsFirstDirectory`. Both scripts pass.
- **Cost:** an open by handle and one more GETATTR after each `chmod` or `chown` of a directory.

## A change back to an earlier mode

- **How it showed:** on a starved machine, that test once got `EACCES` after a remote `chmod 755`. It then passed 174 times, so the cause comes from reading the code.
- **Cause:** the history lacked the replies to the refresh itself, to SETATTR and to the node's own lookups. A delayed GETATTR noted 755, and its refresh gave the kernel 700.
  The next change to 755 then looked like none. With the modes swapped, a walk would have been allowed.
- **Fix:** `describeNode` notes each of those replies.
- **Test:** `TestChangeBackToAnOldModeNeedsARefresh`.
