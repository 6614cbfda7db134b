# B68: a directory's move starved, and changes in a moved directory deadlocked

- **Found by:** the independent tests of names and of recovery.
- **How it showed:** a move to depth 10 took as long as unrelated moves went on. `setxattr` and a rename in a moved directory took 7 to 15 s.
- **Cause:** the check for a cycle needed the volume's topology key unchanged during a read of each ancestor. And `setxattr` held a lock that the move
  of its dentry needed, for all 20 attempts.
- **Fix:** every second attempt of a move is conditional on the ancestors' records instead, for up to 80 ancestors. A change that resolves no `..` makes 3 attempts and goes on.
- **Tests:** `TestDirectoryMoveFinishesBesideUnrelatedMoves`, `TestOppositeDirectoryMovesFormNoCycle`, `TestRenamesBesideAnOpenDirectory`. The scripts' calls took 0.08 s and 0.2 s.
- **Later:** the 3 attempts also applied during a rename's path walk, which holds no lock. Lack of CPU or another call's slow rename used them up, and the kernel
  then refused a valid rename below a moved ancestor with ENOTEMPTY or EINVAL (seen with rename broadcasts disabled). A caller whose kernel stack shows `link_path_walk` now gets 20 attempts.
  Beside 80 busy loops on 20 cores, at least 10 moves gave up in about 100 runs before, and none in 200 after. A node that cannot read kernel stacks still makes 3 attempts.
  Test: `TestRenameBelowAMovedAncestorWaitsForASlowRename`.
