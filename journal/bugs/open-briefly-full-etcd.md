# Open: an etcd that is full for under 0.5 s can miss a subscription

- **Found by:** review of the subscriptions.
- **How it shows:** an `open` for reading falls into that time, and another node appends and closes before the reader's retry, 0.5 s later. `sendfile`,
  `copy_file_range` and mappings of the reader use the old size until that retry.
- **Cause:** `open` must work on a full store, so it goes on without its key. A writer notifies all members only if the store has also refused one of its own commits.
- **Not fixed.** Failing the `open` would make a full store unreadable. A deletion, which a full etcd accepts, could carry the signal, but every publication would have to test that key. Neither was built.
- **Test:** `TestCloseWaitsForAReaderThatABrieflyFullStoreRefused`, expected to fail.
