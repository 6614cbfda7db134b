# The 1,025th separate ZERO_RANGE of a file gave EOPNOTSUPP

- **Found by** an independent test of the new preallocation code. 0.4.0 reserved nothing, and had no such limit.
- **Cause.** An inode's record holds 1,024 preallocated ranges.
- **Fix.** A full record moves one range to a key of its own, in a commit that does not change the set of reserved blocks.
- **Test.** `TestFallocateAcceptsManyDistantRanges`, `TestSpilledRangesAreReservedAtALimit`, `TestSpilledRangesFollowRandomChanges`.
- **Cost.** Only for such a file: a second commit for each further range, and a read for each extent block that a publication changes.
- **Failed attempt.** Reserving the shortest gap between two ranges needed a bound on the gap, or a call for one block could fill the volume. Beyond that bound the error remained.
