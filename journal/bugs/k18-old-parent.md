# K18: `unlink("../x")` removed the file in the old parent

- **Found by:** the independent test of the known bugs.
- **How it showed:** after another node had moved the working directory, in 48 of 60 calls beside local renames.
- **Cause:** moving the dentry needs kernel locks that are only tried, and the call went on after the last attempt. An earlier fix refused
  calls with `..` in their path, but took an unreadable call for one without.
- **Fix:** the permission check fails with ESTALE unless the call is known to resolve no `..`.
- **Tests:** `TestRemovalThroughTheParentOfAMovedDirectoryKeepsTheOldFile`, `TestParentThatTheNodeCannotCorrectIsRefused`. All four variants of the script pass.
- **Cost:** beside constant renames, 8 to 12 of 20 such calls fail. A hidden caller can use no directory whose dentry the node cannot correct.
- **Failed attempt:** 20 attempts in place of 3 for an `unlink`. Then 4 of 20 still failed, and a round took 6 s.
- **Open:** `getcwd` sends no request, so it returns the old path (`TestDirectoryAfterItsUseByAnotherNode`).
