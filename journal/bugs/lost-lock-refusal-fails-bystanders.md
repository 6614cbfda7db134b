# A refusal for a lost lock lasts for processes that held no lock (open)

- **Found by:** independent test of [the fix for refused writes](lost-lock-refusal-leaves-a-gap.md), which caused both cases. No data is lost.
- **How it showed:** a hidden caller wrote while another process of its user had a lost lock. Its descriptor failed until its close, and the log that it had created was marked.
  A shell got `EIO` from an output that it shared with a `flock` child, after that child's refused write.
- **Cause:** a refused write fails its open file description. The node cannot list a hidden caller's descriptors, so it takes that caller for a holder.
- **Fix:** none. In both cases the file lacks the refused write, whose error the program may have dropped. A descriptor that recovered would let later writes follow that gap, and `mv` publish it.
  Admitting a hidden caller's write would let a real former holder change the next holder's files.
- **Tests:** `TestHiddenBystanderWritesAfterALostLockIsClosed` and `TestParentWritesToAnOutputThatItSharesWithAFormerHolder`, both expected failures.
