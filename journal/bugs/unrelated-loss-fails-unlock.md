# One job's lost write failed every unlock on its node

- **Found by:** an independent test of unlocks. It came with 0697f86, and is in no release.
- **How it showed:** a shell and its child wrote to one stdout, and the volume was briefly full. Until the job ended, every unlock and SQLite statement
  on that node failed. SQLite also leaked its SHARED lock, which blocked writers on other nodes.
- **Cause:** a handle with several writers counted as written by every lock owner, and the error repeated at each unlock. `PublishEarlierWrites` had the same attribution, and hidden callers shared the id 0.
- **Fix:** the node keeps the owners that have written through each handle since their last FLUSH. Only those get the error, and from one unlock each. A failed unlock releases its range.
  An unlock of a shared range beside other ranges of its owner leaves the error to a later unlock, because SQLite would leak those. The script then had no error.
- **Limits:** a failed downgrade keeps the old lock, as its caller expects; a second attempt succeeds. A write that overlaps a `close` needed [another fix](write-beside-close-hides-loss.md).
- **Test:** `TestLossOnASharedHandleFailsOneUnlockOfEachWriter`, `TestLossFailsOnlyTheUnlockOfTheLastSharedRange`.
