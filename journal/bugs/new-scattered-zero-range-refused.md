# The 1,025th separate ZERO_RANGE of a file gave EOPNOTSUPP

- **Found by** an independent test of the new preallocation code. 0.4.0 reserved nothing, and had no such limit.
- **Cause.** An inode's record holds 1,024 preallocated ranges.
- **Fix.** A further range also reserves the shortest gap between two.
- **Test.** `TestPreallocationJoinsCloseRangesAtTheirLimit`.
- **Open.** A gap of over 4 MiB is not reserved, because a call for one block could otherwise fill the volume. That needs a file of over 4 GiB. `TestFallocateAcceptsManyDistantRanges` is expected to fail.
