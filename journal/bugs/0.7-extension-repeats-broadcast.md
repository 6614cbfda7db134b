# The extension of recalls sent a broadcast to all members

**Found by** a tester's histories with a paused node.

**Symptom.** Beside a job that stored to mappings, the rename of a private directory waited up to 5 s for a paused node that had never seen it, and fenced it.

**Cause.** While a release is delayed, as by a drop of pages, a node rewrote each of its `ClassRecall` keys every 2 s. That included the key of its own broadcast, whose unknown revision then counted as adopted, without readers.

**Fix.** Only the recalls of locks are extended.

**Test.** `TestDelayedReleaseExtendsNoBroadcast`.
