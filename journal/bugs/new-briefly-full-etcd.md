# An etcd that was full for under 0.5 s could miss a subscription

- **Found by:** review of the subscriptions.
- **How it showed:** an `open` for reading fell into that time, and another node appended and closed before the reader's retry, 0.5 s later. `sendfile`,
  `copy_file_range` and mappings of the reader used the old size until that retry. A write-only descriptor missed a new owner in the same way.
- **Cause:** `open` must work on a full store, so it went on without its key. A writer notified all members only if the store had also refused one of its own commits.
  So a node that joined after the refusal did not either.
- **Fix:** the refused opener deletes the key `I`, which a full etcd allows, and then reads the file's record again. Each change of a size or of permissions tests that key,
  and notifies all members until every read horizon has passed its new version. This replaces the writer's inference from its own refusals.
- **Tests:** `TestChangeWaitsForAnOpenerThatABrieflyFullStoreRefused` and `TestCloseWaitsForAReaderThatABrieflyFullStoreRefused` fail without the deletion.
  The proxy of the second had refused deletions too. It now passes them, and `TestFullEtcdAcceptsTheEndOfASubscriptionEpoch` shows that etcd does.
- **Cost:** one compare of a single key in each such commit, so the limits of `TestKeyWritesAndComparesOfASmallFile` rose by 1, to 21 and 19.
  A converted volume lacks the key, so its first such changes notify all members, until the horizons have advanced.
